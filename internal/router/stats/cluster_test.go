package stats_test

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
)

type client struct {
	t *testing.T
	*pgx.Conn
	notices []string
}

func connect(t *testing.T, c *devtest.Cluster, router int, role string) *client {
	address, err := url.Parse(c.URL(router))
	require.NoError(t, err)
	if role != "" {
		address.User = url.UserPassword(role, "pw")
	}
	config, err := pgx.ParseConfig(address.String())
	require.NoError(t, err)
	cl := &client{t: t}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { cl.notices = append(cl.notices, n.Message) }
	config.RuntimeParams["application_name"] = t.Name()
	require.Eventually(t, func() bool { // a new role takes a moment to reach other routers
		cl.Conn, err = pgx.ConnectConfig(t.Context(), config)
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	t.Cleanup(func() { _ = cl.PgConn().Conn().Close() })
	return cl
}

// try uses the simple protocol if there are no arguments, and returns the rows as text.
func (c *client) try(sql string, args ...any) (string, error) {
	mode := pgx.QueryExecModeCacheStatement
	if len(args) == 0 {
		mode = pgx.QueryExecModeSimpleProtocol
	}
	rows, _ := c.Query(c.t.Context(), sql, append([]any{mode, pgx.QueryResultFormats{pgx.TextFormatCode}}, args...)...)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		return strings.Trim(fmt.Sprintf("%s", row.RawValues()), "[]"), nil
	})
	return strings.Join(lines, "; "), err
}

func (c *client) must(sql string, args ...any) string {
	c.t.Helper()
	rows, err := c.try(sql, args...)
	require.NoError(c.t, err, sql)
	return rows
}

func (c *client) code(sql string, args ...any) string {
	_, err := c.try(sql, args...)
	return pgsql.State(err)
}

func (c *client) await(want, sql string, args ...any) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		rows, err := c.try(sql, args...)
		require.NoError(t, err)
		require.Equal(t, want, rows)
	}, 30*time.Second, 20*time.Millisecond, sql)
}

func (c *client) start(sql string) <-chan string {
	code := make(chan string, 1)
	go func() { code <- c.code(sql) }()
	return code
}

func (c *client) pid() uint32 { return c.PgConn().PID() }

func nodesLogs(c *devtest.Cluster) string {
	logs, _ := filepath.Glob(filepath.Join(c.Dir(), "node-*", "log"))
	var all strings.Builder
	for _, name := range logs {
		text, _ := os.ReadFile(name)
		all.Write(text)
	}
	return all.String()
}

