package move

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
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
	// losses are those of the tables that lack its rows.
	losses []loss
}

type loss struct {
	error
	table *filling
	// change is that of the mark which showed it.
	change int
	// word, if set, is the name of the table, which a statement must have to explain it.
	word string
}

func (e *earlierLoad) emptied() error {
	if len(e.losses) == 0 {
		return nil
	}
	return e.losses[0].error
}

// excuse takes a step that may have changed rows, which no earlier mark allows for.
func (e *earlierLoad) excuse(st *statement, step int) {
	e.losses = slices.DeleteFunc(e.losses, func(l loss) bool {
		l.table.checked = l.change >= step || l.word != "" && !st.mayEmpty(l.word)
		return !l.table.checked
	})
}

// mayEmpty is true of a statement that names a table, unless it is a plain query.
func (st *statement) mayEmpty(name string) bool {
	if query := st.tree.GetSelectStmt(); query != nil && query.GetWithClause() == nil && len(st.others) == 0 && !strings.HasPrefix(st.sql, "SELECT zoneproof.") {
		return false
	}
	named, _ := regexp.MatchString(`(?i)(^|\W)`+regexp.QuoteMeta(name)+`(\W|$)`, st.sql) // it fails only for a name that is not UTF-8
	return named
}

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

// beginFilling comes before each statement. It gives the table for which that lists rows, if it does.
func (s *steps) beginFilling(ctx context.Context, st *statement, isNew bool) (*filling, error) {
	t, err := s.fillingOf(ctx, st)
	if t == nil {
		return nil, err
	}
	t.steps++
	t.deputed = t.deputed || s.worker != s.client
	switch {
	case isNew && t.steps == 1:
		err = s.markAhead(ctx, t, st)
	case !isNew && !t.checked:
		err = s.checkEarlier(ctx, t, st)
	}
	return t, err
}

// checkEarlier takes any row if the table has no mark that is up to date.
func (s *steps) checkEarlier(ctx context.Context, t *filling, st *statement) (err error) {
	const undefinedTable = "42P01"
	var found bool
	lost := loss{error: fmt.Errorf("line %d: %s\n  %w", st.line, st.title(), errEmptied), table: t, change: s.lastChange}
	if t.checked = true; t.mark == nil || t.mark.change < s.lastChange {
		found, err = s.worker.hasRow(ctx, terse.Choose(st.entered, s.entrances[st.tokens[1:].name().String()], t.name), "true")
	} else {
		lost.change = t.mark.change
		if found, err = t.mark.holds(ctx, s.worker, t.name); err == nil {
			lost.word = st.filledRelation().GetRelname()
			lost.error = fmt.Errorf("%w\n  If you have only changed them, run DELETE FROM zoneproof_load.marks WHERE name = %s", lost.error, pgsql.Literal(t.name))
		}
	}
	if err == nil && !found || pgsql.State(err) == undefinedTable {
		s.earlier.losses = append(s.earlier.losses, lost)
	}
	return unlessRefused(err)
}

// filledTable is empty unless the statement lists rows for one.
func (st *statement) filledTable() string { return quotedName(st.filledRelation()) }

func (st *statement) filledRelation() (table *pg.RangeVar) {
	switch insert := st.tree.GetInsertStmt(); {
	case len(st.rows) > 0 && st.tree.GetCopyStmt().GetWhereClause() == nil:
		table = st.tree.GetCopyStmt().GetRelation()
	case len(insert.GetSelectStmt().GetSelectStmt().GetValuesLists()) > 0:
		table = insert.GetRelation()
	}
	return table
}

func quotedName(table *pg.RangeVar) string {
	switch {
	case table == nil:
		return ""
	case table.GetSchemaname() == "":
		return pgsql.Identifier(table.GetRelname())
	}
	return pgsql.Qualified(table.GetSchemaname(), table.GetRelname())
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
