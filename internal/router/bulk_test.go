package router_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/postgres/pgtest"
)

const bulkTablesSQL = `
	CREATE TYPE mood AS ENUM ('sad', 'glad');
	CREATE TABLE numbers (k int PRIMARY KEY, s text DEFAULT 'none', d date, m mood);
	CREATE TABLE words (before text, k text NOT NULL, after text);
	CREATE TABLE ids (n int, twice int GENERATED ALWAYS AS (2 * n) STORED, k uuid NOT NULL, s text);
	CREATE TABLE tree (k int, id int, parent int, PRIMARY KEY (k, id), FOREIGN KEY (k, parent) REFERENCES tree);
	CREATE TABLE odd (k int NOT NULL, n int);
	CREATE FUNCTION keep_odd() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN CASE WHEN NEW.n % 2 = 1 THEN NEW END; END$$;
	CREATE TRIGGER keep_odd BEFORE INSERT ON odd FOR EACH ROW EXECUTE FUNCTION keep_odd();
	CREATE TABLE home (k int PRIMARY KEY, s text)`

var bulkTables = []string{"numbers", "words", "ids", "tree", "odd"}

// On three shards, the keys 1, 4 and 6 are apart.

// twins are sessions on a cluster of three shards and on a stock server, which have the same tables.
type twins struct {
	*testing.T
	cluster       *devtest.Shared
	stock, routed *noting
}

// noting is a session that keeps its notices.
type noting struct {
	*pgx.Conn
	notices []string
}

func dialNoting(t *testing.T, url string) *noting {
	config, err := pgx.ParseConfig(url)
	require.NoError(t, err)
	n := new(noting)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { n.notices = append(n.notices, notice.Message) }
	n.Conn, err = pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = n.Close(context.Background()) })
	return n
}

func TestBulkWrites(t *testing.T) {
	t.Parallel()
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("stock")
	stockURL := scratch.Serve("stock", "timezone=UTC", "fsync=off").URL
	cluster := devtest.Share(t, dev.Options{Shards: 3, Routers: 2})
	dial(t, stockURL).must(bulkTablesSQL)
	owner := dial(t, cluster.URL(0))
	owner.must(bulkTablesSQL)
	for _, table := range bulkTables {
		owner.must("SELECT zoneproof.shard_table('" + table + "', 'k')")
	}
	for name, test := range devtest.InOrder(map[string]func(twins){
		"copy from": testCopyFrom, "random copy": testRandomCopy, "large copy": testLargeCopy, "copy to": testCopyTo,
		"binary copy": testBinaryCopy, "copy protocol": testCopyProtocol, "insert": testInsert, "insert with parameters": testInsertParameters,
		"copy of a merged query": testCopyMerged, "generated keys": testGeneratedKeys, "null key": testNullKey, "refusals": testBulkRefusals,
	}) {
		t.Run(name, func(t *testing.T) {
			w := twins{t, cluster, dialNoting(t, stockURL), dialNoting(t, cluster.URL(0))}
			w.empty(append(bulkTables, "home")...)
			test(w)
		})
	}
}

func (w twins) empty(tables ...string) {
	for _, conn := range []*noting{w.stock, w.routed} {
		_, err := conn.Exec(w.Context(), "DELETE FROM "+strings.Join(tables, "; DELETE FROM "))
		require.NoError(w, err)
	}
}

// same does something on both servers, requires the same outcome, and returns it.
func (w twins) same(about string, do func(*pgx.Conn) (any, error)) string {
	w.Helper()
	var outcomes [2]string
	for i, conn := range []*noting{w.stock, w.routed} {
		conn.notices = nil
		result, err := do(conn.Conn)
		slices.Sort(conn.notices)
		outcomes[i] = fmt.Sprintf("%q %q", result, conn.notices)
		if e, ok := errors.AsType[*pgconn.PgError](err); ok {
			outcomes[i] = fmt.Sprintf("%s %s at %d in %s", e.Code, e.Message, e.Position, e.Where)
		} else {
			require.NoError(w, err, about)
		}
	}
	require.Equal(w, outcomes[0], outcomes[1], about)
	return outcomes[0]
}

// query compares the tag, the columns, and the rows in their order.
func (w twins) query(sql string, args ...any) string {
	w.Helper()
	return w.same(sql, func(conn *pgx.Conn) (any, error) { return answer(w.Context(), conn, sql, args...) })
}

