package differential

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// numberedCluster runs SQL in a schema of its own.
type numberedCluster struct {
	*testing.T
	cluster *devtest.Cluster
	client  client
	keys    *strings.Replacer
	schema  string
}

func TestShardsNumberIndexesAlike(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 3, Routers: 1}).Steady()
	run := func(schema string, story func(numberedCluster)) {
		t.Run(schema, func(t *testing.T) {
			c := connect(t, cluster.URL(0))
			n := numberedCluster{t, cluster, c, threeKeys(c), schema}
			n.must("CREATE SCHEMA "+schema, "SET search_path = "+schema)
			story(n)
			n.must("CREATE TABLE later (k int, a text UNIQUE, b text UNIQUE, c text)", "SELECT zoneproof.shard_table('later', 'k')",
				"SELECT zoneproof.global_index('later', 'c')", "INSERT INTO later VALUES (KA, 'a', 'a'), (KC, 'c', 'c')")
			for _, row := range []string{"KC, 'a', NULL", "KC, NULL, 'a'", "KA, 'c', NULL", "KA, NULL, 'c'"} {
				n.duplicates("INSERT INTO later VALUES (" + row + ")")
			}
			n.finds("later", "c")
			n.alike()
		})
	}
	run("unfinished", numberedCluster.dropIsUnfinished)
	run("differing", numberedCluster.idsDifferAlready)
	c := connect(t, cluster.URL(0))
	c.must("CREATE TABLE public.seats (k int, seat varchar(4), state varchar(4)); CREATE UNIQUE INDEX first ON public.seats (seat) WHERE state IN ('held', 'sold')")
	c.must("SELECT zoneproof.shard_table('public.seats', 'k')")
	cluster.StartShard()
	output, err := exec.CommandContext(t.Context(), devtest.Binary(t), "join", "--shard", "3", "--max-hold", "5s", "--url", cluster.URL(0)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	run("added", func(n numberedCluster) {
		n.must("CREATE UNIQUE INDEX second ON public.seats (seat) WHERE state IN ('held', 'sold')")
		n.alike()
		n.must("ALTER TABLE public.seats ALTER seat TYPE varchar(8)")
		n.alike()
		n.must("DROP INDEX public.first", "ALTER INDEX public.second RENAME TO third", "INSERT INTO public.seats VALUES (KA, 'a', 'held')")
		n.duplicates("INSERT INTO public.seats VALUES (KB, 'a', 'sold')")
	})
}

func (n numberedCluster) must(statements ...string) {
	n.Helper()
	for _, sql := range statements {
		n.client.must(n.keys.Replace(sql))
	}
}

func (n numberedCluster) duplicates(sql string) {
	n.Helper()
	got := n.client.do(request{sql: n.keys.Replace(sql)})
	require.Equal(n, "23505", got.Code, "%s: %v", sql, got.err)
}

// finds looks up values whose entries only a trigger can have reported.
func (n numberedCluster) finds(table, column string) {
	n.Helper()
	n.must(fmt.Sprintf("INSERT INTO %s (k, %s) SELECT KC, 'v' || i FROM generate_series(0, 9) i", table, column))
	for i := range 10 {
		require.Len(n, n.client.must(fmt.Sprintf("DELETE FROM %s WHERE %s = 'v%d' RETURNING k", table, column, i)), 1)
	}
}

// beneath runs SQL as a primary's superuser, and returns its last rows.
func (n numberedCluster) beneath(shard int, sql string) string {
	n.Helper()
	conn, err := devtest.ConnectBeneath(n.Context(), n.cluster.Primary(shard))
	require.NoError(n, err)
	defer func() { _ = conn.Close(n.Context()) }()
	results, err := conn.Exec(n.Context(), sql).ReadAll()
	require.NoError(n, err)
	return fmt.Sprintf("%s", results[len(results)-1].Rows)
}

