package move

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// A loan is a change of rights that a load makes for the while. It commits together
// with the SQL that undoes it, so the next run settles what a killed one has left.

func (s *steps) lend(ctx context.Context, sql, undo string) error {
	if err := s.finishBatches(); err != nil {
		return err
	}
	s.loans++
	return s.insist(ctx, func() error {
		if err := s.exec(ctx, "BEGIN"); err != nil {
			return err
		}
		added, err := s.rows(ctx, fmt.Sprintf("INSERT INTO zoneproof_load.loans VALUES (%d, %s) ON CONFLICT DO NOTHING RETURNING number", s.loans, pgsql.Literal(undo)))
		if err == nil && len(added) > 0 {
			err = s.exec(ctx, sql)
		}
		if err != nil {
			return err
		}
		return s.exec(ctx, "COMMIT")
	})
}

// settle undoes them all, the latest first.
func (s *steps) settle(ctx context.Context) error {
	if s.loans == 0 {
		return nil
	}
	if err := s.workAs(s.client); err != nil {
		return err
	}
	err := s.insist(ctx, func() error {
		if err := s.exec(ctx, "BEGIN"); err != nil {
			return err
		}
		if err := s.undoLoans(ctx); err != nil {
			return err
		}
		return s.exec(ctx, "COMMIT")
	})
	if err != nil {
		return fmt.Errorf("undo what zoneproof_load.loans lists: %w", err)
	}
	s.loans, s.withheld = 0, false
	clear(s.deputies)
	return nil
}

// undoLoans needs a transaction.
func (s *steps) undoLoans(ctx context.Context) error {
	loans, err := s.rows(ctx, "DELETE FROM zoneproof_load.loans RETURNING pg_catalog.lpad(number::text, 20), undo")
	slices.SortFunc(loans, func(a, b []string) int { return strings.Compare(b[0], a[0]) })
	for i := 0; i < len(loans) && err == nil; i++ {
		err = s.exec(ctx, loans[i][1])
	}
	return err
}

// straysSQL lists the loader's passing roles, but for one that still has a table.
const straysSQL = `SELECT pg_catalog.string_agg(rolname, ' ') FROM pg_catalog.pg_roles
	WHERE rolname ~ '^` + deputyPrefix + `[a-z2-7]{26}$' AND pg_catalog.pg_has_role(oid, 'USAGE')
		AND oid NOT IN (SELECT refobjid FROM pg_catalog.pg_shdepend WHERE deptype = 'o')`

// settleEarlier also drops the roles of a killed load whose ledger is gone.
func (s *steps) settleEarlier(ctx context.Context) error {
	const stillUsed = "2BP01"
	if err := s.settle(ctx); err != nil {
		return err
	}
	strays, err := s.value(ctx, straysSQL)
	for role := range strings.FieldsSeq(strays) {
		if err := s.insist(ctx, func() error { return s.exec(ctx, dismissal(role)) }); pgsql.State(err) == stillUsed {
			fmt.Fprintf(s.Progress, "An earlier load has left the role %s. Revoke its privileges, and drop it.\n", role)
		} else if err != nil {
			return err
		}
	}
	return err
}

// endsLoans is true of a statement that may change rights or names, or that needs the rights which the dump gives.
func (st *statement) endsLoans() bool {
	return st.mayRemoveRows() || st.has(func(tree *pg.Node) bool {
		return tree.GetGrantStmt() != nil || tree.GetGrantRoleStmt() != nil || tree.GetReassignOwnedStmt() != nil || tree.GetDropOwnedStmt() != nil
	})
}
