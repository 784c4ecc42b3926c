package mover

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/stop"
	"zoneproof/internal/wire"
)

const (
	// indexInterval is how soon a table that has grown gets its index. Until then, each hold reads it whole.
	indexInterval = 2 * time.Second
	// tries is how often a step must fail alike before that counts. A check may read a clock that is a little behind.
	tries = 3
	// A late key with less text than this, for each millisecond of the hold, is late because a machine is slow.
	slowKeyBytes = 5 << 10
	maxStayed    = 100

	shortestPause, longestPause = 20 * time.Millisecond, 2 * time.Second
	pausePerWastedByte          = 100 * time.Nanosecond
)

// claimPause is how long a router leaves a move to the others.
func claimPause() time.Duration { return 100*time.Millisecond + rand.N(400*time.Millisecond) }

// runner takes the steps of one source's move.
type runner struct {
	fleet  *fleet.Fleet
	source int
	log    *slog.Logger

	move *wire.Move
	rows int
	// indexed is when the source last had all the indexes that it needs, or zero if it must be asked again.
	indexed time.Time
	// These count the tries since the last step.
	failures, lasting, late int
	// wasted is the bytes that they have copied, which became dead rows on the target.
	wasted int64
}

// run returns once the move is over, or had better be left to another router.
func (r *runner) run(ctx context.Context) {
	if !r.claim(ctx) {
		return
	}
	defer func() { _, _ = tell(ctx, r.fleet, r.source, wire.MoveCall{Op: wire.ReleaseMove}) }() // a claim also ends with its link
	for !r.move.Over {
		pause, err := r.advance(ctx)
		if err != nil {
			pause += r.noteFailure(err)
		}
		if !r.claim(ctx) || errors.Is(err, fleet.ErrNoPrimary) || !r.rest(ctx, pause) {
			return
		}
	}
}

// rest ends early if the move is canceled, and reports whether the runner may go on.
func (r *runner) rest(ctx context.Context, pause time.Duration) bool {
	for state := r.move.State; pause > longestPause; pause -= longestPause {
		if ok := chans.Sleep(ctx, longestPause) && r.claim(ctx); !ok || r.move.State != state {
			return ok
		}
	}
	return chans.Sleep(ctx, pause)
}

// claim stores the progress, and learns of a cancel.
func (r *runner) claim(ctx context.Context) bool {
	answer, err := tell(ctx, r.fleet, r.source, wire.MoveCall{Op: wire.ClaimMove, Move: r.move})
	if err != nil || answer.Move == nil {
		return false
	}
	if r.move == nil || r.move.ID != answer.Move.ID {
		*r = runner{fleet: r.fleet, source: r.source, log: r.log, rows: firstRows}
	}
	r.move = answer.Move
	return true
}

// advance returns how long to wait before it is called again.
func (r *runner) advance(ctx context.Context) (time.Duration, error) {
	switch {
	case r.move.State != wire.Moving:
		return 0, r.tidy(ctx)
	case r.indexed.IsZero():
		_, err := tell(ctx, r.fleet, r.source, wire.MoveCall{Op: wire.IndexHashes, Move: r.move})
		if err == nil {
			r.indexed = time.Now()
		}
		return 0, err
	}
	began := time.Now()
	s := newStep(r.fleet, r.move)
	err := s.take(ctx, r.rows)
	if failureOf(err).Late {
		r.late, r.rows = r.late+1, min(r.rows, int(s.kept))
	}
	switch {
	case s.TooLarge, r.late >= tries && s.Key != "" && s.bytes > slowKeyBytes*r.move.MaxHold.Milliseconds() && err != nil:
		r.rows = firstRows
		if len(r.move.Stayed) < maxStayed {
			r.move.Stayed = append(r.move.Stayed, s.Key)
		}
	case err != nil:
		r.wasted += s.bytes
		return min(time.Duration(r.wasted)*pausePerWastedByte, time.Minute), err
	case s.Slice != nil:
		stop.At(stop.AfterStep)
		r.count(s)
	}
	r.failures, r.lasting, r.late, r.wasted, r.move.Why = 0, 0, 0, 0, ""
	if s.Slice == nil || s.Slice.Last == r.move.Hashes.Last {
		r.move.State = wire.MoveDone
		return 0, nil
	}
	r.move.Next = s.Slice.Last + 1
	return time.Duration(float64(max(s.wal[0], s.wal[1]))/float64(r.move.MaxWAL)*float64(time.Second)) - time.Since(began), nil
}

func (r *runner) count(s *step) {
	m := r.move
	m.Steps, m.Rows, m.WAL, m.LongestHold = m.Steps+1, m.Rows+s.deleted, m.WAL+s.wal[0]+s.wal[1], max(m.LongestHold, s.held)
	r.rows = nextRows(r.rows, m.MaxHold, s.held, s.deleting)
	if time.Since(r.indexed) > indexInterval {
		r.indexed = time.Time{}
	}
}

// noteFailure returns how long to wait before the next try.
func (r *runner) noteFailure(err error) time.Duration {
	if r.move.State == wire.Moving && r.move.Why != err.Error() {
		r.move.Why = err.Error()
		if !failureOf(err).Lasting { // which may quote a row
			r.log.Info("a move waits", "from", r.move.From, "to", r.move.To, "why", err)
		}
	}
	if failureOf(err).Late || errors.Is(err, errWriters) {
		r.rows, r.indexed = r.rows/2, time.Time{} // a table may have grown
	}
	if failureOf(err).Lasting {
		r.lasting++
	}
	if r.lasting >= tries && r.move.State == wire.Moving {
		r.move.State = wire.MoveStopped
	}
	r.failures++
	return shortestPause + rand.N(min(shortestPause<<min(r.failures, 10), longestPause))
}

func (r *runner) tidy(ctx context.Context) error {
	if _, err := tell(ctx, r.fleet, r.source, wire.MoveCall{Op: wire.DropIndexes}); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, fleet.MaxWait)
	defer cancel()
	_ = r.fleet.ShareMap(brief) // the fleet later tells a shard that misses this
	m := r.move
	m.Over = true
	r.log.Info("a move is over", "from", m.From, "to", m.To, "state", m.State, "rows", m.Rows)
	return nil
}