func (n numberedCluster) alike() {
	n.Helper()
	const ids = `SELECT id, anchor, indexes[1]::regclass::text FROM zoneproof.unique_indexes
		UNION ALL SELECT id, 0, concat(relid::regclass, attname) FROM zoneproof.indexed_columns ORDER BY 1, 2`
	for shard := 1; shard < n.cluster.Shards(); shard++ {
		require.Equal(n, n.beneath(0, ids), n.beneath(shard, ids), "shard %d", shard)
	}
}

func (n numberedCluster) dropIsUnfinished() {
	n.must("CREATE TABLE t (k int, code text, n int); CREATE UNIQUE INDEX codes ON t (code)", "SELECT zoneproof.shard_table('t', 'k')",
		"INSERT INTO t VALUES (KC, 'twice')")
	// That is how far a drop gets while a transaction is open on shard 1.
	n.beneath(0, "UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'unfinished.codes'::regclass; SELECT")
	n.beneath(2, "SET event_triggers = off; DROP INDEX unfinished.codes; SELECT")
	n.must("INSERT INTO t VALUES (KA, 'twice')", "ALTER TABLE t ADD note text",
		"CREATE TABLE other (k int, id int PRIMARY KEY)", "SELECT zoneproof.shard_table('other', 'k')")
	n.finds("t", "code")
	n.duplicates("CREATE UNIQUE INDEX again ON t (code)")
	n.must("CREATE UNIQUE INDEX wider ON t (code, n)", "DROP INDEX CONCURRENTLY codes")
	n.finds("t", "code")
	n.must("REINDEX INDEX CONCURRENTLY wider", "DROP INDEX wider")
	require.Empty(n, n.client.must("SELECT FROM pg_trigger WHERE tgrelid = 't'::regclass AND tgname ~ 'zoneproof_(unique|index)'"))
}

// Release 0.3.0 could leave them so.
func (n numberedCluster) idsDifferAlready() {
	n.must("CREATE TABLE t (k int, code text UNIQUE, buyer text)", "SELECT zoneproof.shard_table('t', 'k')",
		"SELECT zoneproof.global_index('t', 'buyer')", "INSERT INTO t VALUES (KA, 'a'), (KC, 'b')")
	n.beneath(2, `UPDATE zoneproof.uniques SET id = id + 5, anchor = anchor + 7 WHERE relid = 'differing.t'::regclass;
		UPDATE zoneproof.global_indexes SET id = id + 7 WHERE relid = 'differing.t'::regclass;
		SET event_triggers = off; SELECT zoneproof.keep_indexes();
		DO 'DECLARE s text; BEGIN FOR s IN SELECT statement FROM zoneproof.missing_index_triggers LOOP EXECUTE s; END LOOP; END'; SELECT`)
	n.beneath(2, "SET session_replication_role = replica; UPDATE differing.t SET code = 'a'; SELECT")
	require.Contains(n, n.warnings("CREATE TABLE differing.other (k int, v text)"), "55000")
	n.must("SELECT zoneproof.shard_table('other', 'k')", "SELECT zoneproof.global_index('other', 'v')")
	n.finds("other", "v")
	n.duplicates("SELECT zoneproof.check_constraints('t')")
	n.must("DELETE FROM t WHERE k = KA", "SELECT zoneproof.check_constraints('t')")
	n.duplicates("INSERT INTO t VALUES (KA, 'a')")
	n.finds("t", "buyer")
	n.must("SELECT zoneproof.global_index('t', 'buyer')")
	n.finds("t", "buyer")
}

// warnings gives the codes of a statement's notices.
func (n numberedCluster) warnings(sql string) (codes []string) {
	config, err := pgconn.ParseConfig(n.cluster.URL(0))
	require.NoError(n, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { codes = append(codes, notice.Code) }
	conn, err := pgconn.ConnectConfig(n.Context(), config)
	require.NoError(n, err)
	defer func() { _ = conn.Close(n.Context()) }()
	client{n.T, conn}.must(sql)
	return codes
}
