package txn

import (
	"cmp"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// runHeld is Run on a cut, for a statement that can neither pause nor be tried again. Each shard holds
// commits back until the statement has run there, and the statement fails if one could not wait so long.
// The session keeps the witnesses that it lacked, for when it starts over.
func (co *Coordinator) runHeld(f Fan) error {
	// The first round waits by rule 19. With every key, a node does no more than that for the other tables.
	rows := *f.Held
	if rows.EveryKey() && !f.Snapshot.Any() {
		rows.Tables = f.Snapshot
	}
	quiet, err := co.heldWitnesses.attend(co, f.Shards, &rows, func() ([]int, error) { return co.holdAndRun(f, &rows) })
	if !quiet {
		co.heldWitnesses.patience, co.heldWitnesses.lasting = maxHold, true
		return cmp.Or(err, errNoCut)
	}
	co.heldWitnesses = witnesses{}
	return nil
}

func (co *Coordinator) holdAndRun(f Fan, rows *footprint.Footprint) (tellers []int, err error) {
	c := cutting{co: co, shards: f.Shards, rows: f.Held, lasting: true, snapshot: func(shard int) (*exchange, error) {
		r := f.Request(shard)
		r.Steps, r.Sink = nil, nil
		return co.exchangeFor(shard, r)
	}}
	var known map[int]wire.Commits
	var round []*exchange
	for ordered, deadline := false, time.Now().Add(fleet.MaxWait); !ordered; _, ordered = co.commits.compare(known, round) {
		if time.Now().After(deadline) {
			return nil, errNoCut
		}
		known = co.commits.of(f.Shards)
		if round, err = c.snapshots(wire.Cut{Quiet: true}); err != nil {
			return nil, err
		}
	}
	cut := &wire.Cut{Hush: maxHold, Lasting: true}
	c.rows = rows
	if cut.Stamp, err = c.hold(round, maxHold); err != nil {
		return nil, err
	}
	round = nil
	if err := co.run(f, func(x *exchange) {
		x.request.Cut, x.request.Footprint, x.last, round = cut, *rows, false, append(round, x)
	}); err != nil {
		co.endEach(round) // or they would last as long as the failed transaction
		return nil, err
	}
	hushed, tellers := co.endHushes(known, round)
	if calm, ordered := co.commits.compare(known, round); !hushed || !calm && (!ordered || anyBroken(round)) {
		return nil, errNoCut
	}
	return tellers, nil
}