func TestStatisticsAreTheClusters(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, dev.Options{Shards: 2, Routers: 3, Settings: map[string]string{"log_min_duration_statement": "1500ms"}}).Steady()
	owner := connect(t, c, 0, "")
	owner.must("CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob LOGIN PASSWORD 'pw'")
	owner.must("CREATE TABLE t (k bigint PRIMARY KEY, v text); CREATE TABLE home (v text); GRANT ALL ON t TO ann, bob")
	owner.must("SELECT zoneproof.shard_table('t', 'k')")
	for k := range 200 {
		owner.must("INSERT INTO t VALUES ($1, repeat('x', 500))", k)
	}
	away := owner.must("SELECT min(k) FROM generate_series(0::bigint, 99) k WHERE zoneproof.shard_of(k) = 1")
	update := "UPDATE t SET v = 'private' WHERE k = " + away

	for name, test := range devtest.InOrder(map[string]func(t *testing.T, owner, ann, bob *client){
		"sessions": func(t *testing.T, owner, ann, bob *client) {
			assert.Equal(t, fmt.Sprint(ann.pid()), ann.must("SELECT pg_backend_pid() FROM t WHERE k = $1", away))
			ann.must("BEGIN")
			ann.must(update)
			const row = `SELECT usename, usesysid = 'ann'::regrole, datname = current_database(), application_name,
				host(client_addr) || ':' || client_port, state, backend_xid IS NOT NULL, query FROM pg_catalog.pg_stat_activity a WHERE a.pid = $1`
			seen := fmt.Sprintf("ann t t %s %s idle in transaction t %s", t.Name(), ann.PgConn().Conn().LocalAddr(), update)
			assert.Equal(t, seen, owner.must(row, ann.pid()))
			assert.Equal(t, seen, connect(t, c, 2, "ann").must(row, ann.pid()))
			assert.Equal(t, "ann t t "+t.Name()+"   f <insufficient privilege>", bob.must(row, ann.pid()))
			assert.NotContains(t, bob.must("SELECT current_query() FROM pg_stat_activity"), "private")
			assert.Equal(t, "active", bob.must("SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()"))
			assert.Contains(t, owner.must("TABLE pg_stat_activity"), update)
			assert.Contains(t, owner.must("WITH a AS (SELECT pg_stat_activity.query, now() FROM pg_stat_activity) TABLE a"), update)
		},
		"locks and signals": func(t *testing.T, owner, ann, bob *client) {
			ann.must("SET zoneproof.idle_lock_timeout = 0; BEGIN; " + update)
			blocked := bob.start(update)
			owner.await(fmt.Sprintf("active Lock {%d}", ann.pid()), "SELECT state, wait_event_type, pg_blocking_pids(pid) FROM pg_stat_activity WHERE pid = $1", bob.pid())
			assert.Equal(t, "ann; bob", owner.must(
				"SELECT usename FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 't'::regclass AND locktype = 'relation' ORDER BY 1"))
			assert.Equal(t, "t", owner.must("SELECT pg_cancel_backend($1)", bob.pid()))
			assert.Equal(t, "57014", <-blocked)

			assert.Equal(t, "42501", bob.code("SELECT pg_terminate_backend($1)", ann.pid()))
			assert.Equal(t, "42501", bob.code("SELECT pg_cancel_backend($1)", owner.pid()))
			bob.must(fmt.Sprintf("SELECT pg_cancel_backend(1), zoneproof.tell_router('terminate', %d)", ann.pid()))
			assert.Equal(t, []string{"PID 1 is not a PostgreSQL backend process"}, bob.notices)
			assert.Equal(t, "1", ann.must("SELECT 1"), "bob's forged notice did nothing")

			blocked = bob.start(update)
			owner.await("Lock", "SELECT wait_event_type FROM pg_stat_activity WHERE pid = $1", bob.pid())
			assert.Equal(t, "t", connect(t, c, 0, "bob").must("SELECT pg_terminate_backend($1, 1000)", bob.pid()))
			assert.Equal(t, "57P01", <-blocked)
			assert.Equal(t, "t", owner.must("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction' AND application_name = $1", t.Name()))
			_, err := ann.PgConn().ReceiveMessage(t.Context())
			assert.Equal(t, "57P01", pgsql.State(err))
			assert.Equal(t, "500", owner.must("SELECT length(v) FROM t WHERE k = "+away+" FOR UPDATE"))
			assert.Empty(t, owner.notices)

			assert.Equal(t, "57014", owner.code("SELECT pg_cancel_backend(pg_backend_pid())"))
			assert.Equal(t, "57P01", owner.code("SELECT pg_terminate_backend(pg_backend_pid())"))
		},
		"statements": func(t *testing.T, owner, ann, bob *client) {
			assert.Equal(t, "42501", ann.code("SELECT pg_stat_statements_reset()"))
			owner.must("SELECT pg_stat_statements_reset()")
			for k := range 20 {
				ann.must("UPDATE t SET v = v WHERE k = $1", k)
			}
			const anns = "SELECT calls, rows, min_exec_time <= mean_exec_time, query FROM pg_stat_statements WHERE userid = $1::text::regrole"
			assert.Equal(t, "20 20 t UPDATE t SET v = v WHERE k = $1", owner.must(anns, "ann"))
			assert.Equal(t, "20 20 t <insufficient privilege>", bob.must(anns, "ann"))
			assert.NotContains(t, bob.must("SELECT current_query() FROM pg_stat_statements"), "SET v")
			assert.Equal(t, "20 20 t UPDATE t SET v = v WHERE k = $1", ann.must(anns, "ann"))
			owner.must("CREATE EXTENSION IF NOT EXISTS pg_stat_statements")
		},
		"slow statements": func(t *testing.T, _, ann, _ *client) {
			ann.must("SELECT pg_sleep(1), 'private' FROM t WHERE k = " + away)
			assert.Regexp(t, fmt.Sprintf(`slow statement.* role=ann pid=%d sql="\[SELECT pg_sleep\(\?\), \? FROM t WHERE k = \?\]"`, ann.pid()), nodesLogs(c))
			assert.NotRegexp(t, "slow statement.*private", nodesLogs(c))

			ann.must("SET client_min_messages = debug2")
			ann.must("SELECT pg_sleep(1.5),\n$1::text AS second_line", "a parameter")
			assert.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Regexp(t, `duration: .*pg_sleep\(1.5\).*\n(.*\n)*.*AS second_line`, nodesLogs(c))
			}, 30*time.Second, 20*time.Millisecond)
			assert.NotContains(t, nodesLogs(c), "a parameter")
			assert.NotRegexp(t, "[A-Z2-7]{26}", strings.Join(ann.notices, " "), "the names of the node's statements stay secret")
		},
		"tables": func(t *testing.T, owner, ann, _ *client) {
			owner.must("VACUUM ANALYZE")
			for _, size := range []string{"pg_relation_size('t')", "pg_relation_size('t', 'vm')", "pg_relation_size('t_pkey')", "pg_table_size('t')", "pg_indexes_size('t')", "pg_total_relation_size('t')"} {
				assert.Equal(t, owner.must("SELECT sum("+size+") FROM zoneproof.shards()"), ann.must("SELECT "+size), size)
			}
			assert.Equal(t, "8192", ann.must("SELECT pg_total_relation_size($1::text::regclass)", "home"))
			assert.Equal(t, "t", ann.must("SELECT pg_database_size(current_database()) > $1", owner.must("SELECT max(pg_database_size(current_database())) FROM zoneproof.shards()")))
			assert.Equal(t, "200", ann.must("SELECT reltuples FROM pg_class WHERE oid = 't'::regclass"))
			ann.await("t t", "SELECT n_live_tup >= 200, last_vacuum IS NOT NULL FROM pg_stat_user_tables WHERE relid = 't'::regclass")
			for _, view := range []string{"stat_all_tables", "stat_user_indexes", "statio_user_tables", "statio_all_indexes", "stat_database"} {
				assert.NotEmpty(t, ann.must("SELECT * FROM pg_"+view+" LIMIT $1", 1))
			}

			owner.must("CREATE VIEW busy AS SELECT pid FROM pg_stat_activity; CREATE VIEW used AS SELECT n_live_tup FROM pg_stat_user_tables")
			owner.must("CREATE FUNCTION size() RETURNS bigint RETURN pg_table_size('t')")
			for _, sql := range []string{"TABLE pg_stats", "TABLE pg_stat_wal", "SELECT pg_stat_get_live_tuples('t'::regclass)", "TABLE busy", "TABLE used", "SELECT size()",
				"SELECT count(*) FROM t, pg_stat_activity"} {
				assert.Equal(t, "0A000", owner.code(sql), sql)
			}
			owner.must("CREATE TABLE sampled AS SELECT g % 3 AS n FROM generate_series(1, 90) g; ANALYZE sampled")
			assert.Equal(t, "3 {0,1,2}", owner.must("SELECT n_distinct, most_common_vals FROM pg_stats WHERE tablename = 'sampled'"))
			assert.Equal(t, "0", owner.must("SELECT s.null_frac FROM pg_catalog.pg_stats s WHERE tablename = 't' AND attname = 'k'"))
			assert.Equal(t, "0A000", owner.code("SELECT n_distinct FROM pg_stats WHERE tablename = 't'"))
			assert.Equal(t, "0 k; 1 k", owner.must("SELECT shards, attname FROM zoneproof.shards(), pg_stats WHERE tablename = 't' AND attname = 'k'"))
		},
	}) {
		t.Run(name, func(t *testing.T) {
			test(t, connect(t, c, 0, ""), connect(t, c, 1, "ann"), connect(t, c, 2, "bob"))
		})
	}

	unheard := connect(t, c, 2, "")
	c.Do(dev.Request{Action: dev.Cut, Targets: []string{"router:2"}, Peers: []string{"router:0"}})
	t.Run("a cut between routers", func(t *testing.T) {
		var crossed error
		if connect(t, c, 0, "").must("SELECT count(*) FROM pg_stat_activity WHERE pid = $1", unheard.pid()) != "0" {
			crossed = errors.New("an answer crossed the cut")
		}
		knownbug.Expect(t, "cut-lets-routers-calls-pass", crossed, "crossed the cut")
	})
	c.Heal("router:2")
	c.Pause("zone:c")
	assert.Equal(t, "1", owner.must("SELECT count(*) FROM pg_stat_activity WHERE pid = pg_backend_pid()"))
	assert.Equal(t, []string{"no answer from router:2 (1 in all), whose sessions are missing"}, owner.notices)
	t.Run("a silent router's client", func(t *testing.T) {
		err := owner.QueryRow(t.Context(), "SELECT pid FROM pg_stat_activity WHERE pid = $1", unheard.pid()).Scan(new(int))
		knownbug.Limit(t, "replaced-routers-sessions", err, "no rows")
	})
}