func answer(ctx context.Context, conn *pgx.Conn, sql string, args ...any) (lines []string, _ error) {
	if len(args) == 0 {
		args = []any{pgx.QueryExecModeSimpleProtocol}
	}
	rows, _ := conn.Query(ctx, sql, args...) // the rows have its error
	for rows.Next() {
		lines = append(lines, fmt.Sprintf("%q", rows.RawValues()))
	}
	for _, field := range rows.FieldDescriptions() {
		lines = append(lines, field.Name)
	}
	return append(lines, rows.CommandTag().String()), rows.Err()
}

func (w twins) sameRows(table, about string) {
	w.Helper()
	w.same(about, func(conn *pgx.Conn) (any, error) {
		lines, err := answer(w.Context(), conn, "TABLE "+table)
		slices.Sort(lines)
		return lines, err
	})
}

// trickle gives its data in pieces of one size, so that messages end anywhere.
type trickle struct {
	io.Reader
	size int
}

func (t trickle) Read(p []byte) (int, error) { return t.Reader.Read(p[:min(len(p), t.size)]) }

// copyFrom is given what follows COPY, and the size of the client's messages.
func (w twins) copyFrom(statement, data string, size int) string {
	w.Helper()
	about := fmt.Sprintf("COPY %s with %.400q", statement, data)
	outcome := w.same(about, func(conn *pgx.Conn) (any, error) {
		return conn.PgConn().CopyFrom(w.Context(), trickle{strings.NewReader(data), size}, "COPY "+statement)
	})
	if table := strings.Fields(statement)[0]; w.routed.PgConn().TxStatus() != 'E' && table != "missing" {
		w.sameRows(table, about)
	}
	return outcome
}

func testNullKey(w twins) {
	require.Contains(w, w.copyFrom("numbers (k) FROM STDIN", "1\n4\n\\N\n6\n", 100), "23502")
	require.Contains(w, w.query("INSERT INTO numbers (k) VALUES (NULL)"), "23502")
	require.Contains(w, w.query("INSERT INTO numbers (k) VALUES (1), (2), (NULL), (3), (4)"), "23502")
	require.Contains(w, w.query("INSERT INTO numbers (k) VALUES ($1)", nil), "23502")
	require.Contains(w, w.query("INSERT INTO numbers (k) SELECT unnest($1::int[])", []*int{new(1), new(4), nil, new(6)}), "23502")
	require.Contains(w, w.query("SELECT k FROM numbers WHERE k IS NULL"), "SELECT 0")
	w.sameRows("numbers", "nothing is stored")
}

func testBulkRefusals(w twins) {
	owner := dial(w.T, w.cluster.URL(0))
	owner.must(`CREATE TABLE counted (k int NOT NULL); SELECT zoneproof.shard_table('counted', 'k');
		CREATE FUNCTION hello() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$;
		CREATE TRIGGER hello AFTER INSERT ON counted EXECUTE FUNCTION hello()`)
	for _, sql := range []string{
		"INSERT INTO counted VALUES (1), (2), (3), (4), (5)",
		"INSERT INTO numbers (k) SELECT random() * 100 FROM generate_series(1, 9)",
		"INSERT INTO numbers (k) SELECT g FROM generate_series(1, 9) g WHERE random() < 0.5",
		"INSERT INTO numbers (k) SELECT g FROM generate_series(1, 9) g ORDER BY random() LIMIT 3",
		"COPY numbers (s) FROM STDIN",
		"INSERT INTO numbers (k) (SELECT 1) UNION SELECT 4",
		"INSERT INTO numbers (k) SELECT oid::int FROM pg_class",
		"COPY numbers FROM '/etc/hostname'",
		"COPY words FROM STDIN (ENCODING 'SJIS')",
		"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO numbers (k) VALUES (1), (2), (3), (4)",
	} {
		require.Contains(w, owner.do(query(sql)), "error 0A000", sql)
		owner.do(query("ROLLBACK"))
	}
	for _, c := range []struct{ before, table string }{{"BEGIN", "counted"}, {"BEGIN ISOLATION LEVEL SERIALIZABLE", "numbers"}} {
		owner.must(c.before)
		_, err := owner.conn.CopyFrom(w.Context(), strings.NewReader("7\n"), "COPY "+c.table+" (k) FROM STDIN")
		require.NoError(w, err, "one shard")
		_, err = owner.conn.CopyFrom(w.Context(), strings.NewReader("1\n2\n3\n4\n5\n"), "COPY "+c.table+" (k) FROM STDIN")
		require.ErrorContains(w, err, "0A000")
		owner.must("ROLLBACK")
	}
}
