package fleet

import "time"

const (
	maxLinger = 3 * time.Millisecond
	// Reads that come further apart than sparseGap would seldom find another to go with.
	sparseGap = 2 * maxLinger
	// fullPacket is enough reads to make a packet's cost a small part of each one's.
	fullPacket = 12
)

// lingering decides how long the reads on one link wait to share a packet.
type lingering struct {
	last time.Time
	gap  time.Duration // between reads, lately
	// waiting counts those that wait until due, unless another message has taken them along.
	waiting int
	due     time.Time
}

// wait takes a read, and the longest that the machine's load would have it wait.
func (l *lingering) wait(now time.Time, longest func(time.Duration) time.Duration) time.Duration {
	const memory = 16
	l.gap += (min(now.Sub(l.last), 4*sparseGap) - l.gap) / memory
	if l.last = now; l.gap > sparseGap {
		return 0
	}
	if now.After(l.due) {
		l.waiting, l.due = 0, now.Add(longest(maxLinger))
	}
	if l.waiting++; l.waiting == fullPacket {
		l.due = now
	}
	return l.due.Sub(now)
}
