package execute

import (
	"fmt"
	"slices"
	"strconv"

	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// lookup is the executor of a scatter that needs only the shards that a global index names.
type lookup struct {
	scatter
	values []wire.Value
}

func (x *lookup) open(s *Session, p *portal) error {
	return x.narrow(s, p, false, func() error { return x.scatter.open(s, p) })
}

func (x *lookup) run(s *Session, p *portal, maxRows uint32) error {
	if x.started {
		return x.scatter.run(s, p, maxRows)
	}
	return x.narrow(s, p, maxRows == 0 && s.alone(), func() error { return x.scatter.run(s, p, maxRows) })
}

func (x *lookup) narrow(s *Session, p *portal, alone bool, start func() error) error {
	return s.co.WithLookups(p.place.Reads && s.ReadsReplicas(alone), func() error {
		shards, err := s.co.Find(x.values)
		if err != nil {
			return err
		}
		p.place.Shards = shards
		return start()
	})
}

// Find is that of a merge.Shards.
func (m *merging) Find(values []wire.Value) ([]int, error) { return m.s.co.Find(values) }

// buildIndex runs zoneproof.global_index. One transaction makes every write keep the index, the
// older rows then get their entries, and another opens it to queries. Each step can be repeated.
func (s *Session) buildIndex(p *plan.Plan, at *txn.Place, steps []wire.Step) error {
	if !s.fleet.KeepsIndexes() {
		return pgmsg.Unsupported("a global index cannot be made while some node runs release 0.1.0", "Finish the upgrade first.")
	}
	if !s.alone() { // the shards then do it all, if the table is empty
		return s.spread(p, at, steps)
	}
	params, formats := pgmsg.CutResultFormats(steps[0].Values)
	start := slices.Clone(steps)
	if start[0].SQL = p.StartIndex; start[0].Op == wire.Bind {
		start[0].Values = pgmsg.AppendFormats(slices.Clone(params), nil)
	}
	var started pgmsg.Answers
	sp := s.newSpread(p, at, start)
	sp.sink = &started
	if err := sp.run(); err != nil {
		return merge.Unplaced(err)
	}
	id, err := strconv.ParseUint(string(started.First()), 10, 32)
	if err != nil { // it is open already
		s.co.Settle(false)
		return s.spread(p, at, steps)
	}
	s.Tx.DDL, s.Tx.Version = true, at.Catalog.Version
	if err := s.co.Commit(); err != nil {
		return err
	}
	s.Interrupt.Watch()
	if err := s.fleet.Backfill(s.Interrupt.Ctx, wire.IndexID(id)); err != nil {
		return err
	}
	s.ResetWait()
	open := slices.Clone(steps)
	open[0].SQL, open[0].ParamTypes = fmt.Sprintf("SELECT zoneproof.open_global_index(%d) AS global_index", id), nil
	if open[0].Op == wire.Bind {
		open[0].Values = pgmsg.BindValues(nil, formats)
	}
	// Starting over would change the schema again, and so make another build start over too.
	now := *at
	for now.Catalog = s.Catalog(); ; {
		tried := now.Catalog.Version
		err := s.spread(p, &now, open)
		if !txn.IsStale(err) {
			return err
		}
		if now.Catalog = s.fleet.CatalogAfter(s.Interrupt.Ctx, 0, tried); now.Catalog.Version == tried {
			return err
		}
	}
}
