package scatter

import (
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/wire"
)

// maxTrialBytes bounds the output that is held until a trial has passed.
const maxTrialBytes = 1 << 20

// runOnSnapshot runs the steps so that they see all of each commit or none.
func (sp *Spread) runOnSnapshot() error {
	sp.pausesTriggers = sp.plan.UsesTablesAfterRows() && len(sp.place.Shards) > 1 || sp.turns != nil
	err := sp.runByKind()
	return withoutPause(withoutPause(err, sp.beforeTriggers), sp.atSnapshot)
}

func (sp *Spread) runByKind() error {
	s, p := sp.s, sp.plan
	switch {
	case !NeedsSnapshot(s, sp.place.Shards) || p.Kind != plan.Query, sp.stepsOn != nil && !p.Has(effect.SharesSnapshot):
		return sp.runInOrder()
	case sp.stepsOn != nil:
		return sp.runHeld()
	case p.AnalyzesWrite():
		return sp.runPaused()
	case p.Tag == "EXPLAIN":
		return sp.runInOrder()
	case p.Tag != "SELECT", p.Has(effect.Writes) && rewrite.ModifiesInWith(sp.steps[0].SQL):
		return sp.runPaused()
	case !p.Has(effect.Writes) && (len(sp.steps) > 1 || sp.steps[0].Op == wire.Query):
		return s.Read(p, executor.GlobalRead{Try: sp.try, Bind: sp.bindFirst, Rest: sp.runRest})
	}
	if err := sp.bindFirst(); err != nil {
		return err
	}
	return sp.runRest()
}

// NeedsSnapshot reports whether a statement that reads some shards could see part of a commit.
func NeedsSnapshot(s *executor.Env, shards []int) bool {
	return !s.Tx.Wide() && (len(shards) > 1 || len(shards) == 1 && s.Lookups.Narrowed())
}

func (sp *Spread) runInOrder() error {
	return sp.s.Co.Run(sp.fan())
}

// heldOutput is one shard's output during a trial.
type heldOutput struct {
	pgmsg.Answers
	bytes *int
}

func (h *heldOutput) Take(m pgmsg.Message, last bool) {
	if *h.bytes += len(m); *h.bytes <= maxTrialBytes {
		h.Answers.Take(m, last)
	}
}

// try runs a SELECT to its end, and passes on its rows if its snapshots were a global one.
func (sp *Spread) try(quick bool) (passed bool, err error) {
	// One that turns out too large is cut short only if its parts have done nothing else. Replicas are worth that
	// risk, since a single request can go on elsewhere if one of them ends it.
	if !sp.alone && !sp.s.ReadsReplicas(false) {
		return false, nil
	}
	s, shards, size := sp.s, sp.place.Shards, 0
	held, full := make([]heldOutput, 0, len(shards)), func() bool { return size > maxTrialBytes }
	passed, err = s.Co.Trial(shards, sp.whole(), quick, func() error {
		return s.Co.Run(txn.Fan{Shards: shards, Width: sp.width, Request: func(shard int) txn.Request {
			r := sp.request(shard)
			held = append(held, heldOutput{bytes: &size})
			if r.Sink = &held[len(held)-1]; sp.alone {
				r.Full = full
			} else if portal := r.Steps[0].Portal; portal != "" { // a lookup that starts over may have left it
				r.Steps = slices.Concat([]wire.Step{executor.CloseStep(portal)}, r.Steps)
			}
			if r.Whole && !sp.place.Opaque { // a node runs such a request as cheaply as a read by key
				r.End, r.OnlyReads = wire.Commit, true
			}
			return r
		}, After: func(shard int) error {
			if sp.alone {
				s.Tx.Leave(shard)
			}
			return nil
		}})
	})
	if full() && sp.alone {
		s.Tx.LeaveAll()
		return false, nil
	}
	if !passed || full() {
		return false, err
	}
	for i, shard := range shards {
		sp.shard = shard
		for _, m := range held[i].Answers {
			sp.Take(m, false)
		}
		sp.addUp()
	}
	return true, nil
}

// bindFirst takes a global snapshot with the Bind of a SELECT, and leaves the rest of the steps.
func (sp *Spread) bindFirst() error {
	bind, rest := sp.steps[0], sp.steps[1:]
	if bind.Op == wire.Query {
		bind.Op, bind.Values = wire.Bind, pgmsg.BindValues(nil, nil)
		rest = []wire.Step{{Op: wire.DescribePortal}, {Op: wire.Execute, Flags: bind.Flags, Sequences: bind.Sequences}}
	}
	sp.cut, sp.steps, sp.basis = true, rest, sp.place.OnceOpen()
	return BindOnSnapshot(sp.s, sp.place, sp.place.Shards, bind, sp.whole())
}

func (sp *Spread) runRest() error {
	if len(sp.steps) == 0 {
		return nil
	}
	return sp.runInOrder()
}

// BindOnSnapshot opens a portal on each shard, on a global snapshot. That of a SELECT keeps the snapshot of its Bind.
func BindOnSnapshot(s *executor.Env, at *txn.Place, shards []int, bind wire.Step, whole bool) error {
	return s.Co.Cut(shards, &at.Footprint, whole, func(int) txn.Request {
		return txn.Request{Steps: []wire.Step{executor.CloseStep(bind.Portal), bind}, Catalog: at.Catalog, Basis: &at.Basis, Scope: wire.ManyShards, Whole: whole}
	})
}

// runHeld runs a statement that has no snapshot until it runs, and no place to pause.
func (sp *Spread) runHeld() error {
	f := sp.fan()
	if sp.cut, f.Held = true, &sp.place.Footprint; sp.stepsOn != nil {
		f.Snapshot = sp.plan.SnapshotTables()
	}
	return sp.s.Co.Run(f)
}

// runPaused runs a statement that has no snapshot until it runs. All shards take theirs and
// pause, and then go on one after another.
func (sp *Spread) runPaused() error {
	s, pausing := sp.s, rewrite.Pause(sp.steps[0].SQL)
	if pausing == nil {
		return sp.runHeld()
	}
	sp.cut, sp.atSnapshot, sp.steps = true, pausing, slices.Clone(sp.steps)
	sp.steps[0].SQL = pausing.SQL
	if sp.steps[0].Op == wire.Bind { // an earlier round may have left it
		sp.steps = append(sp.steps, executor.CloseStep(sp.steps[0].Portal))
	}
	return s.Co.RunPaused(sp.fan(), &sp.place.Footprint, sp.whole())
}
