package execute

import (
	"slices"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// withOneTime returns the steps of DDL, changed so that its triggers and new columns get one time on every shard.
func (s *Session) withOneTime(p *plan.Plan, at *txn.Place, steps []wire.Step) ([]wire.Step, error) {
	if p.Additions == nil && p.Definition == "" || len(at.Shards) < 2 {
		return steps, nil
	}
	if steps = slices.Clone(steps); p.Definition != "" {
		steps[0].SQL = p.Definition
		return steps, nil
	}
	values, err := s.askNested(&statement{sql: p.Additions.Ask}, pgmsg.BindValues(nil, nil))
	if err != nil {
		return nil, merge.Unplaced(err)
	}
	if steps[0].SQL, err = p.Additions.With(values); err != nil || p.Additions.Then == "" {
		return steps, err
	}
	return append(steps, wire.Step{Op: wire.Query, SQL: p.Additions.Then, Flags: at.Flags}), nil
}
