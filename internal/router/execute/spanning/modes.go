package spanning

import (
	"encoding/json"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
)

var errHiddenMode = pgmsg.Unsupported("a deferrable foreign key that spans shards cannot follow SET CONSTRAINTS in code", "Send SET CONSTRAINTS as a statement of its own.")

// isDeferred goes by the last SET CONSTRAINTS that covers it.
func (f *foreignKey) isDeferred(s *executor.Env) (bool, error) {
	if !f.Deferrable {
		return false, nil
	}
	modes, complete := s.Co.Obligations().ConstraintModes()
	if !complete {
		return false, errHiddenMode
	} else if err := resolveModes(s); err != nil {
		return false, err
	}
	for _, m := range slices.Backward(modes) {
		if m.All || slices.Contains(m.Keys, f.id) {
			return m.Defers, nil
		}
	}
	return f.Deferred, nil
}

// resolveModes finds what each SET CONSTRAINTS so far has meant. It must come before any DDL, which
// could change that. It doesn't come at once, since a query would fix the transaction's snapshot.
func resolveModes(s *executor.Env) error {
	modes, _ := s.Co.Obligations().ConstraintModes()
	for _, m := range modes {
		if m.Resolved {
			continue
		}
		tree, err := pg.Parse(m.SQL)
		if err != nil {
			return err
		}
		set := tree.GetStmts()[0].GetStmt().GetConstraintsSetStmt()
		m.All, m.Defers = len(set.GetConstraints()) == 0, set.GetDeferred()
		for _, node := range set.GetConstraints() {
			name := node.GetRangeVar()
			ids, err := keysNamed(s, name, m.SearchPath)
			if err != nil {
				return err
			}
			m.Keys = append(m.Keys, ids...)
		}
		m.Resolved = true
	}
	return nil
}

func keysNamed(s *executor.Env, name *pg.RangeVar, path string) (ids []uint32, _ error) {
	if !s.Catalog().DefersKeys {
		return nil, nil
	}
	scope := s.Scope()
	sql := fmt.Sprintf("SELECT zoneproof.keys_named(%s, %s, %s)", pgsql.Literal(name.GetSchemaname()), pgsql.Literal(name.GetRelname()), pgsql.Literal(path))
	found, err := s.Fact(executor.KeyOf(scope, sql, nil), func() (string, error) { return s.AskFact(scope, sql) })
	if err == nil {
		err = json.Unmarshal([]byte(found), &ids)
	}
	return ids, err
}
