package ddl

import (
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/reference"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// Runner runs one session's.
type Runner struct {
	*executor.Env
	// Changed is called whenever DDL has changed the schema, before the transaction commits.
	Changed func()
}

// Run runs a statement of the kind DDL or Maintenance to its end.
func (s Runner) Run(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	if p.Kind == plan.Maintenance && !s.Tx.InBlock() {
		return s.Co.Irrevocably(func() error { return s.run(p, at, steps) })
	}
	return s.run(p, at, steps)
}

func (s Runner) run(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	switch {
	case p.Logged() != "":
		return s.runLogged(p.Logged(), steps[0])
	case p.FromQuery() != nil:
		return s.createFromQuery(p.FromQuery(), steps[0])
	case p.ChangesStoredSettings():
		return s.storeSettings(p, at, steps)
	case p.StartIndex != "":
		return s.buildIndex(p, at, steps)
	case p.Survey != "":
		return s.SparingCursors(func() error {
			if err := (sharding{s.Env, p, *at}).run(steps); err != nil {
				return err
			}
			return s.spread(p, at, steps)
		})
	case p.Concurrent() != nil:
		return s.runConcurrently(p, at, steps)
	case p.LocksOwnTables():
		return s.Config.GivingWay(func() error { return s.maintain(p, at, steps) })
	case p.Revives() != "" || p.Rewrites():
		return s.maintain(p, at, steps)
	case p.Reindex() != nil && !s.Tx.InBlock():
		return s.reindexNamed(p, at, steps)
	}
	return s.spread(p, at, steps)
}

// spread runs a statement to its end on each of its shards.
func (s Runner) spread(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	sql := steps[0].SQL
	steps, err := s.withOneTime(p, at, steps)
	if err != nil {
		return err
	}
	sp := scatter.New(s.Env, p, at, steps)
	if other, differs := p.BeyondFirstShard(sql); differs {
		beyond := slices.Clone(steps)
		beyond[0].SQL = other
		sp.StepsOn(func(shard int) []wire.Step {
			if shard == 0 {
				return steps
			}
			return beyond
		})
	}
	if err := sp.Run(); err != nil {
		return p.Reword(err, len(at.Shards))
	}
	if err := reference.Update(s.Env, p); err != nil {
		return err
	}
	if p.Kind == plan.DDL {
		if err := s.conclude(p, at, sql, !s.LastStatement()); err != nil {
			return err
		}
	}
	sp.Complete()
	return nil
}

// conclude follows DDL that every shard has run. It reads the new catalog if the transaction goes on.
func (s Runner) conclude(p *plan.Plan, at *txn.Place, sql string, goesOn bool) error {
	s.Tx.Define(at.Catalog.Version)
	if p.RunsUnreadCode() {
		s.Tx.PrepareAnyway()
	}
	s.Changed()
	if err := (agreement{Env: s.Env}).check(p, sql); err != nil || !goesOn {
		return err
	}
	return s.Co.Defined()
}
