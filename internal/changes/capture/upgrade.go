package capture

import (
	"context"
	"errors"
	"fmt"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// The tables' definitions tell of deferrable keys only while no seat runs release 0.1.0. See zoneproof.hold_rows.

var errOldSeatBehind = errors.New("a seat of release 0.1.0 has yet to copy the changes that it would decode differently")

// followReleases keeps the definitions in step with the peers' releases, through an upgrade and a rollback.
func (t *term) followReleases(ctx context.Context) error {
	was, changed := t.board.read()
	var err error
	switch {
	case was.allHoldRows():
		t.board.update(func(v *view) { v.plainFrom = 0 })
		err = t.holdRows(ctx, true)
	case was.hasOldPeer():
		err = t.stopHoldingRows(ctx)
	}
	for now := was; err == nil && now.allHoldRows() == was.allHoldRows() && now.hasOldPeer() == was.hasOldPeer() && chans.Await(ctx, changed); {
		now, changed = t.board.read()
	}
	return err
}

func (t *term) holdRows(ctx context.Context, hold bool) error {
	_, err := t.session.row(ctx, fmt.Sprintf("SELECT zoneproof.hold_rows(%t)", hold))
	return err
}

func (t *term) stopHoldingRows(ctx context.Context) error {
	if err := t.holdRows(ctx, false); err != nil {
		return err
	}
	from := wal.LSN(1)
	told, err := t.session.row(ctx, "SELECT number FROM zoneproof.definitions WHERE facts ? 'deferrable' LIMIT 1")
	if told != nil {
		from, err = duty.Wait(ctx, t.duty.Primary)
	}
	if err == nil {
		t.board.update(func(v *view) { v.plainFrom = from })
	}
	return err
}

func (v view) allHoldRows() bool { return v.peers[0].HoldsRows && v.peers[1].HoldsRows }
func (v view) hasOldPeer() bool  { return v.old[0] || v.old[1] }

// oldSeatBehind says that a peer of this primary would give other lines if it took over now.
func (v view) oldSeatBehind() bool {
	for i, peer := range v.peers {
		if v.own.Epoch != 0 && v.own.Leads && v.old[i] && v.present(i) && (v.plainFrom == 0 || peer.Flushed.Resume() < v.plainFrom) {
			return true
		}
	}
	return false
}

// MayHandOver says why a planned handover must wait. A halted stream may need one.
func (c *Capture) MayHandOver() error {
	if v, _ := c.board.read(); v.oldSeatBehind() && !c.Halted() {
		return errOldSeatBehind
	}
	return nil
}
