package capture

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/chans"
)

// stallAfter is longer than the races with a change of role last.
const stallAfter = 2 * time.Second

// stall is a run of failures to decode what follows one position.
type stall struct {
	at    changes.Position
	since time.Time
}

// decodeOrStall makes one attempt, unless attempts have long been failing at the
// same place. Whatever the cause, the stream then counts as halted while they go on.
func (t *term) decodeOrStall(ctx context.Context) error {
	err := t.attempt(ctx)
	switch tip, _ := t.log.Tip(); {
	case ctx.Err() != nil || tip.Through.Resume() >= t.durable():
	case errors.Is(err, decode.ErrOmitted):
		return nil
	case t.stall.at != tip.Through:
		t.stall = stall{at: tip.Through, since: time.Now()}
	case time.Since(t.stall.since) > stallAfter:
		t.Postgres.NoteFailure(err) // if its WAL is damaged, another seat can go on
		return t.awaitProgress(ctx, err)
	}
	return err
}

// attempt leaves on the board what has become of the slot.
func (t *term) attempt(ctx context.Context) error {
	t.slotUse.Lock()
	defer t.slotUse.Unlock()
	err := t.decode(ctx)
	if errors.Is(err, decode.ErrOmitted) {
		t.Log.Error("consumers of the change stream must take a new snapshot", "err", err)
	}
	if ctx.Err() == nil {
		err = t.judgeSlot(ctx, err)
	}
	return err
}

// awaitProgress keeps the slot, since the cause may pass, until an operator has accepted a gap.
func (t *term) awaitProgress(ctx context.Context, cause error) error {
	stalled, end := context.WithCancel(ctx)
	var trying sync.WaitGroup
	stop := func() {
		end()
		trying.Wait()
	}
	defer stop()
	trying.Go(func() {
		defer end()
		for chans.Sleep(stalled, slowestRetry) && !t.overtaken() {
			_ = t.attempt(stalled) // if it fails, the stall goes on
		}
	})
	trying.Go(func() {
		defer end()
		for tip, grown := t.log.Tip(); tip.Through == t.stall.at && chans.Await(stalled, grown); {
			tip, grown = t.log.Tip()
		}
	})
	why := fmt.Sprintf("the change stream has stalled, since decoding keeps failing: %v; mend that, or", cause)
	if outcome := t.awaitConsent(stalled, why); outcome != nil {
		stop()
		return t.restart(ctx, outcome)
	}
	if stop(); !t.overtaken() {
		return nil
	}
	t.slotUse.Lock()
	defer t.slotUse.Unlock()
	return errors.Join(t.dropSlot(ctx), t.reinspect(ctx))
}

// overtaken says that the primary's log now begins after the place of this seat's stall.
func (t *term) overtaken() bool {
	v, _ := t.board.read()
	for i, peer := range v.peers {
		if v.present(i) && peer.Leads && t.stall.at.Before(peer.Floor) {
			return true
		}
	}
	return false
}
