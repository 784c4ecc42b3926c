package session

import (
	"fmt"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

const typeNameSQL = `SELECT pg_catalog.format('%%s.%%I', typnamespace::pg_catalog.regnamespace, typname)
	FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) '%d'`

// checkParamTypes reads the code of the types that were given for parameters, which the text need not name.
func (s *session) checkParamTypes(st *statement, at *place) error {
	for _, oid := range st.types {
		if oid < firstUserOID || len(st.scope.Catalog.Functions) == 0 || !runsOnShards(st.plan) {
			continue
		}
		name, err := s.typeName(st.scope, oid)
		if err != nil {
			return err
		}
		if name != "" && !s.typeSuits(st, at, name) {
			return unsupported("a parameter of type "+name+", whose check or cast uses other shards or the session, is not supported here",
				"Give the parameter its base type, and cast it in the statement.")
		}
	}
	return nil
}

func (s *session) typeSuits(st *statement, at *place, name string) bool {
	p, err := s.planner.Prepare(st.scope, "SELECT NULL::"+name)
	if err != nil || p.Dynamic && !st.plan.Dynamic || len(p.Settings) > len(st.plan.Settings) {
		return false
	}
	route, err := p.Route(s.fleet.Topology(), plan.Params{})
	anywhere := route.Target == plan.AnyShard || route.Target == plan.CurrentShard
	here := route.Target == plan.OneShard && len(at.shards) < 2 && route.Shard == at.only()
	return err == nil && (anywhere || here) && (!p.HiddenClock || s.tx.clock.take(at))
}

// typeName is empty if shard 0 has no such type.
func (s *session) typeName(scope plan.Scope, oid uint32) (string, error) {
	sql := fmt.Sprintf(typeNameSQL, oid)
	return s.fact(descriptionKey{version: scope.Catalog.Version, sql: sql}, func() (string, error) {
		if err := s.flush(wire.Stay); err != nil {
			return "", err
		}
		p := s.tx.part(0)
		if p == nil {
			p = s.outsider(0)
		}
		output, err := s.query(p, sql)
		return string(output.first()), err
	})
}
