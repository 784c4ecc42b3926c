package session

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// executeDeferred runs a portal that the router has kept to itself since its Bind.
func (s *session) executeDeferred(name string, p *portal, maxRows uint32) (err error) {
	d := p.deferred
	switch {
	case d.cursor != nil:
		return s.executeCursor(d.cursor, maxRows)
	case d.merging != nil:
		return d.merging.resume(maxRows)
	case d.finished:
		return s.executeFinished(name, p)
	case d.started:
		return s.resume(name, p, maxRows)
	case d.kept:
		err = s.runKept(call{statement: d.statement, values: d.values, maxRows: maxRows})
	case p.plan.Kind == plan.Changes:
		err = s.executeChanges(p.plan, d)
	case runsOnShards(p.plan):
		err = s.executeSpread(name, p, maxRows)
	default:
		err = s.runLocal(p.plan, d.statement.sql, false)
	}
	d.finished = d.finished || err == nil && !d.started
	return err
}

func (s *session) executeFinished(name string, p *portal) error {
	switch {
	case p.plan.Kind == plan.Empty:
		s.answer(msgEmptyQuery)
	case p.plan.Tag == "SELECT":
		s.answer(msgCommandComplete, []byte("SELECT 0\x00")...)
	default:
		return newError(codePortalState, "portal %q cannot be run", name)
	}
	return nil
}

func (s *session) executeSpread(name string, p *portal, maxRows uint32) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	d, st := p.deferred, p.deferred.statement
	at, err := s.locateBound(st, d.values) // the catalog may have changed since the Bind
	if err != nil {
		return err
	}
	if at.shards == nil {
		at.shards = []int{at.shard}
	}
	p.plan, p.place = st.plan, at
	if at.merged {
		return s.startMerge(name, d, at, maxRows > 0, func(m *merging) error { return m.execute(maxRows) })
	}
	if p.plan.Kind == plan.Maintenance {
		return s.spread(p.plan, &at, []wire.Step{{Op: wire.Query, SQL: st.sql, Flags: at.flags}})
	}
	bind, err := s.bindStep(name, st, &at, d.values)
	if err != nil {
		return err
	}
	limited, err := s.limits(st, maxRows)
	if err != nil {
		return err
	}
	if !limited {
		return s.spread(p.plan, &at, []wire.Step{bind, {Op: wire.Execute, Portal: name, Flags: at.flags}})
	}
	if err := s.bindEverywhere(p, bind); err != nil {
		return err
	}
	return s.resume(name, p, maxRows)
}

// limits reports whether an Execute's row limit applies. Drivers give one to
// statements that return no rows, where it means nothing.
func (s *session) limits(st *statement, maxRows uint32) (bool, error) {
	if maxRows == 0 || st.plan.Kind != plan.Query {
		return false, nil
	}
	if err := s.describeStatement(st); err != nil || st.description.row.kind() == msgNoData {
		return false, err
	}
	if st.plan.Writes {
		return false, unsupported("a statement that writes or locks on several shards cannot return its rows in parts",
			"Execute it with no row limit.")
	}
	return true, nil
}

// bindEverywhere makes each shard take its snapshot now, though its rows are read later.
func (s *session) bindEverywhere(p *portal, bind wire.Step) error {
	sp := s.newSpread(p.plan, &p.place, []wire.Step{bind})
	sp.alone = false
	if err := sp.run(); err != nil {
		return err
	}
	p.deferred.started, p.deferred.unread = true, p.place.shards
	return nil
}

// resume reads up to maxRows more rows of a portal that is open on several shards.
func (s *session) resume(name string, p *portal, maxRows uint32) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	d, sp := p.deferred, s.newSpread(p.plan, &p.place, nil)
	for sp.tag = "SELECT "; len(d.unread) > 0; d.unread = d.unread[1:] {
		step := wire.Step{Op: wire.Execute, Portal: name, Flags: p.place.flags}
		if maxRows > 0 {
			step.MaxRows = maxRows - uint32(sp.total)
		}
		sp.shard = d.unread[0]
		if err := s.newExchange(s.tx.part(sp.shard), []wire.Step{step}, wire.Stay, sp).run(); err != nil {
			return err
		}
		// A shard suspends the portal whenever it has reached the limit.
		if sp.total, sp.count = sp.total+sp.count, 0; sp.suspended {
			s.out.message(msgPortalSuspended)
			return nil
		}
	}
	sp.complete()
	return nil
}
