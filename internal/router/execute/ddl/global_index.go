package ddl

import (
	"fmt"
	"slices"
	"strconv"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/scatter"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// buildIndex runs zoneproof.global_index. One transaction makes every write keep the index, the
// older rows then get their entries, and another opens it to queries. Each step can be repeated.
func (s Runner) buildIndex(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	if !s.Alone() { // the shards then do it all, if the table is empty
		return s.spread(p, at, steps)
	}
	params, formats := pgmsg.CutResultFormats(steps[0].Values)
	start := slices.Clone(steps)
	if start[0].SQL = p.StartIndex; start[0].Op == wire.Bind {
		start[0].Values = pgmsg.AppendFormats(slices.Clone(params), nil)
	}
	var id wire.IndexID
	err := s.throughFailovers(func() (err error) {
		if id, err = s.startIndex(p, at, start); err == nil && id == 0 {
			s.Tx.LeaveAll()
			err = s.spread(p, at, steps)
		}
		return err
	})
	if err != nil || id == 0 {
		return err
	}
	s.Interrupt.Watch()
	if err := s.Fleet.Backfill(s.Interrupt.Ctx, id); err != nil {
		return err
	}
	s.ResetWait()
	open := slices.Clone(steps)
	open[0].SQL, open[0].ParamTypes = fmt.Sprintf("SELECT zoneproof.open_global_index(%d) AS global_index", id), nil
	if open[0].Op == wire.Bind {
		open[0].Values = pgmsg.BindValues(nil, formats)
	}
	return s.throughFailovers(func() error { return s.openIndex(p, *at, open) })
}

// throughFailovers commits some DDL that is all of its transaction, and repeats it if it loses a part.
func (s Runner) throughFailovers(ddl func() error) error {
	for again, mark := (executor.Restarts{}), s.Out.Position(); ; s.Tx.ForgetDDL() {
		err := ddl()
		if err == nil {
			err = s.Co.Commit()
		}
		again.Begin() // DDL may have waited long for its locks
		if err == nil || !s.Out.Rewind(mark) || !again.Allow(s.Env, err) {
			return err
		}
	}
}

// startIndex returns zero if the index is open already.
func (s Runner) startIndex(p *plan.Plan, at *txn.Place, steps []wire.Step) (wire.IndexID, error) {
	first := steps
	if steps[0].Op == wire.Bind { // the second run binds the same portal
		first = append(slices.Clip(steps), executor.CloseStep(steps[0].Portal))
	}
	if id, err := s.registerIndex(p, at, first); err != nil || id == 0 {
		return 0, err
	}
	if err := (agreement{Env: s.Env}).checkOwn(); err != nil {
		return 0, err
	}
	return s.registerIndex(p, at, steps) // it may have another id by now
}

func (s Runner) registerIndex(p *plan.Plan, at *txn.Place, steps []wire.Step) (wire.IndexID, error) {
	var started pgmsg.Answers
	sp := scatter.New(s.Env, p, at, steps)
	sp.Divert(&started)
	if err := sp.Run(); err != nil || started.First() == nil {
		return 0, merge.Unplaced(err)
	}
	s.Tx.Define(at.Catalog.Version)
	id, err := strconv.ParseUint(string(started.First()), 10, 32)
	return wire.IndexID(id), err
}

// openIndex follows the catalog itself. Starting over would change the schema again, and so make another build start over too.
func (s Runner) openIndex(p *plan.Plan, at txn.Place, steps []wire.Step) error {
	for at.Catalog = s.Catalog(); ; {
		tried := at.Catalog.Version
		err := s.spread(p, &at, steps)
		if !txn.IsStale(err) {
			return err
		}
		if at.Catalog = s.Fleet.CatalogAfter(s.Interrupt.Ctx, 0, tried); at.Catalog.Version == tried {
			return err
		}
	}
}
