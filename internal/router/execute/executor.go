package execute

import (
	"cmp"

	"zoneproof/internal/router/execute/copying"
	"zoneproof/internal/router/execute/ddl"
	"zoneproof/internal/router/execute/insert"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// runner is an executor, as a portal holds it. It runs one kind of portal, and writes its rows and its tag to the client.
type runner interface {
	// run gives up to maxRows more rows, or all for zero. No batch is pending, except for oneShard and local.
	run(s *Session, p *portal, maxRows uint32) error
}

// pager is an executor that can take its snapshot before it is run, and give its rows in parts.
type pager interface {
	runner
	open(s *Session, p *portal) error
	opened() bool
}

// once is an executor that runs its portal to the end at the first Execute.
type once func(s *Session, p *portal, maxRows uint32) error

func (f once) run(s *Session, p *portal, maxRows uint32) error {
	err := f(s, p, maxRows)
	p.finished = err == nil
	return err
}

// choose plans a portal's statement for its values, and gives it its place and its executor.
// It is the one way from a statement to an executor, in both protocols.
func (s *Session) choose(p *portal) error {
	under := s.Catalog()
	return s.ConfirmError(under, s.chooseUnconfirmed(p))
}

func (s *Session) chooseUnconfirmed(p *portal) error {
	st := p.statement
	if err := s.refresh(st); err != nil {
		return err
	}
	p.plan = st.plan
	s.Tx.NoteStatement(p.plan)
	if p.plan.Takes(plan.OnSession) {
		if chosen, err := s.chooseOnSession(p); err != nil {
			return err
		} else if chosen {
			return takeSnapshot(s.Env, st.plan)
		}
	}
	refusal := s.route(p)
	if st.asOwner != "" {
		if err := s.checkAsOwner(p, refusal); err != nil {
			return err
		}
	}
	if refusal != nil || !p.plan.Plain() {
		if replaced, err := s.takeSteps(p, refusal); replaced || err != nil {
			return err
		}
	}
	return s.checkValues(p)
}

// route places a portal that shards run, and picks the executor for that place.
func (s *placer) route(p *portal) error {
	st, owners := p.statement, cmp.Or(p.statement.under, s.View.Map())
	var route plan.Route
	var refusal error
	if p.simple() {
		route, refusal = st.simple.Route(p.plan, owners)
	} else if err := s.checkParams(p); err != nil {
		return err
	} else {
		route, refusal = p.plan.Route(owners, s.params)
	}
	if refusal != nil {
		if !p.plan.MayMerge() {
			return refusal
		}
		route = plan.Route{Target: plan.AllShards, Footprint: route.Footprint, Basis: route.Basis}
	}
	if st.under != nil {
		route.Basis.Keyless = false // no global snapshot makes up for a later step
	}
	if err := s.locate(&p.place, &st.scope, p.plan, &route); err != nil {
		return err
	}
	switch p.place.Stores = route.Stores; {
	case refusal != nil:
		p.executor = new(merging)
	case route.Lookup != nil && p.plan.Kind == plan.Query && !p.plan.Divided():
		p.executor = &lookup{values: route.Lookup, async: route.AsyncLookup}
	case p.place.Shards != nil:
		p.executor = acrossShards(p.plan)
	default:
		p.executor = oneShard{}
	}
	if p.plan.Takes(plan.CheckObjects) {
		if err := s.checkGivenObjects(p); err != nil {
			return err
		}
	}
	return s.findEmbedding(p)
}

// acrossShards returns the executor of a statement that each of its shards can run alone.
func acrossShards(p *plan.Plan) runner {
	switch {
	case p.Divided():
		return bulk(func(s *Session, p *plan.Plan, at *txn.Place, steps []wire.Step) error {
			return insert.Run(s.Env, p, at, steps, &s.params, s.resultFormats)
		})
	case p.Kind == plan.DDL || p.Kind == plan.Maintenance:
		return bulk(func(s *Session, p *plan.Plan, at *txn.Place, steps []wire.Step) error {
			return ddl.Runner{Env: s.Env, Changed: s.names.outdateCursors}.Run(p, at, steps)
		})
	case p.Copy() == nil:
		return new(scattered)
	case p.Copy().From:
		return inEnv(copying.From)
	case p.Copy().Query != nil:
		return bulk(func(s *Session, p *plan.Plan, _ *txn.Place, _ []wire.Step) error { return copying.Query(s.Env, p) })
	}
	return inEnv(copying.To)
}

// reroute places a portal for several shards again as it starts, since the catalog may have changed since its Bind.
func (s *placer) reroute(p *portal) error {
	if p.place.Shards == nil || p.simple() || p.started() {
		return nil
	}
	if err := s.refresh(p.statement); err != nil {
		return err
	}
	if err := p.checkBinding(s.Env); err != nil { // that may have brought a newer catalog
		return err
	}
	again := *p
	again.plan = p.statement.plan
	if err := s.route(&again); err != nil {
		return err
	}
	if *p = again; p.onShard() { // which has had no Bind
		p.place.Shards, p.executor = []int{p.place.Shard}, acrossShards(p.plan)
	}
	return nil
}

// substitute gives a portal another statement in the place of the client's. A simple query
// can't carry values to a shard, so it runs that as a portal of its own.
func (s *Session) substitute(p *portal, st *statement, values []byte, reword func(error) error) error {
	if p.statement.drawn != nil {
		st.drawn = p.statement.drawn
	}
	st.under = cmp.Or(st.under, p.statement.under)
	if !p.simple() {
		p.statement, p.values, p.place = st, values, txn.Place{}
		return s.choose(p)
	}
	p.executor = once(func(s *Session, _ *portal, _ uint32) error {
		return reword(s.runNested(st, values, func(client *pgmsg.Output, m pgmsg.Message) error {
			client.Pass(m)
			return nil
		}))
	})
	return nil
}
