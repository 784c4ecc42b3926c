package libraries

import (
	"context"
	_ "embed" // for the queries
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/postgres"
)

//go:embed sql/suspects.sql
var suspectsSQL string

//go:embed sql/orphans.sql
var orphansSQL string

const (
	// The lock waits for DDL that an earlier primary left prepared, which may be the first to use a collation.
	beginSQL = `BEGIN; SET LOCAL event_triggers = off; SET LOCAL jit = off; SET LOCAL client_connection_check_interval = '1s';
		LOCK zoneproof.ddl IN SHARE ROW EXCLUSIVE MODE`
	recordSQL = `UPDATE pg_collation SET collversion = pg_collation_actual_version(oid) WHERE collversion <> coalesce(pg_collation_actual_version(oid), '');
		UPDATE pg_database SET datcollversion = pg_database_collation_actual_version(oid)
		WHERE datcollversion IS DISTINCT FROM pg_database_collation_actual_version(oid);
		COMMIT`
	undoSQL = "ROLLBACK TO suspect; RELEASE suspect"

	mostProblems = 20
)

// Primary is a PostgreSQL that admits no client while its libraries have drifted.
type Primary interface {
	Connect(ctx context.Context, role string, params map[string]string) (*pgconn.PgConn, error)
}

// session is the superuser's.
type session struct{ *pgconn.PgConn }

func (s session) rows(ctx context.Context, sql string) ([][][]byte, error) {
	results, err := s.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

func (s session) exec(ctx context.Context, sql string) error { return s.Exec(ctx, sql).Close() }

// transact tells work whether the schema uses a collation that has drifted. What work doesn't commit is undone.
func transact(ctx context.Context, primary Primary, work func(s session, misfits bool) error) error {
	conn, err := primary.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	s := session{conn}
	rows, err := s.rows(ctx, beginSQL+";\n"+misfitSQL)
	if err != nil {
		return err
	}
	return work(s, rows[0][0] != nil)
}

// Adopt records this seat's versions, unless the schema uses a collation that has drifted.
func Adopt(ctx context.Context, primary Primary) error {
	return transact(ctx, primary, func(s session, misfits bool) error {
		if misfits {
			return nil
		}
		return s.exec(ctx, recordSQL)
	})
}

// Refresh is Adopt that first rebuilds the indexes, and tests the rows against their constraints and bounds. It is
// one transaction, so that the data always fits either the old libraries or the new.
//
// If rows no longer fit, it changes nothing, unless it is forced. It then returns those problems, and leaves
// invalid each index that it could not rebuild.
func Refresh(ctx context.Context, primary Primary, force bool) (problems string, err error) {
	err = transact(ctx, primary, func(s session, misfits bool) error {
		if !misfits {
			return nil
		}
		if problems, err = s.mendAll(ctx); err != nil {
			return err
		}
		if problems != "" && !force {
			return errors.New("some rows don't fit the new libraries, so nothing was changed: " + problems)
		}
		return s.exec(ctx, recordSQL)
	})
	return problems, err
}

func (s session) mendAll(ctx context.Context) (problems string, _ error) {
	rows, err := s.rows(ctx, "SELECT 'zoneproof.inspect'::regproc;\n"+suspectsSQL) // before a migration, its lack must not be blamed on rows
	if err != nil {
		return "", err
	}
	var found []string
	for _, row := range rows {
		next := suspect{what: string(row[0]), table: string(row[1]), index: string(row[2]), valid: string(row[3]) == "t", condition: string(row[4]), foreignKey: string(row[5])}
		mend := s.test
		if next.index != "" {
			mend = s.rebuild
		} else if next.foreignKey != "" {
			mend = s.match
		}
		problem, err := mend(ctx, next)
		if err != nil {
			return "", fmt.Errorf("%s: %w", next.what, err)
		}
		if problem != "" {
			found = append(found, next.what+": "+problem)
		}
	}
	if more := len(found) - mostProblems; more > 0 {
		found = append(found[:mostProblems], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(found, "; "), nil
}

// suspect is a row of suspectsSQL, whose names are quoted.
type suspect struct {
	what, table string
	index       string
	valid       bool
	condition   string
	foreignKey  string // an OID
}

// rebuild leaves an unfinished index so. PostgreSQL runs an index's code as its table's owner (rule 18).
func (s session) rebuild(ctx context.Context, x suspect) (problem string, err error) {
	if problem, err = blame(s.exec(ctx, "SAVEPOINT suspect; SET LOCAL transaction_read_only = on; REINDEX INDEX "+x.index)); err != nil {
		return "", err
	}
	sql := "RELEASE suspect"
	if problem != "" {
		sql = undoSQL
	}
	if problem != "" || !x.valid {
		sql += "; UPDATE pg_index SET indisvalid = false, indisreplident = false WHERE indexrelid = " + pgsql.Literal(x.index) + "::regclass"
	}
	if !x.valid {
		problem = ""
	}
	return problem, s.exec(ctx, sql)
}

// test runs the condition as the table's owner (rule 18).
func (s session) test(ctx context.Context, x suspect) (problem string, err error) {
	table, condition := pgsql.Literal(x.table)+"::regclass", pgsql.Literal(x.condition)
	if x.condition == "" {
		condition = fmt.Sprintf("format('NOT (%%s)', zoneproof.inspect(%s, %s))", table, pgsql.Literal("SELECT coalesce(pg_get_partition_constraintdef("+table+"), 'true')"))
	}
	rows, err := s.rows(ctx, fmt.Sprintf(`SAVEPOINT suspect;
		SET LOCAL constraint_exclusion = off; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; -- those are in doubt
		SELECT zoneproof.inspect(%s, %s || %s)`, table, pgsql.Literal("SELECT count(*)::text FROM ONLY "+x.table+" WHERE "), condition))
	if err == nil && string(rows[0][0]) != "0" {
		problem = fmt.Sprintf("%s of its rows no longer fit", rows[0][0])
	} else if problem, err = blame(err); err != nil {
		return "", err
	}
	return problem, s.exec(ctx, undoSQL)
}

// match looks for a row that has lost its parent.
func (s session) match(ctx context.Context, x suspect) (problem string, err error) {
	if problem, err = blame(s.exec(ctx, "SAVEPOINT suspect;\n"+strings.ReplaceAll(orphansSQL, ":key", x.foreignKey))); err != nil {
		return "", err
	}
	return problem, s.exec(ctx, undoSQL)
}

// blame tells a problem with the rows or a user's code from a failure of the server, which no force should pass over.
func blame(err error) (problem string, _ error) {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return "", err
	}
	switch failure.Code[:2] {
	case "08", "40", "53", "57", "58", "XX":
		return "", err
	}
	return strings.TrimSuffix(failure.Message+". "+failure.Detail, ". "), nil
}
