package move

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// A role's code may need a right that pg_dump grants only after the rows. When a deputy is refused, the load
// therefore reads ahead, and lends each owner what it will be able to read or call once the dump has ended.

// notMadeYet are the errors of a statement whose schema, table, routine or type is to come.
var notMadeYet = []string{"3F000", "42P01", "42883", "42704"}

// lendLateGrants reports whether there was any.
func (s *steps) lendLateGrants(ctx context.Context) (bool, error) {
	s.worker.close() // its transaction has failed
	rest, err := s.upcoming.definitions(ctx)
	if err != nil {
		return false, err
	}
	var rights [][]string
	err = s.insist(ctx, func() (err error) {
		rights, err = s.finalRights(ctx, rest)
		return err
	})
	if err != nil {
		return false, fmt.Errorf("try the dump's grants: %w", err)
	}
	roles, grants := map[string]string{}, ""
	for _, row := range rights {
		if roles[row[0]] == "" {
			roles[row[0]] = passingRole()
		}
		grants += "GRANT " + row[1] + " TO " + roles[row[0]] + ";"
	}
	for _, owner := range slices.Sorted(maps.Keys(roles)) {
		if err := s.lendSchemas(ctx, roles[owner], owner); err != nil {
			return false, err
		}
	}
	if grants == "" {
		return false, nil
	}
	return true, s.lend(ctx, grants, "") // they end with those roles
}

// finalRights gives the rows of lentSQL, in a transaction that has the dump's later grants and is rolled back.
func (s *steps) finalRights(ctx context.Context, rest []*statement) ([][]string, error) {
	if err := s.exec(ctx, "BEGIN"); err != nil {
		return nil, err
	}
	if err := s.undoLoans(ctx); err != nil {
		return nil, err
	}
	guarded := []string{""}
	for _, st := range rest {
		if st.altersTable(pg.AlterTableType_AT_EnableRowSecurity) {
			guarded = append(guarded, st.tree.GetAlterTableStmt().GetRelation().GetRelname())
		}
		if !st.changesRights() {
			continue
		}
		refusal, err := s.try(ctx, st.sql)
		if err != nil {
			return nil, err
		} else if refusal != nil && !st.tokens.begin("GRANT") && !slices.Contains(notMadeYet, pgsql.State(refusal)) {
			return nil, refusal
		}
	}
	if err := s.exec(ctx, emptyPath.Local()); err != nil {
		return nil, err
	}
	rights, err := s.rows(ctx, lentSQL(
		"pg_has_role(relowner, 'USAGE') AND relname NOT IN ("+listed(guarded, pgsql.Literal)+")", "pg_has_role(proowner, 'USAGE')"))
	if err != nil {
		return nil, err
	}
	return rights, s.exec(ctx, "ROLLBACK")
}

// changesRights leaves out that the loader gives up a role.
func (st *statement) changesRights() bool {
	return len(st.others) == 0 && (st.tree.GetGrantStmt() != nil || st.tree.GetGrantRoleStmt() != nil && len(st.tokens.from("FROM", "CURRENT_USER")) == 0)
}
