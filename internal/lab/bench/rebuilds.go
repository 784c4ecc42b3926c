package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/lab/dev"
)

var (
	rewindTime    = &row{name: "old primary is back, s", worst: true}
	copyTime      = &row{name: "empty seat is rebuilt, s", worst: true}
	p99Rebuilding = &row{name: "p99 meanwhile, ×healthy", target: target{atMost, 2, false}, worst: true}
)

// rebuilds times the return of shard 0's primary after it was cut off with WAL that
// no other seat has, and then after it has lost its disk.
func (t *trial) rebuilds(ctx context.Context) error {
	if err := t.addBallast(ctx); err != nil {
		return err
	}
	primary := func(*sale) string { return "primary:0" }
	wipe := func(*sale) (func() error, error) {
		struck, err := t.ours.apply(ctx, dev.Kill, "primary:0")
		if err == nil {
			_, err = t.ours.apply(ctx, dev.Wipe, struck...)
		}
		return func() error {
			_, err := t.ours.apply(ctx, dev.Restart, struck...)
			return err
		}, err
	}
	return errors.Join(
		t.rebuild(ctx, "cut", rewindTime, t.inflict(ctx, dev.Cut, dev.Heal, primary)),
		t.rebuild(ctx, "wiped", copyTime, wipe))
}

func (t *trial) rebuild(ctx context.Context, what string, r *row, strike fault) error {
	e, err := t.endure(ctx, unprepared, strike)
	if err != nil {
		return err
	}
	took := e.whole - e.undone - time.Second
	healthy, meanwhile := e.beforeFault().All, e.due(e.undone, e.whole).All
	t.stall(fmt.Sprintf("%s with %d MB", what, t.BallastMB), e, nil)
	t.say("%s: whole after %.1f s; p99 %.1f ms healthy, %.1f ms meanwhile; longest %.0f ms",
		what, took.Seconds(), millis(healthy.P99), millis(meanwhile.P99), millis(meanwhile.Max))
	t.note(r, took.Seconds())
	t.note(p99Rebuilding, ratio(millis(meanwhile.P99), millis(healthy.P99)))
	return nil
}
