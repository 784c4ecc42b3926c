package decode_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/pgtest"
)

func TestLineFormat(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE seats (event_id bigint, id bigint, state text, PRIMARY KEY (event_id, id))"), "INSERT INTO seats VALUES (7, 1)")
	require.NoError(t, s.try("UPDATE seats SET state = 'sold'"))
	require.Regexp(t, `^\{"shard":3,"position":"[0-9A-F]{16}-00000001","table":"public.seats","op":"update",`+
		`"key":\{"event_id":7,"id":1\},"after":\{"event_id":7,"id":1,"state":"sold"\},"last":true\}\n$`, string(text(s.decode(s.tip, s.flushed()))))
}

func TestKindsOfWrite(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY, v text)"), ddl("CREATE TABLE loose (v int)"))
	lines := s.commit("INSERT INTO t VALUES (1, 'a')", "UPDATE t SET id = 2", "INSERT INTO loose VALUES (1)", "UPDATE loose SET v = 2",
		"SAVEPOINT s", "INSERT INTO t VALUES (9, 'never')", "ROLLBACK TO s", "DELETE FROM loose", "DELETE FROM t", ddl("TRUNCATE t, loose"))
	require.Equal(t, []string{
		`insert public.t {"id":1} {"id":1,"v":"a"}`, `update public.t {"id":1} {"id":2,"v":"a"}`,
		`insert public.loose {"v":1} {"v":1}`, `update public.loose {"v":1} {"v":2}`,
		`delete public.loose {"v":2} null`, `delete public.t {"id":2} null`, "truncate public.t", "truncate public.loose",
	}, brief(lines))
	for i, line := range lines {
		require.Equal(t, i == len(lines)-1, line.Last)
	}

	_, err := s.client.CopyFrom(t.Context(), strings.NewReader("1\tx\n2\t\\N\n"), "COPY t FROM STDIN")
	require.NoError(t, err)
	require.Error(t, s.try("INSERT INTO t VALUES (3)", "SELECT 1/0"))
	require.Equal(t, []string{`insert public.t {"id":1} {"id":1,"v":"x"}`, `insert public.t {"id":2} {"id":2,"v":null}`}, brief(s.read()))
}

func TestPreparedTransactionsShowWhenCommitted(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY)"))
	require.NoError(t, s.run("BEGIN", "INSERT INTO t VALUES (1)", "PREPARE TRANSACTION 'kept'", "BEGIN", "INSERT INTO t VALUES (2)", "PREPARE TRANSACTION 'undone'"))
	require.Equal(t, []string{`insert public.t {"id":3} {"id":3}`}, brief(s.commit("INSERT INTO t VALUES (3)")))
	pgtest.Query(t, s.node, "INSERT INTO zoneproof.decisions VALUES ('kept', true)")
	require.NoError(t, s.run("ROLLBACK PREPARED 'undone'", "COMMIT PREPARED 'kept'"))
	require.Equal(t, []string{`insert public.t {"id":1} {"id":1}`}, brief(s.read()))
}

func TestLargeUnchangedValue(t *testing.T) {
	s := startShard(t)
	inserted := s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY, n int, v text)"),
		"INSERT INTO t SELECT 1, 1, string_agg(md5(g::text), '') FROM generate_series(1, 32768) g")[1]
	updated := s.commit("UPDATE t SET n = 2")[0]
	require.Equal(t, strings.Replace(string(inserted.After), `"n":1`, `"n":2`, 1), string(updated.After))
	require.Greater(t, len(updated.After), 1<<20)
}

