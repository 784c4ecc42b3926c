package fleet

import (
	"time"

	"zoneproof/internal/batch"
)

// fullPacket is enough reads to make a packet's cost a small part of each one's.
const fullPacket = 12

// Reads that come more than longestGap apart would wait far longer than a packet takes to send.
const longestGap = 2 * time.Millisecond

// lingering decides how long the reads on one link wait to share a packet.
type lingering struct {
	crowd batch.Crowd
	pace  batch.Pace
	// underWay counts the reads that have no answer yet.
	underWay int
	// missing is how many more would send the packet before it is due.
	missing int
	due     time.Time
}

// wait takes a read. Another message may take it along sooner.
func (l *lingering) wait(now time.Time) time.Duration {
	l.underWay++
	if l.pace.Gap(now) > longestGap {
		return 0
	}
	l.crowd.See(l.underWay)
	if l.missing <= 0 || now.After(l.due) {
		l.crowd.Few, l.crowd.Full = batch.FewReads, fullPacket
		next := l.crowd.Next()
		l.missing, l.due = next.Quorum, now.Add(next.Patience)
	}
	if l.missing--; l.missing <= 0 {
		return 0
	}
	return l.due.Sub(now)
}

// end takes the end of a read, and how long after it was due to leave that came.
func (l *lingering) end(took time.Duration) {
	l.underWay--
	l.crowd.Took(max(took, 0))
}
