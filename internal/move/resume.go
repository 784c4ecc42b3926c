package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// The ledger outlives a TRUNCATE or a DROP of the tables that it speaks of. So a load that
// skips a table's rows first makes sure that the table has some of them.

var errEmptied = errors.New("an unfinished load put rows in this table, and they are gone. To start over, remove the rest of what it loaded, and run " + dropLedger)

// saltSQL gives none to a ledger that a release before 0.3.1 began.
const saltSQL = `INSERT INTO zoneproof_load.salt SELECT true, CASE WHEN EXISTS (SELECT FROM zoneproof_load.steps) THEN '' ELSE '%s' END ON CONFLICT DO NOTHING`

// ledgerSQL gives the last step, the salt and the number of loans. It counts a batch in parts once a part is in.
var ledgerSQL = fmt.Sprintf(`SELECT coalesce(pg_catalog.max(CASE WHEN number < 0 THEN (-number) >> %d WHEN checksum <> %s THEN number END), 0),
		(SELECT salt FROM zoneproof_load.salt), (SELECT pg_catalog.count(*) FROM zoneproof_load.loans)
	FROM zoneproof_load.steps`, partBits, inParts)

// earlierLoad is what a load finds of one that stopped.
type earlierLoad struct {
	lastStep int
	// table is the last one that was asked. skipped counts its steps, and missing is its error until one of their rows is found.
	table   string
	skipped int
	missing error
	// lost is the error of the first table before it of which none was found.
	lost error
}

func (e *earlierLoad) emptied() error { return cmp.Or(e.lost, e.missing) }

func (s *steps) openLedger(ctx context.Context) error {
	return s.insist(ctx, func() error {
		if err := s.exec(ctx, createLedger); err != nil {
			return err
		}
		if err := s.exec(ctx, fmt.Sprintf(saltSQL, rand.Text())); err != nil {
			return err
		}
		rows, err := s.rows(ctx, ledgerSQL)
		if err == nil {
			s.earlier.lastStep, err = strconv.Atoi(rows[0][0])
		}
		if err == nil {
			s.salt = rows[0][1]
			s.loans, err = strconv.Atoi(rows[0][2])
		}
		return err
	})
}

// checkEarlier comes before each statement. It fails only once the skipped ones are over, since one of those may have emptied the table.
func (s *steps) checkEarlier(ctx context.Context, st *statement) error {
	const undefinedTable = "42P01"
	e, table := &s.earlier, st.filledTable()
	switch {
	case s.count >= e.lastStep:
		return e.emptied()
	case st.mayRemoveRows():
		*e = earlierLoad{lastStep: e.lastStep}
		return nil
	case table == "":
		return nil
	case table != e.table:
		*e = earlierLoad{lastStep: e.lastStep, lost: e.emptied(), table: table, missing: fmt.Errorf("line %d: %s\n  %w", st.line, st.title(), errEmptied)}
	}
	// Each question may read the whole table, so they get ever rarer.
	if e.skipped++; e.lost != nil || e.missing == nil || bits.OnesCount(uint(e.skipped)) > 1 {
		return nil
	}
	var found bool
	err := s.worker.insist(ctx, func() (err error) {
		found, err = s.hasSomeOf(ctx, st)
		return err
	})
	switch {
	case found || isUnreadable(err):
		e.missing = nil
	case pgsql.State(err) != undefinedTable:
		return explain(st, err)
	}
	return nil
}

// filledTable is empty unless the statement lists rows for one.
func (st *statement) filledTable() string {
	var table *pg.RangeVar
	switch insert := st.tree.GetInsertStmt(); {
	case len(st.rows) > 0 && st.tree.GetCopyStmt().GetWhereClause() == nil:
		table = st.tree.GetCopyStmt().GetRelation()
	case len(insert.GetSelectStmt().GetSelectStmt().GetValuesLists()) > 0:
		table = insert.GetRelation()
	}
	return quotedName(table)
}

func quotedName(table *pg.RangeVar) string {
	switch {
	case table == nil:
		return ""
	case table.GetSchemaname() == "":
		return pgx.Identifier{table.GetRelname()}.Sanitize()
	}
	return pgx.Identifier{table.GetSchemaname(), table.GetRelname()}.Sanitize()
}

// mayRemoveRows is false of all that pg_dump writes after its first rows.
func (st *statement) mayRemoveRows() bool {
	if st.isSetting() || st.setsSequence() || strings.HasPrefix(st.sql, "SELECT zoneproof.") {
		return false
	}
	changes := []pg.AlterTableType{pg.AlterTableType_AT_DetachPartition, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_DropColumn}
	return slices.ContainsFunc(changes, st.altersTable) || st.has(func(tree *pg.Node) bool {
		switch tree.GetNode().(type) {
		case *pg.Node_TruncateStmt, *pg.Node_DeleteStmt, *pg.Node_UpdateStmt, *pg.Node_MergeStmt, *pg.Node_DropStmt, *pg.Node_RenameStmt,
			*pg.Node_AlterObjectSchemaStmt, *pg.Node_DoStmt, *pg.Node_CallStmt, *pg.Node_SelectStmt:
			return true
		}
		return tree.GetInsertStmt().GetWithClause() != nil || len(tree.GetInsertStmt().GetOnConflictClause().GetTargetList()) > 0
	})
}