func TestSchemaLines(t *testing.T) {
	s := startShard(t)
	for _, step := range []struct{ sql, want string }{
		{"CREATE TYPE mood AS ENUM ('a')", ""},
		{"CREATE TYPE pair AS (x int)", ""},
		{"CREATE TABLE t (id int PRIMARY KEY, v int, m mood, p pair)", "schema public.t"},
		{"ALTER TABLE t ADD early int", "schema public.t"},
		{"INSERT INTO t VALUES (1, 1, 'a', ROW(1))", `insert public.t {"id":1} {"id":1,"v":1,"m":"a","p":{"x":1},"early":null}`},
		{"CREATE INDEX ON t (v)", ""},
		{"ALTER TABLE t ALTER v SET NOT NULL, ALTER v SET DEFAULT 4", "schema public.t"},
		{"ALTER TYPE mood ADD VALUE 'b'", "schema public.t"},
		{"ALTER TYPE mood RENAME VALUE 'a' TO 'c'", "schema public.t changed"},
		{"ALTER TYPE pair ADD ATTRIBUTE y int", "schema public.t changed"},
		{"ALTER TABLE t ALTER v TYPE int USING v + 1", "schema public.t changed"},
		{"ALTER TABLE t RENAME v TO w", "schema public.t changed"},
		{"ALTER TABLE t DROP early", "schema public.t changed"},
		{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (w, id)", "schema public.t"},
		{"ALTER TABLE t RENAME TO u", "schema public.u from public.t"},
		{"UPDATE u SET w = 3", `update public.u {"w":2,"id":1} {"id":1,"w":3,"m":"c","p":{"x":1,"y":null}}`},
		{"CREATE TABLE copied AS SELECT 1 AS one", "schema public.copied changed"},
		{"DROP TABLE u", "schema public.u dropped"},
		{"DROP TYPE mood, pair", ""},
	} {
		require.Equal(t, step.want, strings.Join(brief(s.commit(ddl(step.sql))), "; "), step.sql)
	}
	added := s.commit(ddl("ALTER TABLE copied ADD c int DEFAULT 9"))[0].Definition
	require.Equal(t, &changes.Definition{Key: []string{}, RowsChanged: true, Columns: []changes.Column{
		{Name: "one", Type: "integer"}, {Name: "c", Type: "integer", Default: "9", Existing: []byte("9")},
	}}, added)
}

func TestPartitionsGoByTheirRoot(t *testing.T) {
	s := startShard(t)
	for _, step := range []struct{ sql, want string }{
		{"CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)", "schema public.t"},
		{"CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)", "schema public.t"},
		{"CREATE TABLE high (v int, id int NOT NULL)", "schema public.high"},
		{"INSERT INTO high VALUES (0, 10)", `insert public.high {"v":0,"id":10} {"v":0,"id":10}`},
		{"ALTER TABLE t ATTACH PARTITION high DEFAULT", "schema public.t changed; schema public.high dropped"},
		{"INSERT INTO t VALUES (1, 1)", `insert public.t {"id":1} {"id":1,"v":1}`},
		{"UPDATE t SET id = 11 WHERE id = 1", `delete public.t {"id":1} null; insert public.t {"id":11} {"v":1,"id":11}`},
		{"TRUNCATE low", "schema public.t changed"},
		{"TRUNCATE t", "truncate public.t"},
		{"ALTER TABLE t DETACH PARTITION low", "schema public.t changed; schema public.low"},
	} {
		require.Equal(t, step.want, strings.Join(brief(s.commit(ddl(step.sql))), "; "), step.sql)
	}
}

// A decoder that starts at any tip, however long afterwards, gives the same bytes.
func TestDecodingResumesAnywhere(t *testing.T) {
	s := startShard(t)
	tips := []changes.Tip{s.origin}
	for _, steps := range [][]any{
		{ddl("CREATE TYPE pair AS (x int)"), ddl("CREATE TABLE t (id int PRIMARY KEY, p pair)")},
		{"INSERT INTO t SELECT g, ROW(g)::pair FROM generate_series(1, 1000) g", ddl("ALTER TYPE pair RENAME ATTRIBUTE x TO y"), "UPDATE t SET id = -id"},
		{ddl("ALTER TABLE t DROP CONSTRAINT t_pkey"), "DELETE FROM t WHERE id > -5"},
		{ddl("DROP TABLE t"), ddl("DROP TYPE pair")},
	} {
		s.commit(steps...)
		tips = append(tips, s.tip)
	}
	blocks := s.decode(s.origin, s.flushed())
	for _, block := range blocks {
		tips = append(tips, block.Tip())
	}
	require.Greater(t, len(blocks), 3, "some blocks must end inside a transaction")
	whole := changes.Batch{Text: text(blocks)}
	for _, tip := range tips {
		require.Equal(t, string(whole.After(tip.Through).Text), string(text(s.decode(tip, s.flushed()))))
	}
}

func TestNothingPastTheDurablePositionShows(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY)"))
	require.NoError(t, s.try("INSERT INTO t VALUES (1)"))
	durable := s.flushed()
	require.NoError(t, s.try("INSERT INTO t VALUES (2)"))
	s.flushed()
	blocks := s.decode(s.tip, durable)
	require.Equal(t, []string{`insert public.t {"id":1} {"id":1}`}, brief(parse(t, text(blocks))))
	require.LessOrEqual(t, blocks[len(blocks)-1].Tip().Through.Resume(), durable)
}

func TestASlotPastTheTipIsRefused(t *testing.T) {
	s := startShard(t)
	pgtest.Query(t, s.node, "SELECT pg_replication_slot_advance(slot_name, '"+s.flushed().String()+"') FROM pg_replication_slots WHERE plugin = 'pgoutput'")
	require.ErrorContains(t, s.decodeTo(s.origin, s.flushed(), func(changes.Block) {}), "past")
}

func TestSnapshotJoinsTheStream(t *testing.T) {
	s := startShard(t)
	rows, through, err := s.snapshot()
	require.NoError(t, err)
	require.Empty(t, rows)
	require.False(t, through.InSnapshot())

	s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY HASH (id)"), ddl("CREATE TABLE bare ()"),
		ddl("CREATE TABLE part PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0)"), "INSERT INTO t VALUES (1)", "INSERT INTO bare DEFAULT VALUES")
	rows, through, err = s.snapshot()
	require.NoError(t, err)
	require.Equal(t, []string{"schema public.t", `insert public.t {"id":1} {"id":1}`, "schema public.bare", "insert public.bare {} {}"}, brief(rows))
	for i, row := range rows {
		require.True(t, row.Snapshot)
		require.Equal(t, i == len(rows)-1, row.Last)
		require.Equal(t, !row.Last, row.Position.InSnapshot())
	}
	require.Equal(t, through, rows[len(rows)-1].Position)
	require.False(t, through.Before(s.tip.Through))
	require.True(t, through.Before(s.commit("INSERT INTO t VALUES (2)")[0].Position))
	require.Equal(t, "1", pgtest.Value(t, s.node, "SELECT count(*) FROM pg_replication_slots WHERE plugin = 'pgoutput'"))
}

