package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Application is the application_name of a move's sessions.
const Application = "zoneproof move"

// settings are given at the start, so that RESET ALL returns to them. The superuser's pinned ones already give exact text.
var settings = map[string]string{
	"application_name":                 Application,
	"session_replication_role":         "replica", // which mutes triggers, rules and foreign keys
	"lock_timeout":                     "50ms",
	"client_connection_check_interval": "20ms",
	"pg_stat_statements.track":         "none",
	"wal_compression":                  "zstd", // a scattered row costs the image of a page
	"work_mem":                         "16MB",
	"backtrace_functions":              "", // so that checks believe zoneproof.now: see vouched_now
}

// session is a transaction in which no DDL can commit, and which runs each table's statements as its owner.
// Those run users' code even with triggers muted: that of checks, domains, indexes and generated columns (rule 18).
type session struct {
	conn   *pgconn.PgConn
	tables []table
	layout string
	// undo takes back its runners, and the like.
	undo string
	// unforced is the role whose tables force no row security now, or zero.
	unforced uint32
	// counted is what zoneproof.count_writes must give.
	counted struct{ moving, others int64 }
}

// row has a place or hashes, or both. It is valid only until the next.
type row struct{ place, author, line, hashes []byte }

// begin leaves it to the caller to close the connection.
func begin(ctx context.Context, conn *pgconn.PgConn) (*session, error) {
	s := &session{conn: conn}
	if err := conn.Exec(ctx, "BEGIN").Close(); err != nil {
		return nil, err
	}
	switch obstacle, err := s.findTables(ctx); {
	case err != nil:
		return nil, err
	case obstacle != "":
		return nil, lastingError(obstacle)
	}
	return s, s.makeRunners(ctx)
}

// findTables also keeps DDL out from now on.
func (s *session) findTables(ctx context.Context) (obstacle string, _ error) {
	facts, err := s.first(ctx, `LOCK zoneproof.ddl IN ROW SHARE MODE;
		SELECT (SELECT message FROM zoneproof.move_obstacles LIMIT 1), version, zoneproof.describe_moving_tables(), EXISTS (TABLE zoneproof.global_indexes) FROM zoneproof.ddl`)
	if err != nil {
		return "", err
	}
	if err := json.Unmarshal([]byte(facts[2]), &s.tables); err != nil {
		return "", err
	}
	if facts[3] == "t" {
		const superuserOID = 10
		s.tables = append(s.tables, table{relation: relation{Name: "zoneproof.entries"}, Columns: "index, hash, shard, date", OwnerOID: superuserOID})
	}
	s.layout = layoutOf(facts[1], s.tables)
	return facts[0], nil
}

// makeRunners makes functions that no other transaction ever sees.
func (s *session) makeRunners(ctx context.Context) error {
	var do, undo strings.Builder
	var roles []uint32
	for _, t := range s.tables {
		if !slices.Contains(roles, t.OwnerOID) {
			roles = append(roles, t.OwnerOID)
			fmt.Fprintf(&do, "SELECT zoneproof.make_runner(%d);", t.OwnerOID)
			fmt.Fprintf(&undo, "DROP FUNCTION zoneproof.run_as_%d;", t.OwnerOID)
		}
	}
	s.undo = "SET event_triggers = off;" + undo.String()
	return s.recount(ctx, do.String())
}

// unforce lifts row security from one owner, as that could itself, and puts it back on the last.
// Otherwise one role's code would see all rows through another's views.
func (s *session) unforce(ctx context.Context, role uint32) error {
	if role == s.unforced {
		return nil
	}
	var script strings.Builder
	listed := map[uint32]bool{}
	for _, t := range s.tables {
		for _, r := range []*relation{&t.relation, t.Entrance} {
			if r != nil && r.Forced && !listed[r.OID] && (t.OwnerOID == role || t.OwnerOID == s.unforced) {
				fmt.Fprintf(&script, "UPDATE pg_catalog.pg_class SET relforcerowsecurity = %t WHERE oid = %d;", t.OwnerOID != role, r.OID)
				listed[r.OID] = true
				s.counted.others++
			}
		}
	}
	if s.unforced = role; script.Len() == 0 {
		return nil
	}
	return s.conn.Exec(ctx, script.String()).Close()
}

