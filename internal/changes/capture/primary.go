package capture

import (
	"context"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

const (
	// Writes slow down once decoding lags by this part of max_slot_wal_keep_size.
	// The pause at the gate then grows with the square of the excess.
	brakeFraction = 16
	brakeStep     = 40 * time.Millisecond
	hardestBrake  = 3 * time.Second
	// A landmark follows this much WAL, and they go on while the slot holds pinnedBytes.
	landmarkBytes = 1 << 20
	pinnedBytes   = 32 << 20
)

// landmark logs the open transactions. A slot can only start, or restart, at such
// a record, and PostgreSQL itself writes one every 15 s.
func (t *term) landmark(ctx context.Context) error {
	_, err := t.session.row(ctx, "SELECT pg_log_standby_snapshot()")
	return err
}

// nudge writes landmarks while a replica is making a slot.
func (t *term) nudge(ctx context.Context) error {
	for pause := firstRetry; ctx.Err() == nil; {
		v, changed := t.board.read()
		if waits := func(peer int) bool { return v.peers[peer].Epoch != 0 && v.peers[peer].Confirmed == 0 }; !waits(0) && !waits(1) {
			pause = firstRetry
			chans.Await(ctx, changed)
			continue
		}
		if err := t.landmark(ctx); err != nil {
			return err
		}
		if _, err := duty.Wait(ctx, t.duty.Primary); err != nil {
			return err
		}
		chans.Sleep(ctx, pause)
		pause = min(pause+pause/2, slowestRetry)
	}
	return nil
}

// brake keeps the WAL that slots hold short: for the sake of the next primary,
// which must read it all again, and so that the disk doesn't fill (rule 15).
// It is asleep until the duty changes, as it does with each megabyte of WAL.
func (t *term) brake(ctx context.Context) error {
	defer t.Seat.Restrain(0)
	for marked := t.durable(); ; {
		_, changed := t.Seat.Current()
		if !chans.Sleep(ctx, syncEvery/2) {
			return nil
		}
		u, err := t.enforceLimit(ctx)
		durable := t.durable()
		pinned := u.held > pinnedBytes || u.crowded()
		// No landmark gets the slot past a part, and those of a long wait would use up its room.
		if err == nil && (durable > marked+landmarkBytes || pinned && u.part == "") {
			marked, err = durable, t.landmark(ctx)
		}
		if err != nil {
			return err
		}
		pause, err := t.pauseFor(ctx, durable, u.limit)
		if err != nil {
			return err
		}
		if t.Seat.Restrain(pause); pause == 0 && !pinned && !t.lags.Load() {
			chans.Await(ctx, changed)
		}
	}
}

// pauseFor is the gate's pause when this much WAL is durable, and slots hold up to limit.
func (t *term) pauseFor(ctx context.Context, durable, limit wal.LSN) (time.Duration, error) {
	lags := false
	defer func() { t.lags.Store(lags) }()
	v, _ := t.board.read()
	tip, _ := t.log.Tip()
	logged := max(tip.Through.Resume(), v.peers[0].Flushed.Resume(), v.peers[1].Flushed.Resume())
	switch chosen := v.choose(tip.Through).source; {
	case chosen == lost || logged == 0:
		return 0, nil // holding writes back would save nothing
	case chosen == stranded || chosen == nowhere:
		// The seat that can decode is away. It keeps its slot only if it can catch up
		// from the WAL that is kept for replicas.
		row, err := t.session.row(ctx, "SELECT pg_size_bytes(current_setting('wal_keep_size'))")
		if err == nil {
			_, err = fmt.Sscan(row[0], &limit)
		}
		if err != nil {
			return 0, err
		}
	}
	if limit == 0 {
		return 0, nil
	}
	lag := durable - min(durable, logged)
	lags = lag > limit/brakeFraction/2
	return brakeFor(lag, limit), nil
}

func brakeFor(lag, limit wal.LSN) time.Duration {
	excess := max(float64(lag)*brakeFraction/float64(limit)-1, 0)
	return time.Duration(min(excess*excess*float64(brakeStep), float64(hardestBrake)))
}