func TestWhatCannotBeDecodedIsRefused(t *testing.T) {
	s := startShard(t)
	code := func(steps ...any) string {
		var refusal *pgconn.PgError
		require.ErrorAs(t, s.try(steps...), &refusal)
		return refusal.Code
	}
	require.Equal(t, "0A000", code(ddl("CREATE TABLE t (a int, b int GENERATED ALWAYS AS (a))")))
	s.commit(ddl("CREATE TABLE t (id int PRIMARY KEY)"), ddl("ALTER TABLE t ADD v bytea"), "INSERT INTO t VALUES (1, repeat('x', 4000000)::bytea)")
	const huge = "repeat(repeat('x', 1000), 70000)::bytea"
	require.Equal(t, "54000", code("INSERT INTO t VALUES (2, "+huge+")"))
	require.Equal(t, "54000", code(ddl("ALTER TABLE t DISABLE TRIGGER USER"), "SET LOCAL bytea_output = escape", "UPDATE t SET v = "+huge))
	require.Equal(t, "54000", code(ddl("DROP TRIGGER zoneproof_row_size ON t"), "UPDATE t SET v = "+huge))
}

// A row of a few large values is measured by its columns, each of which must count.
func TestEachColumnCountsTowardsARowsSize(t *testing.T) {
	s := startShard(t)
	s.commit(ddl(`CREATE TABLE t (gone int, "a ""b" text, v varchar, b bytea, j jsonb, n numeric[])`), ddl("ALTER TABLE t DROP gone"))
	const large, huge = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 4000) n)", "repeat(repeat('\"', 1000), 70000)"
	s.commit("INSERT INTO t VALUES (" + large + ", NULL, 'b', '[1]', '{1}')")
	for column, value := range map[string]string{"v": huge, "b": huge + "::bytea", "j": swollenJSON, "n": swollenArray} {
		var refusal *pgconn.PgError
		require.ErrorAs(t, s.try("UPDATE t SET "+column+" = "+value), &refusal, column)
		require.Equal(t, "54000", refusal.Code, "%s: %s", column, refusal)
	}
}

// These take a few hundred bytes on disk, and 137 MB as text.
const swollenArray, swollenJSON = "array_fill(1e131071, ARRAY[1100])", "('[' || repeat('1e131071,', 1100) || '0]')::jsonb"

func TestNoStatementStoresAnOversizedRow(t *testing.T) {
	s := startShard(t)
	s.commit(ddl(`CREATE TABLE "T t" (id int, n int, g numeric[] GENERATED ALWAYS AS (ARRAY[id]) STORED) PARTITION BY LIST (id)`),
		ddl(`CREATE TABLE "user" PARTITION OF "T t" DEFAULT`), `INSERT INTO "T t" VALUES (1, 1)`,
		ddl("CREATE TABLE j (v jsonb)"), ddl("CREATE DOMAIN d AS numeric[]"), ddl("CREATE TABLE u (v d)"),
		ddl(`ALTER TABLE "user" ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`))
	for _, step := range []any{
		ddl(`ALTER TABLE "T t" ALTER n TYPE bytea USING repeat(repeat('x', 1000), 70000)::bytea`),
		ddl(`ALTER TABLE "T t" ADD v numeric[] DEFAULT array_fill(1e131071, ARRAY[1100 + random()::int])`),
		ddl(`ALTER TABLE "T t" ADD v numeric[] DEFAULT ` + swollenArray),
		ddl(`ALTER TABLE "T t" ADD v numeric[] GENERATED ALWAYS AS (` + swollenArray + ") STORED"),
		ddl(`ALTER TABLE "T t" ALTER g SET EXPRESSION AS (` + swollenArray + ")"),
		"INSERT INTO j VALUES (" + swollenJSON + ")",
		"INSERT INTO u VALUES (" + swollenArray + ")",
	} {
		var refusal *pgconn.PgError
		require.ErrorAs(t, s.try(step), &refusal, step)
		require.Equal(t, "54000", refusal.Code, "%s: %s", step, refusal)
	}
	s.commit(ddl(`ALTER TABLE "T t" ALTER n TYPE text USING repeat('x', 4000000), ADD v text DEFAULT 'small'`), "INSERT INTO j VALUES ('[1e131071]')")
	require.Equal(t, "0", pgtest.Value(t, s.node, "SELECT count(*) FROM pg_constraint WHERE conname = 'zoneproof_fits'"))
}
