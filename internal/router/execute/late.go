package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// A write takes its snapshot at its Execute. So if other statements may come after its Bind,
// the router waits until then to read the rows or the values that give it a route.

// takesSnapshotAtBind is true of a SELECT that changes nothing, though it may lock.
func (p *portal) takesSnapshotAtBind() bool {
	return p.plan.Kind == plan.Query && p.plan.Tag == "SELECT" && (!p.plan.Writes || !plan.ModifiesInWith(p.statement.sql))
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
	chosen := &portal{name: p.name, statement: p.statement, values: p.values}
	if err := s.choose(chosen); err != nil {
		return err
	}
	if chosen.onShard() {
		if err := s.bindUnheard(chosen); err != nil {
			return err
		}
	}
	s.setPortal(p.name, chosen)
	return s.run(chosen, maxRows)
}

// bindUnheard gives a shard a portal whose BindComplete the client has had.
func (s *Session) bindUnheard(p *portal) error {
	s.Out.Spill()
	mark := s.Out.Position()
	if err := s.enqueueBind(p); err != nil {
		return err
	}
	if err := s.co.Flush(); err != nil {
		return err
	}
	for m := range pgmsg.Messages(s.Out.TakeLast(mark)) {
		if m.Kind() != pgmsg.BindComplete {
			s.Out.Pass(m)
		}
	}
	return nil
}
