package ddl

import (
	"slices"

	"zoneproof/internal/router/emulate/clock"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// withOneTime returns the steps of DDL, changed so that its triggers, new columns and checks get one time on every shard.
// A lone shard stores the same definitions, since it may get a second.
func (s Runner) withOneTime(p *plan.Plan, at *txn.Place, steps []wire.Step) ([]wire.Step, error) {
	written := steps[0].SQL
	if p.Definition != "" {
		steps = slices.Clone(steps)
		steps[0].SQL = p.Definition
	}
	if len(at.Shards) < 2 {
		var reads plan.Plan
		reads.Effects.AddIf(naming.NamesStart(written), effect.HidesStart)
		_, err := s.Co.OnOneClock(&reads, at.Site(), "")
		return steps, err
	}
	validates := p.MayValidateTimes(written, at.Catalog)
	steps, err := s.withTimesWritten(p, at, steps)
	if err != nil || !validates {
		return steps, err
	}
	// Shard 0's time becomes the transaction's if it has none yet, so that later code can still read it there.
	if !s.LastStatement() && s.Tx.Clock.Pinned() == "" && s.Tx.Clock.IsShards(clock.Site{Shard: 0}) {
		if _, err := s.NestedValues(executor.Query{SQL: "SELECT pg_catalog.now() FROM pg_catalog.pg_am LIMIT 1"}); err != nil {
			return nil, merge.Unplaced(err)
		}
	}
	steps = slices.Clone(steps)
	steps[0].SQL = plan.MarkChecks(steps[0].SQL, at.Catalog)
	return steps, s.Co.ShareDDLStart(at.Site())
}

func (s Runner) withTimesWritten(p *plan.Plan, at *txn.Place, steps []wire.Step) ([]wire.Step, error) {
	if p.Additions == nil {
		return steps, nil
	}
	steps = slices.Clone(steps)
	values, err := s.AskExactly(p.Additions.Ask, p.Additions.Count())
	if err != nil {
		return nil, merge.Unplaced(err)
	}
	if steps[0].SQL, err = p.Additions.With(values); err != nil || p.Additions.Then == "" {
		return steps, err
	}
	return append(steps, wire.Step{Op: wire.Query, SQL: p.Additions.Then, Flags: at.Flags}), nil
}