// finish takes back what it has changed in the catalogs.
func (s *session) finish(ctx context.Context) error {
	if err := s.unforce(ctx, 0); err != nil {
		return err
	}
	return s.write(ctx, s.undo)
}

// recount runs the node's own statements, and accepts all that has been written so far.
func (s *session) recount(ctx context.Context, sql string) error {
	counts, err := s.first(ctx, sql+"; SELECT * FROM zoneproof.count_writes()")
	if err == nil {
		s.counted.moving, s.counted.others = integer(counts[0]), integer(counts[1])
	}
	return err
}

// write runs the node's own statements, unless users' code has written too. With triggers muted, no guard would have seen that.
func (s *session) write(ctx context.Context, sql string) error {
	expected := s.counted
	if err := s.recount(ctx, ""); err != nil {
		return err
	}
	if s.counted != expected {
		return lastingError("a function of a check, a domain, an index or a generated column writes to a table")
	}
	return s.recount(ctx, sql)
}

// run visits the rows of a statement about a table, until that fails.
func (s *session) run(ctx context.Context, t *table, sql string, argument []byte, visit func(row) error) error {
	return s.runAs(ctx, t.OwnerOID, []string{sql}, argument, func(_ int, r row) error { return visit(r) })
}

// runOnEach is run for every table. It takes few round trips, since a table may have thousands of partitions.
func (s *session) runOnEach(ctx context.Context, sql func(*table) string, argument []byte, visit func(table int, r row) error) error {
	for first, end := 0, 0; first < len(s.tables); first = end {
		var statements []string
		for ; end < len(s.tables) && s.tables[end].OwnerOID == s.tables[first].OwnerOID; end++ {
			statements = append(statements, sql(&s.tables[end]))
		}
		if err := s.runAs(ctx, s.tables[first].OwnerOID, statements, argument, func(i int, r row) error { return visit(first+i, r) }); err != nil {
			return err
		}
	}
	return nil
}

// runAs lets checks see the present time, since rows may be newer than the session.
func (s *session) runAs(ctx context.Context, role uint32, statements []string, argument []byte, visit func(statement int, r row) error) error {
	const runner = 1
	if err := s.unforce(ctx, role); err != nil {
		return err
	}
	var texts array
	for _, sql := range statements {
		texts.add([]byte(sql))
	}
	var batch pgconn.Batch
	batch.ExecParams("SELECT set_config('zoneproof.now', clock_timestamp()::text, true), set_config('session_authorization', pg_get_userbyid($1), true)",
		[][]byte{fmt.Append(nil, role)}, nil, nil, nil)
	batch.ExecParams(fmt.Sprintf("SELECT * FROM zoneproof.run_as_%d($1, $2)", role), [][]byte{texts.text(), argument}, nil, nil, []int16{1})
	batch.ExecParams("RESET SESSION AUTHORIZATION", nil, nil, nil, nil)
	batch.ExecParams("RESET ALL", nil, nil, nil, nil)
	results := s.conn.ExecBatch(ctx, &batch)
	var stopped error
	for i := 0; results.NextResult(); i++ {
		reader := results.ResultReader()
		for statement := 0; i == runner && stopped == nil && reader.NextRow(); {
			if values := reader.Values(); values[0] == nil && values[3] == nil {
				statement++
			} else {
				stopped = visit(statement, row{values[0], values[1], values[2], values[3]})
			}
		}
		_, _ = reader.Close() // the batch has its error
	}
	return errors.Join(results.Close(), stopped)
}

// first returns the first row of the last statement.
func (s *session) first(ctx context.Context, sql string) (values []string, _ error) {
	results, err := s.conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, value := range results[len(results)-1].Rows[0] {
		values = append(values, string(value))
	}
	return values, nil
}

// value returns the first value of that row.
func (s *session) value(ctx context.Context, sql string) (string, error) {
	values, err := s.first(ctx, sql)
	if err != nil {
		return "", err
	}
	return values[0], nil
}

// column returns the first of a statement.
func column(ctx context.Context, conn *pgconn.PgConn, sql string, args ...[]byte) (values []string, _ error) {
	result := conn.ExecParams(ctx, sql, args, nil, nil, nil).Read()
	for _, row := range result.Rows {
		values = append(values, string(row[0]))
	}
	return values, result.Err
}

func integer(printed string) int64 {
	n, _ := strconv.ParseInt(printed, 10, 64) // by PostgreSQL
	return n
}
