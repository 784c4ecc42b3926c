package capture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/changes/logfile"
	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
)

const (
	maxConsumers = 256
	maxSnapshots = 4
	// A snapshot holds back vacuum, so its consumer may not stall for ever.
	snapshotPatience = time.Minute
	// aheadPatience is how long a consumer waits for a log that is behind it.
	aheadPatience = 2 * time.Second
)

var errNotLive = errors.New("this seat is not taking new changes")

// ServeConsumer is the link.Handler for changes.Purpose.
func (c *Capture) ServeConsumer(ctx context.Context, conn net.Conn, _ string) error {
	var request changes.Request
	return answer(ctx, conn, &request, func(ctx context.Context, out *outlet) (err error) {
		var count int
		c.board.update(func(v *view) { v.own.Consumers++; count = v.own.Consumers })
		defer c.board.update(func(v *view) { v.own.Consumers-- })
		if count > maxConsumers {
			return fmt.Errorf("this seat has %d consumers already", maxConsumers)
		}
		if !request.Snapshot {
			out.tip.Through = request.After
		}
		defer out.beat(ctx)()
		now, _ := c.Seat.Current()
		if t := c.term.Load(); now.Primary != nil && (t == nil || !sameTerm(t.duty, now)) {
			return errors.New("this primary has yet to check its log") // routers take its refusals for the shard's
		}
		eras := c.eras.Load()
		send := c.within(eras, showing(eras, out.sendWith))
		if !request.Moves {
			send = beforeAnyStep(send)
		}
		var after changes.Position
		if request.Snapshot {
			after, err = c.sendSnapshot(ctx, conn, out, send)
		} else {
			after, err = vet(ctx, now.Primary, c.Shard, *eras, request.After)
		}
		if err != nil {
			return err
		}
		reader, err := c.log.Read(after)
		if err != nil {
			return err
		}
		reader.Checks = true
		wait := c.awaitLines(ctx, after)
		return c.sendLog(ctx, out, eras, c.onceSecured(out, wait, send), reader, wait)
	})
}

// onceSecured holds each block back until it is secured.
func (c *Capture) onceSecured(out *outlet, wait func(changed <-chan struct{}) error, send sender) sender {
	return func(block changes.Block, rest *io.SectionReader) error {
		for v, changed := c.board.read(); v.secured().Before(block.Tip().Through); v, changed = c.board.read() {
			if err := errors.Join(out.flush(), wait(changed)); err != nil {
				return err
			}
		}
		return send(block, rest)
	}
}

// vet finds a consumer's position in the log. It refuses one after which to resume would skip changes.
func vet(ctx context.Context, primary duty.Primary, shard int, eras changes.Eras, shown changes.Position) (changes.Position, error) {
	after, found := eras.Find(shown)
	switch {
	case shown.InSnapshot():
		return after, fmt.Errorf("%w: %s is inside a snapshot that was cut short; take a new one", changes.ErrGone, shown)
	case !found && eras.AreApart(shard):
		return after, fmt.Errorf("%w: this shard has given no such position as %s; is it another shard's?", changes.ErrRefused, shown)
	case !found:
		return after, fmt.Errorf("%w: a vouch has lost changes that came before it", changes.ErrGone)
	case primary == nil || after.Resume() <= primary.Durable():
		return after, nil
	}
	durable, err := duty.Wait(ctx, primary)
	if err == nil && after.Resume() > durable {
		err = fmt.Errorf("%w: %s is past the end of this shard's stream; is it another shard's?", changes.ErrRefused, shown)
	}
	return after, err
}

// sendLog sends all that a reader gives, and calls wait at the end of the log. It closes the reader, whose position was found by some eras.
func (c *Capture) sendLog(ctx context.Context, out *outlet, eras *changes.Eras, send sender, reader *logfile.Reader, wait func(grown <-chan struct{}) error) (err error) {
	defer func() { _ = reader.Close() }()
	for err == nil && ctx.Err() == nil {
		block, grown, readErr := reader.Next()
		if errors.Is(readErr, changes.ErrDamaged) {
			c.Log.Error("dropped the change log up to a damaged part", "err", readErr)
		}
		switch {
		case readErr != nil:
			return readErr
		case block != nil:
			err = send(block, reader.Rest())
		case c.eras.Load() != eras: // a later era's position has seemed far ahead, so the reader has passed over lines that follow it
			return errNewEra
		default:
			out.passed(reader.Tenure())
			if err = out.flush(); err == nil {
				err = wait(grown)
			}
		}
	}
	return err
}

// awaitLines keeps a consumer at the end of the log only while that is live.
func (c *Capture) awaitLines(ctx context.Context, after changes.Position) func(<-chan struct{}) error {
	started := time.Now()
	return func(grown <-chan struct{}) error {
		select {
		case <-grown:
			return nil
		case <-time.After(changes.Heartbeat / 2):
		case <-ctx.Done():
			return ctx.Err()
		}
		now, _ := c.Seat.Current()
		tip, _ := c.log.Tip()
		switch t, h := c.term.Load(), c.halt.Load(); {
		case h != nil:
			return errors.New(h.why)
		case t == nil || !t.fed.Load():
			return errNotLive
		case now.Primary != nil && now.Status.Admitting:
			return nil
		case !now.Status.Fresh:
			return errNotLive
		case tip.Through.Before(after) && time.Since(started) > aheadPatience:
			return errors.New("this seat's log has not reached the position")
		}
		return nil
	}
}

// sendSnapshot returns the position at which the stream goes on. A replica could
// not serve one: replay would cancel it.
func (c *Capture) sendSnapshot(ctx context.Context, conn net.Conn, out *outlet, send sender) (none changes.Position, _ error) {
	t := c.term.Load()
	if t == nil || t.duty.Primary == nil {
		return none, errors.New("only the primary takes snapshots")
	}
	select {
	case c.snapshots <- struct{}{}:
		defer func() { <-c.snapshots }()
	default:
		return none, fmt.Errorf("the primary is taking %d snapshots already", maxSnapshots)
	}
	ctx, cancel := context.WithCancel(ctx)
	var guards sync.WaitGroup
	defer guards.Wait()
	defer cancel()
	guards.Go(func() {
		chans.Await(ctx, t.done)
		cancel()
	})

	c.waiting.Add(1)
	snapshot, err := decode.TakeSnapshot(ctx, c.Postgres.Connect, t.wal())
	if c.waiting.Add(-1); err != nil {
		return none, err
	}
	defer func() { _ = snapshot.Close() }()
	if _, err := duty.Wait(ctx, t.duty.Primary); err != nil {
		return none, err
	}
	guards.Go(func() {
		if t.obstructs(ctx, snapshot.PID(), out) {
			_ = conn.Close()
		}
	})
	return snapshot.Through, snapshot.Emit(ctx, c.Shard, func(block changes.Block) error { return send(block, nil) })
}

// obstructs returns true once a stalled consumer keeps others waiting for its
// snapshot, or false when ctx ends with no write under way.
func (t *term) obstructs(ctx context.Context, pid uint32, out *outlet) bool {
	for chans.Sleep(ctx, changes.Heartbeat) {
		if out.stalled() < time.Second {
			continue
		}
		blocked, _ := t.session.row(ctx, fmt.Sprintf( // an error shows as no row
			"SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND %d = ANY (pg_blocking_pids(pid))", pid))
		if blocked != nil || out.stalled() > snapshotPatience {
			return true
		}
	}
	return out.stalled() > changes.Heartbeat
}
