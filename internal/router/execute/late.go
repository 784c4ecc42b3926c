package execute

import (
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/rewrite"
	"zoneproof/internal/stepwise"
	"zoneproof/internal/wire"
)

// A write takes its snapshot at its Execute. So if other statements may come after its Bind,
// the router waits until then to read the rows or the values that give it a route. SQL's EXECUTE waits too, whatever it names.

// takesSnapshotAtBind is true of a SELECT that changes nothing, though it may lock.
func (p *portal) takesSnapshotAtBind() bool {
	return p.plan.Kind == plan.Query && p.plan.Tag == "SELECT" && (!p.plan.Has(effect.Writes) || !rewrite.ModifiesInWith(p.statement.sql))
}

// chooseLate finds the errors that a Bind would.
func (s *Session) chooseLate(p *portal) error {
	if err := s.describeStatement(p.statement); err != nil {
		return err
	}
	p.place, p.executor = txn.Place{}, late{}
	return s.checkParams(p)
}

// late is the executor of such a portal until its Execute.
type late struct{}

func (late) run(s *Session, p *portal, maxRows uint32) error {
	chosen, err := s.routeLate(p)
	if err != nil {
		return err
	}
	if err = s.run(chosen, maxRows); chosen.undrawn != nil && txn.IsStale(err) {
		s.setPortal(p.name, p) // which may still owe its description
	}
	return err
}

// routeLate replaces such a portal with one that has a route. No batch may be pending.
func (s *Session) routeLate(p *portal) (*portal, error) {
	chosen := &portal{name: p.name, statement: p.statement, values: p.values, bound: p.bound}
	if err := s.chooseDrawn(chosen); err != nil {
		return nil, err
	}
	if err := p.checkBinding(s.Env); err != nil { // that may have brought a newer catalog
		return nil, err
	}
	if chosen.onShard() {
		if err := s.bindUnheard(chosen); err != nil {
			return nil, err
		}
	}
	s.setPortal(p.name, chosen)
	return chosen, nil
}

// chooseDrawn is choose, for a portal whose Execute may start over without its Bind. Values that it has drawn or read may be outdated by then.
func (s *Session) chooseDrawn(p *portal) error {
	st, values, acted := p.statement, p.values, s.Acted()
	if err := s.choose(p); err != nil || p.onShard() || p.statement.drawn == st.drawn && p.statement.under == st.under || s.Acted() != acted {
		return err
	}
	p.undrawn = &portal{name: p.name, plan: st.plan, statement: st, values: stepwise.Clone(values), executor: late{}}
	return nil
}

// drawAgain leaves it to such a portal's next Execute to do that.
func (s *Session) drawAgain(p *portal) {
	again := *p.undrawn
	again.text, again.clients, again.bound, again.owesDescription = p.text, p.clients, p.bound, p.owesDescription
	s.setPortal(p.name, &again)
}

// routeNamed routes the portal that a FETCH, MOVE or CLOSE names, if it is such a one.
func (s *Session) routeNamed(by *plan.Plan) error {
	if by.Kind != plan.Fetch && by.Kind != plan.Close || by.Name == "" {
		return nil
	}
	p := s.names.portals.get(by.Name)
	if p == nil {
		return nil
	}
	if _, is := p.executor.(late); !is {
		return nil
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	if err := p.checkBinding(s.Env); err != nil {
		return err
	}
	_, err := s.routeLate(p)
	return err
}

// binding is what gave a portal's names and values their meaning at the client's Bind.
type binding struct {
	settings *setting.Values
	catalog  *catalog.Catalog
	// apart says that its Execute did not follow at once.
	apart bool
}

var errRebound = pgmsg.Unsupported("running this portal after a change of a setting or of the schema since its Bind is not supported",
	"Make the change before the Bind, or bind the statement again.")

// checkBinding refuses a portal that awaits its shards, if they might now read it otherwise than at its Bind.
// PostgreSQL's would also have had its locks, and kept another session's DDL waiting.
func (p *portal) checkBinding(s *executor.Env) error {
	if p.bound.settings == nil || !p.awaitsShards() {
		return nil
	}
	if p.bound.apart && s.Catalog().Version != p.bound.catalog.Version {
		return txn.ErrSchemaChanged
	}
	if s.Tx.DDL() && s.Catalog() != p.bound.catalog || !readAlike(p.bound.settings, s.Settings()) {
		return errRebound
	}
	return nil
}

// awaitsShards is true of a portal that PostgreSQL would have read at its Bind, and that no shard has yet.
func (p *portal) awaitsShards() bool { return !p.onShard() && !p.started() && isReadAtBind(p.plan) }

// isReadAtBind is false of commands that look their names up as they run, and of those that only concern the session.
func isReadAtBind(p *plan.Plan) bool {
	return p.Kind == plan.Query && p.Copy() == nil && !p.ConcernsSession() || p.Kind == plan.Call || p.Kind == plan.Declare
}

// readAlike reports whether two sets of settings differ only in ones that no name or value depends on.
func readAlike(a, b *setting.Values) bool {
	return a == b || !slices.ContainsFunc(slices.Concat(a.List, b.List), func(given wire.Setting) bool {
		name := given.Name
		return !a.Agrees(name, b) && name != "application_name" && !strings.HasSuffix(name, "_timeout") && !strings.Contains(name, ".")
	})
}

// bindUnheard gives a shard a portal whose BindComplete the client has had.
func (s *Session) bindUnheard(p *portal) error {
	s.Out.Spill()
	mark := s.Out.Position()
	if err := s.enqueueBind(p); err != nil {
		return err
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	for m := range pgmsg.Messages(s.Out.TakeLast(mark)) {
		if m.Kind() != pgmsg.BindComplete {
			s.Out.Pass(m)
		}
	}
	return nil
}
