package capture

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/chans"
)

const (
	// Lines are gathered for longer while no consumer waits for them.
	hurriedPace = 15 * time.Millisecond
	relaxedPace = 200 * time.Millisecond
	syncEvery   = 2 * time.Second
	// At a fifth of this, the syncs took a sixth of a busy shard's commits.
	hurriedSync = 40 * time.Millisecond
)

// errReplanned ends a job that should start again at once.
var errReplanned = errors.New("the situation has changed")

// extend feeds the log from the best source, until that fails or another is better.
func (t *term) extend(ctx context.Context) error {
	chosen, changed := t.plan()
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for chans.Await(ctx, changed) {
			var now plan
			if now, changed = t.plan(); now != chosen {
				cancel(errReplanned)
			}
		}
	})
	cancel(t.feed(ctx, chosen))
	watching.Wait()
	return context.Cause(ctx)
}

func (t *term) plan() (plan, <-chan struct{}) {
	v, changed := t.board.read()
	tip, _ := t.log.Tip()
	return v.choose(tip.Through), changed
}

func (t *term) feed(ctx context.Context, chosen plan) error {
	defer t.fed.Store(false)
	switch chosen.source {
	case ownSlot:
		return t.decodeOrStall(ctx)
	case peerLog, refill:
		return t.copyLog(ctx, chosen.peer, chosen.source == refill)
	case stranded, lost:
		return t.awaitSource(ctx, chosen.source)
	case nowhere:
	}
	<-ctx.Done()
	return nil
}

func (t *term) decode(ctx context.Context) error {
	tip, _ := t.log.Tip()
	if err := t.awaitReplay(ctx, tip.Through.Resume()); err != nil {
		return err
	}
	decoder, err := decode.Open(ctx, decode.Config{
		Connect: t.Postgres.Connect, WAL: t.wal(), Shard: t.Shard, From: tip, TempDir: filepath.Dir(t.Dir),
		Durable: t.durable, AwaitDurable: t.awaitDurable, Pace: t.pace, Emit: t.emit, Listeners: listeners{t},
	})
	if err != nil {
		return err
	}
	t.decoder.Store(decoder)
	defer t.decoder.Store(nil)
	t.fed.Store(true)
	// A term may end before keepSlot's next look, and so may every one after it.
	if v, _ := t.board.read(); v.releasable() > v.own.Confirmed {
		_ = decoder.Confirm(v.releasable()) // Run meets the same failure
	}
	return decoder.Run(ctx)
}

func (t *term) pace() time.Duration {
	if v, _ := t.board.read(); v.awaited() {
		return hurriedPace
	}
	return relaxedPace
}

func (t *term) reset(tip changes.Tip) error { return errors.Join(t.log.Reset(tip), t.sync()) }

// keepLog syncs and trims the log. It is asleep while the log stands still.
func (t *term) keepLog(ctx context.Context) error {
	for {
		_, grown := t.log.Tip()
		if err := t.sync(); err != nil {
			return err
		}
		t.restFromSync(ctx)
		select {
		case <-grown:
		case <-time.After(t.log.SyncEvery()):
		case <-ctx.Done():
			return nil
		}
	}
}

// restFromSync is short while a consumer waits for the next, or the seat is not healthy until then.
func (t *term) restFromSync(ctx context.Context) {
	rest, stop := context.WithTimeout(ctx, syncEvery)
	defer stop()
	chans.Sleep(rest, hurriedSync)
	for v, changed := t.board.read(); v.own.canDecode() && !v.awaited() && chans.Await(rest, changed); {
		v, changed = t.board.read()
	}
}

func (t *term) sync() error {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	v, _ := t.board.read()
	t.log.Second(v.expiredElsewhere())
	flushed, err := t.log.Sync()
	if err == nil {
		t.board.update(func(v *view) { v.own.Floor, v.own.Expired, v.own.Flushed = t.log.Floor(), t.log.Expired(), flushed })
	}
	return err
}
