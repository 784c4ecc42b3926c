package execute

import (
	"zoneproof/internal/router/execute/ddl"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// RepeatDDL follows a statement whose code has changed the schema on shard 0. That has not succeeded until all shards have.
func (s *Session) RepeatDDL() error {
	var at txn.Place
	p, _ := plan.NoDDL()
	scope := s.Scope()
	route, err := p.Route(s.View.Map(), plan.Params{})
	if err == nil {
		err = s.locate(&at, &scope, p, &route)
	}
	if err == nil {
		err = ddl.Runner{Env: s.Env, Changed: s.names.outdateCursors}.Repeat(p, &at)
	}
	if err != nil {
		s.Out.RetractTag()
	}
	return err
}
