package archive

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/backup"
	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// markEvery bounds how far a wrong clock can move a date while the storage is away.
	markEvery = 2 * interval
	// Each mark costs a chunk once the storage is back, so past this many every other one is dropped.
	mostMarks = 2048
)

// mark dates WAL that can't be stored yet, as its chunks would have. By the seats' agreed
// clocks, all up to end had been written by one time, and nothing later acknowledged until another.
type mark struct {
	end       wal.LSN
	by, until time.Time
}

type marks struct {
	mu   sync.Mutex
	list []mark
}

func (m *marks) add(next mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A vouch can take the WAL back.
	m.list = slices.DeleteFunc(m.list, func(old mark) bool { return old.end > next.end })
	if last := len(m.list) - 1; last >= 0 && m.list[last].end == next.end {
		m.list[last].until = next.until
		return
	}
	if drop := false; len(m.list) == mostMarks {
		m.list = slices.DeleteFunc(m.list, func(mark) bool { drop = !drop; return drop })
	}
	m.list = append(m.list, next)
}

// next gives a head what is known of the WAL that follows it, and returns the first mark there, or zero.
func (m *marks) next(head *backup.Head) mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, next := range m.list {
		if !next.by.After(head.Since) { // it may be of a history that a vouch has lost
			continue
		}
		if next.end > head.End {
			m.list = m.list[max(i-1, 0):] // the chunk may fail, and need the last again
			return next
		}
		if next.until.After(head.Next.After) {
			head.Next.After = next.until
		}
	}
	m.list = m.list[max(len(m.list)-1, 0):]
	return mark{}
}

// bound lowers a date to when the WAL is known to have reached a position.
func (m *marks) bound(at wal.LSN, date time.Time) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := slices.IndexFunc(m.list, func(next mark) bool { return next.end >= at }); i >= 0 {
		return earlier(date, m.list[i].by)
	}
	return date
}

// keepMarking works while no head is being stored.
func (t *term) keepMarking(ctx context.Context) {
	for last, _ := t.stored(); chans.Sleep(ctx, markEvery); {
		if head, _ := t.stored(); !head.Through.Equal(last.Through) && t.problem() == nil {
			last = head
			continue
		}
		if next, err := t.nextMark(ctx); err == nil {
			t.marks.add(next)
		}
	}
}

// keepMarkingAsReplica is for a failover in an outage, which a wrong clock itself brings about. A replica knows of no outage, so it always marks.
func (a *Archive) keepMarkingAsReplica(ctx context.Context) {
	for a.Settings != "" && chans.Sleep(ctx, markEvery) {
		now, _ := a.Seat.Current()
		if _, err := os.Stat(a.Settings); err == nil && now.Replica != nil {
			a.markAs(now.Replica)
		}
	}
}

// markAs counts the lag twice, since that also bounds the round trip by which the agreed time can be ahead.
func (a *Archive) markAs(replica duty.Replica) {
	if began, lag := a.atLeast(), replica.Lag(); lag < wire.MaxLag && replica.Readable() {
		a.marks.add(mark{end: replica.Durable(), by: a.atMost(), until: began.Add(-2 * lag)})
	}
}

// nextMark waits for a round of the gate. The agreed time can be ahead by the last round trip, which after a pause is long.
// That of this round is no longer than the wait, so with true clocks until is never too late.
func (t *term) nextMark(ctx context.Context) (mark, error) {
	own, agreed := time.Now(), t.atLeast()
	durable, err := t.Seat.NextRound(ctx, t.primary)
	after, by := t.Seat.AgreedTime()
	behind := min(agreed.Sub(own), max(after.Sub(own)-2*time.Since(own), 0))
	return mark{end: durable, by: by, until: own.Round(0).Add(behind)}, err
}

// now is by this machine's clock, unless that is ahead of the others'. A head must claim no moment that is yet to come.
func (a *Archive) now() time.Time {
	own, agreed := time.Now(), a.atMost()
	if own.After(agreed.Add(backup.Margin)) {
		return agreed
	}
	return own
}

// atLeast is for dates that must not be too late, and atMost for those that must not be too early.
func (a *Archive) atLeast() time.Time { least, _ := a.Seat.AgreedTime(); return least }
func (a *Archive) atMost() time.Time  { _, most := a.Seat.AgreedTime(); return most }
