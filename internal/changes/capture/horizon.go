package capture

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
)

const raiseEvery = 15 * time.Second

// horizon is the oldest transaction whose view of the catalogs a slot needs, or zero.
func (v view) horizon() (oldest postgres.XID) {
	newest := max(v.own.Xmin, v.peers[0].Xmin, v.peers[1].Xmin)
	for _, s := range []state{v.own, v.peers[0], v.peers[1]} {
		if s.Xmin != 0 && (s.Epoch != 0 || s.Xmin+postgres.HorizonPatience > newest) && (oldest == 0 || s.Xmin < oldest) {
			oldest = s.Xmin
		}
	}
	return oldest
}

// keepHorizon lowers the horizon at once, and raises it only at leisure: by then
// it has heard from the peers that are up.
func (t *term) keepHorizon(ctx context.Context) error {
	var set postgres.XID
	for raised, exact := time.Now(), false; ; {
		v, changed := t.board.read()
		var err error
		switch wanted := v.horizon(); {
		case wanted == 0:
		case set == 0 || wanted < set:
			set, err = wanted, t.Postgres.LowerHorizon(ctx, wanted)
		case (wanted > set || !exact) && time.Since(raised) > raiseEvery:
			set, raised, exact, err = wanted, time.Now(), true, t.Postgres.SetHorizon(ctx, wanted)
		}
		if err != nil || !chans.Await(ctx, changed) {
			return err
		}
	}
}
