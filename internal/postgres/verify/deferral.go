package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wal"
)

// shortestDeferral gives an election time. Once PostgreSQL runs, the seat can take no new epoch's WAL until it has replayed its own.
const shortestDeferral = 2 * time.Second

// Deferral is an Inspection that runs while its seat votes and stores WAL. A nil one has ended.
type Deferral struct {
	inspection *Inspection
	cancel     context.CancelFunc
	running    context.Context
	// err may be read once running has ended.
	err error
}

// Begin follows Defer.
func (in *Inspection) Begin() *Deferral {
	ctx, cancel := context.WithCancel(context.Background())
	running, end := context.WithCancel(context.Background())
	d := &Deferral{inspection: in, cancel: cancel, running: running}
	go func() {
		defer end()
		defer cancel()
		began := time.Now()
		d.err = in.Run(ctx)
		in.verifier.ws.Log().Info("has read its data after the crash", "took", time.Since(began), "doubted", in.verifier.data.Doubted(), "err", d.err)
		chans.Sleep(ctx, shortestDeferral-time.Since(began))
	}()
	return d
}

// Running says that PostgreSQL must not start yet.
func (d *Deferral) Running() bool { return d != nil && d.running.Err() == nil }

// Within returns a context that also ends with the deferral.
func (d *Deferral) Within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(d.running, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Await fails unless the inspection finds the data sound.
func (d *Deferral) Await(ctx context.Context) error {
	switch {
	case !chans.Await(ctx, d.running.Done()):
		return ctx.Err()
	case d.err != nil:
		return fmt.Errorf("read the data after a crash: %w", d.err)
	case d.inspection.verifier.data.Doubted():
		return errors.New("its data may be ahead of its log")
	}
	return nil
}

// Inspected is as in Stopped. It is zero if the inspection has failed.
func (d *Deferral) Inspected() wal.Position {
	if d == nil || d.Running() || d.err != nil {
		return wal.Position{}
	}
	return d.inspection.End
}

// Stop leaves the rest to the next inspection.
func (d *Deferral) Stop() {
	if d != nil {
		d.cancel()
		<-d.running.Done()
	}
}
