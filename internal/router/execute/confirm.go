package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
)

// The router's catalog may lack DDL that another router has just acknowledged. A shard would tell, but a cached
// description and the planner's errors reach none. So those wait for a primary's word, and start over if it has a newer catalog.

// replan is refresh, for an error that the client will get.
func (s *preparer) replan(st *statement) error {
	under := s.Catalog()
	return s.ConfirmError(under, s.refresh(st))
}

// describeForClient gives a statement a description that the client may rely on.
func (s *preparer) describeForClient(st *statement) error {
	if err := s.replan(st); err != nil {
		return err
	}
	if err := s.describeStatement(st); err != nil {
		return err
	}
	if !isReadAtBind(st.plan) || !st.plan.MayWrite() && s.MayLag() {
		return nil
	}
	return s.Co.Confirm(st.scope.Catalog)
}

// describeClients answers the client's Describe of a portal, or leaves that to its Execute.
func (s *Session) describeClients(p *portal) error {
	if p.clients && p.awaitsShards() && !p.bound.apart { // or else its Bind was confirmed
		if p.owesDescription = p.place.Shards != nil && s.Client.ExecutesNext(p.name); p.owesDescription {
			return nil
		}
		if err := s.describeForClient(p.statement); err != nil {
			return err
		}
	}
	return s.describePortal(p)
}

// describeAndRun gives the description that a portal owes, and then its rows. If a shard
// knows a newer catalog it takes both back, which spares them a confirmation.
func (s *Session) describeAndRun(p *portal, maxRows uint32) error {
	st := p.statement
	if err := s.describeStatement(st); err != nil {
		return err
	}
	s.Out.FlushIfDue()
	mark := s.Out.Position()
	s.Out.Pass(pgmsg.WithFormats(st.description.row, p.values))
	err := p.executor.run(s, p, maxRows)
	switch {
	case !txn.IsStale(err):
		p.owesDescription, st.fixed = false, true
	case !s.Out.Rewind(mark):
		return txn.TooLate(err)
	}
	return err
}
