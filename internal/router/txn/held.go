package txn

import (
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// runHeld is Run on a cut, for a statement that can neither pause nor be tried again. Each shard holds
// commits back until the statement has run there, and the statement fails if one could not wait so long.
func (co *Coordinator) runHeld(f Fan, rows *footprint.Footprint) error {
	c := cutting{co: co, shards: f.Shards, rows: rows, snapshot: func(shard int) (*exchange, error) {
		r := f.Request(shard)
		r.Steps, r.Sink = nil, nil
		return co.exchangeFor(shard, r)
	}}
	var known map[int]wire.Commits
	var round []*exchange
	var err error
	for ordered, deadline := false, time.Now().Add(fleet.MaxWait); !ordered; _, ordered = co.commits.compare(known, round) {
		if time.Now().After(deadline) {
			return errNoCut
		}
		known = co.commits.of(f.Shards)
		if round, err = c.snapshots(wire.Cut{Quiet: true}); err != nil {
			return err
		}
	}
	cut := &wire.Cut{Hush: maxHold}
	if cut.Stamp, err = c.hold(round, maxHold); err != nil {
		return err
	}
	round = nil
	if err := co.run(f, func(x *exchange) {
		x.request.Cut, x.request.Footprint, x.last, round = cut, *rows, false, append(round, x)
	}); err != nil {
		return err
	}
	hushed := co.endHushes(round) || still(known, round)
	if calm, ordered := co.commits.compare(known, round); !hushed || !calm && (!ordered || anyBroken(round)) {
		return errNoCut
	}
	return nil
}
