package inspect

import (
	"fmt"

	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

const typeNameSQL = `SELECT pg_catalog.format('%%s.%%I', typnamespace::pg_catalog.regnamespace, typname)
	FROM pg_catalog.pg_type WHERE oid OPERATOR(pg_catalog.=) '%d'`

// CheckParamTypes reads the code of the types that were given for parameters, which the text need not name.
func CheckParamTypes(s *executor.Env, st executor.Planned, at *txn.Place) error {
	for _, oid := range st.Types {
		if oid < usertype.FirstUserOID || len(st.Scope.Catalog.Functions) == 0 {
			continue
		}
		name, err := typeName(s, st.Scope, oid)
		if err != nil {
			return err
		}
		if name != "" && !typeSuits(s, st, at, name) {
			return pgmsg.Unsupported("a parameter of type "+name+", whose check or cast uses other shards or the session, is not supported here",
				"Give the parameter its base type, and cast it in the statement.")
		}
	}
	return nil
}

func typeSuits(s *executor.Env, st executor.Planned, at *txn.Place, name string) bool {
	p, err := s.Planner.Prepare(st.Scope, "SELECT NULL::"+name)
	if err != nil || p.HasAny(effect.Dynamic, effect.Declared) && !st.Plan.Has(effect.Dynamic) || len(p.Settings) > len(st.Plan.Settings) {
		return false
	}
	s.Tx.Expect(p)
	route, err := p.Route(s.View.Map(), plan.Params{})
	anywhere := route.Target == plan.AnyShard || route.Target == plan.CurrentShard
	here := route.Target == plan.OneShard && len(at.Shards) < 2 && route.Shard == at.Only()
	return err == nil && (anywhere || here) && (!p.Has(effect.HiddenClock) || s.Tx.Clock.Take(at.Site()))
}

// typeName is empty if shard 0 has no such type.
func typeName(s *executor.Env, scope plan.Scope, oid uint32) (string, error) {
	sql := fmt.Sprintf(typeNameSQL, oid)
	return s.Fact(executor.KeyOf(plan.Scope{Catalog: scope.Catalog}, sql, nil), func() (string, error) {
		if err := s.Co.Flush(); err != nil {
			return "", err
		}
		output, err := s.Co.Ask(txn.Question{Step: wire.Step{SQL: sql}, Exactly: true})
		return string(output.First()), err
	})
}
