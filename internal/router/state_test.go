package router_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// inBinary is an unnamed statement whose rows come in the given formats.
func inBinary(sql string, formats ...int16) round {
	return synced(parse("", sql), round{&pgproto3.Bind{ResultFormatCodes: formats}}, describe('P', ""), execute("", 0))
}

const conditionalDDL = `DO $$ BEGIN
	BEGIN CREATE TYPE mood AS ENUM ('calm'); EXCEPTION WHEN duplicate_object THEN RAISE NOTICE 'it exists'; END;
	IF NOT EXISTS (SELECT FROM information_schema.columns WHERE table_name = 't' AND column_name = 'mood') THEN
		ALTER TABLE t ADD mood mood;
		CREATE TABLE moods (id int PRIMARY KEY, mood mood);
	END IF;
	IF to_regrole('moody') IS NULL THEN CREATE ROLE moody; END IF;
END $$`

// stateScripts are like scripts, and use what outlives a transaction.
var stateScripts = map[string][]round{
	"PREPARE": append(queries("PREPARE a AS SELECT n, s FROM t WHERE k = $1", "EXECUTE a(KA)", "EXECUTE a(KB)", "EXECUTE a(NULL)",
		"EXECUTE a", "EXECUTE a(1, 2)", "EXECUTE b", "PREPARE a AS SELECT 1", "SELECT 1; PREPARE b AS SELECT nothing FROM t",
		`PREPARE "B" (int8, numeric(3, 1), unknown, double precision, int[], boolean) AS SELECT $1, $2, $3, $4, $5, $6, $7::date`,
		`EXECUTE "B"(-5, 1.25, '', 1e3, '{1}'::int[], true, '2020-02-02'::date)`,
		"PREPARE add (bigint, int) AS UPDATE t SET n = n + $2 WHERE k = $1", "PREPARE every AS UPDATE t SET n = n * 2 RETURNING n",
		"BEGIN; EXECUTE add(KA, 1); EXECUTE add(KB, 2); EXECUTE every; EXECUTE every; PREPARE kept AS SELECT k FROM t", "ROLLBACK", "EXECUTE kept",
		"EXECUTE add(KB, 3); SELECT 1/0", "EXECUTE add(KB, 4)", "BEGIN; SELECT 1/0", "EXECUTE kept", "ROLLBACK", "DEALLOCATE kept", "EXECUTE kept"),
		synced(run("PREPARE c AS SELECT n FROM t WHERE k = $1"), run("EXECUTE c(KB)"), run("EXECUTE add(KA, 1)"), describe('S', "c"), bind("", "c", "KA"), execute("", 0)),
		inBinary("EXECUTE c(KA)", 1), synced(parse("d", "SELECT $1::int + 1"), parse("e", "EXECUTE d(1)"), describe('S', "e")), query("EXECUTE d(2)")),
	"held cursors": append(queries("DECLARE c CURSOR WITH HOLD FOR SELECT n, s, generate_series(1, 9), NULL::date FROM t WHERE k = KB", "FETCH 2 c",
		"UPDATE t SET n = 0", "BEGIN; FETCH c; DECLARE d CURSOR WITH HOLD FOR SELECT n FROM t; FETCH ALL d; ROLLBACK", "FETCH c", "FETCH d",
		"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "DECLARE d CURSOR WITH HOLD FOR SELECT nothing FROM t", "DECLARE d CURSOR WITH HOLD FOR SELECT n FROM t FOR UPDATE",
		"DECLARE d CURSOR WITH HOLD FOR WITH gone AS (DELETE FROM plain RETURNING id) SELECT * FROM gone",
		"BEGIN; SAVEPOINT a; DECLARE d CURSOR WITH HOLD FOR SELECT 1; ROLLBACK TO a; DECLARE d BINARY CURSOR WITH HOLD FOR SELECT 2, 'x'; COMMIT", "FETCH d",
		"BEGIN; DECLARE every CURSOR FOR SELECT k FROM t; DELETE FROM t; FETCH 5 every", "SELECT 1/0", "FETCH c", "ROLLBACK", "FETCH every",
		"BEGIN; DECLARE every CURSOR FOR SELECT k FROM t; COMMIT; FETCH every"),
		inBinary("FETCH 2 c", 1), inBinary("FETCH c", 1, 0, 0, 1), synced(describe('P', "c"), execute("c", 1), execute("c", 5), run("MOVE c"), run("CLOSE c")),
		synced(run("DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT n, $2::text FROM t WHERE k = $1", "KB", "x")), synced(describe('P', "c"), run("FETCH 9 c")),
		query("CLOSE ALL"), query("FETCH c"), query("DECLARE c CURSOR WITH HOLD FOR SELECT 1"), query("DISCARD ALL"), query("CLOSE c")),
	"a held cursor over a merge": append(queries("INSERT INTO t SELECT g, g % 7, g FROM generate_series(100, 3000) g",
		"DECLARE c CURSOR WITH HOLD FOR SELECT k, s FROM t ORDER BY n, k DESC", "FETCH c", "FETCH ABSOLUTE 2000 c"), inBinary("FETCH c", 1)),
	"scrolling":    movements("SCROLL", 7),
	"no scrolling": movements("NO SCROLL", 400),
	"scrolling far": append(queries("DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT g, repeat('x', g % 97 + g / 2999 * 50000) FROM generate_series(1, 3000) g",
		"FETCH 1500 c", "FETCH LAST c", "FETCH BACKWARD 900 c", "FETCH FIRST c"), inBinary("FETCH ALL c", 1)),
	"advisory locks": append(queries("SELECT pg_advisory_unlock(1)", "SELECT pg_advisory_lock(1)", "SELECT pg_try_advisory_lock(1) AS again, pg_try_advisory_lock_shared(hashtext('x'), 2)",
		"BEGIN; UPDATE t SET n = 0; SELECT pg_advisory_lock(3); SELECT 1/0", "SELECT pg_advisory_unlock(3)", "ROLLBACK", "SELECT pg_advisory_lock(1/0)", "SELECT pg_advisory_lock('x')",
		"UPDATE t SET n = 1 WHERE k = KB", "CREATE TABLE locked (a int); DROP TABLE locked", "SELECT * FROM pg_advisory_unlock(3)", "SELECT pg_advisory_unlock(1)",
		"PREPARE unlock AS SELECT pg_advisory_unlock($1)", "EXECUTE unlock(1)", "SELECT pg_advisory_unlock(1)", "SELECT pg_advisory_unlock_all()", "SELECT pg_advisory_xact_lock(1)"),
		synced(run("SELECT pg_advisory_lock($1)", "5"), run("EXECUTE unlock(5)"), run("SELECT pg_try_advisory_lock($1)", "5")), query("DISCARD ALL"), inBinary("SELECT pg_advisory_unlock(5)", 1)),
	"set_config with parameters": {
		synced(run("SELECT set_config($1, $2, $3) AS now", "Work_Mem", "8192", "f")), query("SHOW work_mem"),
		synced(run("SELECT set_config($1, $2::text, true)", "app.x", "7"), run("SELECT current_setting('app.x') FROM t")), query("SHOW app.x"),
		synced(run("SELECT set_config('work_mem', $1, false)", "much")), synced(run("SELECT set_config($1, '1', false)", "nothing")),
		query("SELECT set_config('app.x', '8', false) AS x; SELECT * FROM set_config('app.x', '9', false) y; SHOW app.x"),
		query("PREPARE put AS SELECT set_config($1, $2, $3)"), query("EXECUTE put('work_mem', NULL, false)"), query("SHOW work_mem"),
		synced(run("EXECUTE put('application_name', 'x', false)")),
	},
	"arguments that the router computes": append(hashings(),
		query("SELECT set_config('a.b', -7::text, false)"), query("SELECT set_config('a.b', (-7)::text, false) b, set_config('a.c', 'n' || 007 || true, 'yes')"),
		query("SELECT set_config('a.b', 1.50::text, false), set_config('a.c', 0x10::text, false), set_config('a.d', NULL::int::text, false)"),
		query("SELECT set_config('a.b', 70000::int2::text, false)"), query("SELECT set_config('a.b', 7, false)"), query("SELECT set_config('a.b', 1 || 2, false)"),
		query("SELECT set_config('a.b', 'x', false), set_config('work_mem', 'much', false)"), query("SHOW a.b"),
		synced(run("SELECT set_config('a.b', $1::int8::text, true), set_config('a.c', $2::uuid::text, true)", "+012", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
			run("SELECT current_setting('a.b'), current_setting('a.c') FROM t WHERE k = KB")),
		synced(run("SELECT set_config('a.b', $1::int::text, true), set_config('a.c', $2::uuid::text, true)", " 1", "{A0EEBC999C0B4EF8BB6D6BB9BD380A11}")),
		synced(run("SELECT set_config('a.b', $1::int::text, true)", "one")),
		query("SELECT pg_advisory_xact_lock(-1), pg_try_advisory_xact_lock_shared(-2147483648, -1) AS got, pg_try_advisory_xact_lock('5')"),
		query("SELECT * FROM pg_try_advisory_xact_lock(1) AS l (got)"), query("SELECT pg_advisory_xact_lock(NULL), pg_try_advisory_xact_lock(1, NULL)"),
		query("SELECT pg_advisory_xact_lock(1, 2147483648)"), query("SELECT pg_advisory_xact_lock('x'::text)"), query("SELECT pg_advisory_xact_lock(1 + 1)"),
		inBinary("SELECT pg_advisory_xact_lock(1), pg_try_advisory_xact_lock(hashtext('a'))", 1), synced(run("SELECT pg_try_advisory_xact_lock($1, $2)", "1", "2"))),
	"a call in FROM": queries("SELECT * FROM pg_try_advisory_xact_lock(1) x (y, z)", "SELECT z.* FROM pg_try_advisory_xact_lock(1) x",
		"SELECT * FROM pg_try_advisory_xact_lock(1) x (y int)", "SELECT * FROM ROWS FROM (pg_try_advisory_xact_lock(1) AS (y int))",
		"SELECT (x).* FROM pg_try_advisory_xact_lock(1) x", "SELECT a.x.* FROM pg_try_advisory_xact_lock(1) x",
		"SELECT x.* FROM pg_try_advisory_xact_lock(1) x (y)", "SELECT set_config.* FROM set_config('app.x', '1', false)",
		"SELECT set_config.* FROM set_config('app.x', '2', false) x", "SELECT * FROM set_config('app.x', '3', false) x (y, z)", "SHOW app.x"),
	"one text in both protocols": {
		query("SELECT set_config('a.both', NULL, true)"), synced(run("SELECT set_config('a.both', NULL, true)")),
		query("SELECT set_config('a.both', 'x', true) AS b"), synced(run("SELECT set_config('a.both', 'x', true) AS b")),
		query("SELECT pg_try_advisory_xact_lock(7, hashtext(E'both'))"), synced(run("SELECT pg_try_advisory_xact_lock(7, hashtext(E'both'))")),
	},
	"SET in dynamic SQL": queries("DO $$ BEGIN EXECUTE format('SET app.x = %L', 'z'); EXECUTE 'set session time zone ' || quote_literal('Asia/Tokyo'); END $$",
		"SELECT current_setting('app.x'), current_setting('timezone') FROM t",
		"BEGIN; DO $$ BEGIN EXECUTE format($q$SET LOCAL work_mem TO %s$q$, 99); END $$; SELECT current_setting('work_mem') FROM t WHERE k = KB; COMMIT", "SHOW work_mem"),
	"conditional DDL": queries(conditionalDDL, conditionalDDL, "BEGIN; INSERT INTO moods VALUES (1, 'calm'); UPDATE t SET mood = 'calm'; COMMIT", "SELECT mood::text FROM t",
		"DO $$ BEGIN ALTER TABLE t DROP mood; RAISE NOTICE 'dropped'; PERFORM 1/0; END $$", "SELECT id FROM moods",
		"DO $$ BEGIN ALTER TABLE t DROP mood; DROP TABLE moods; EXECUTE 'DROP TYPE mood'; DROP ROLE moody; END $$"),
	"a named portal on several shards": {
		query("BEGIN"), synced(parse("all", "SELECT k FROM t"), bind("p", "all"), execute("p", 0), closeName('P', "p"), bind("p", "all"), execute("p", 0)),
	},
}

// hashings shows the router's hashes of a text of each length.
func hashings() (script []round) {
	for size := range 30 {
		script = append(script, query(fmt.Sprintf(`SELECT set_config('a.b', hashtext('%s')::text, true), set_config('a.c', hashtextextended('%[1]s', 0)::text, true),
			set_config('a.d', hashtextextended('%[1]s' || 'é', -81985529216486895)::text, true)`, "the quick brown fox jumps over it"[:size])))
	}
	return script
}

// movements makes a held cursor go to and fro, and declares it again after every few.
func movements(scroll string, rows int) (script []round) {
	random := rand.New(rand.NewPCG(1, uint64(rows)))
	for i := range 400 {
		if i%4 == 0 {
			script = append(script, query(fmt.Sprintf("CLOSE ALL; DECLARE c %s CURSOR WITH HOLD FOR SELECT generate_series(1, %d)", scroll, i/4%8*rows/7)))
		}
		count := fmt.Sprint(random.IntN(12) - 4)
		ways := []string{"FORWARD " + count, "BACKWARD " + count, "ABSOLUTE " + count, "RELATIVE " + count, "0", "ALL", "BACKWARD ALL", "NEXT"}
		script = append(script, query([]string{"FETCH ", "MOVE "}[random.IntN(2)]+ways[random.IntN(len(ways))]+" IN c"))
	}
	return script
}

const lockOne = "SELECT pg_advisory_lock(1)"

func TestSessionState(t *testing.T) {
	f := newFixture(t, dev.Options{})
	const lock, tryLock, unlock = lockOne, "SELECT pg_try_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"

	t.Run("is each client's own", func(t *testing.T) {
		owner, other := f.session(t, 0), f.session(t, 0)
		owner.must("PREPARE p AS SELECT 1; DECLARE c CURSOR WITH HOLD FOR SELECT 1;" + lock)
		other.expect("EXECUTE p", "error 26000", "ready I")
		other.expect("FETCH c", "error 34000", "ready I")
		assert.Equal(t, "f", other.must(unlock))
		other.must("SELECT pg_advisory_unlock_all()")
		assert.Equal(t, "f", other.must(tryLock))
		assert.Equal(t, "f", other.must("SELECT pg_try_advisory_xact_lock(1)"))
		require.NoError(t, owner.conn.Conn().Close())
		other.must(lock)
	})

	t.Run("a custom setting exists only for a client that has set it", func(t *testing.T) {
		other := f.session(t, 0)
		for i, set := range []string{
			"SET %s = 'x'", "BEGIN; SET LOCAL %s = 'x'; SELECT 1 FROM t; COMMIT", "BEGIN; SELECT 1 FROM t; SET %s = 'x'; SELECT 1 FROM t; ROLLBACK",
			"SELECT set_config('%s', s, true) FROM t WHERE k = KB", "DO $$ BEGIN SET %s = 'x'; END $$; RESET ALL",
		} {
			setter, name := f.session(t, 0), fmt.Sprint("app.jwt.n", i)
			exists := "SELECT current_setting('" + name + "', true) IS NOT NULL FROM t"
			for range 3 {
				setter.must(fmt.Sprintf(set, name))
				other.expect(exists, `["f"]`, `["f"]`, "SELECT 2", "ready I")
				setter.expect(exists, `["t"]`, `["t"]`, "SELECT 2", "ready I")
			}
		}
	})

	t.Run("two migrations take turns", func(t *testing.T) {
		first, second := f.session(t, 0), f.session(t, 1, "zoneproof.idle_lock_timeout=1ms")
		first.must("SET zoneproof.idle_lock_timeout = 1; SET idle_in_transaction_session_timeout = 400;" + lock)
		second.must("SELECT pg_advisory_lock(2)")
		second.expect("SET LOCAL lock_timeout = 20;"+lock, "SET", "error 55P03", "ready I")
		second.send(query(lock))
		f.awaitBlocked(second, first)
		second.cancel()
		second.await("error 57014", "ready I")
		second.send(query(lock))
		first.must("SET zoneproof.idle_lock_timeout = 0; SET idle_in_transaction_session_timeout = 0")
		for _, sql := range []string{"CREATE TABLE migrated (a int)", "BEGIN; INSERT INTO migrated VALUES (1); ALTER TABLE migrated ADD b int; COMMIT"} {
			first.must(sql)
		}
		assert.Equal(t, "0", first.must("SELECT count(*) FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE locktype = 'advisory' AND granted "+
			"AND objid = 1 AND backend_xmin IS NOT NULL"), "a lock holds back no vacuum")
		assert.Equal(t, "t", first.must(unlock))
		second.await(`[""]`, "SELECT 1", "ready I")
		second.expect("SELECT pg_advisory_xact_lock(1)", "error 0A000", "ready I")
		second.expect("SELECT pg_advisory_unlock(1), pg_advisory_unlock(2)", `["t" "t"]`, "SELECT 1", "ready I")
		second.expect("SELECT pg_advisory_xact_lock(1);"+lock, `[""]`, "SELECT 1", "error 0A000", "ready I")
	})

	t.Run("a migration builds an index concurrently while the next one waits", func(t *testing.T) {
		first, second := f.session(t, 0), f.session(t, 1)
		first.must(lock)
		second.send(query(lock))
		f.awaitBlocked(second, first)
		first.expect("CREATE INDEX CONCURRENTLY ON t (n)", "CREATE INDEX", "ready I")
		assert.Equal(t, "t", first.must(unlock))
		second.await(`[""]`, "SELECT 1", "ready I")
	})

	t.Run("a dynamic SET that the router can't follow is refused", func(t *testing.T) {
		for _, text := range []string{"format('SET %I = 1', 'work_mem')", "'RESET ' || 'work_mem'"} {
			f.session(t, 0).expect("DO $$ BEGIN EXECUTE "+text+"; END $$", "error 0A000", "ready I")
		}
	})

	t.Run("a block's DDL reaches all shards or none", func(t *testing.T) {
		c := f.session(t, 0)
		for _, body := range []string{
			"ALTER TABLE t ADD CHECK (n < 15); EXCEPTION WHEN check_violation THEN NULL", // only shard 1 has such a row
			"IF zoneproof.this_shard() = 1 THEN CREATE ROLE stray; END IF",
			"IF EXISTS (SELECT FROM t WHERE k = KB) THEN CREATE TABLE stray (); END IF",
			"CREATE TABLE stray (a int); INSERT INTO stray SELECT n FROM t",
			"INSERT INTO plain SELECT WHERE false; ALTER TABLE t ADD CHECK (n < 15); EXCEPTION WHEN check_violation THEN NULL",
			"CREATE UNLOGGED TABLE stray ()",
			"CREATE FUNCTION stray() RETURNS bigint RETURN (SELECT count(*) FROM t); PERFORM stray()",
		} {
			assert.Contains(t, c.do(query("DO $$ BEGIN "+body+"; END $$")), "error 0A000", body)
		}
		c.must("DO $$ BEGIN CREATE TABLE stray (k bigint); END $$; SELECT zoneproof.shard_table('stray', 'k'); INSERT INTO stray VALUES (KB)")
	})

	t.Run("a cursor refuses rows that it would spell wrongly", func(t *testing.T) {
		c := f.session(t, 0)
		c.must("DECLARE c CURSOR WITH HOLD FOR SELECT now(); SET timezone = 'Asia/Tokyo'")
		c.expect("FETCH c", "error 0A000", "ready I")
	})
}

func TestAFailoverLosesNoSessionStateSilently(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{})
	reader, holder, heir := f.session(t, 0), f.session(t, 1), f.session(t, 2)
	reader.must("SET app.who = 'me'; PREPARE p AS SELECT current_setting('app.who') FROM t WHERE k = $1")
	reader.must("DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 50000) FROM t; MOVE 100 c")
	holder.must(lockOne + "; BEGIN;" + addToB)
	cluster.Kill("primary:0")
	heir.must(lockOne)
	assert.Equal(t, "me", reader.must("EXECUTE p(KA)"))
	assert.True(t, slices.Contains(reader.do(query("FETCH ALL c")), "FETCH 99900"))

	_, err := holder.conn.Exec(t.Context(), "COMMIT").ReadAll()
	require.ErrorContains(t, err, "advisory locks were lost")
	assert.True(t, holder.conn.IsClosed())
	assert.Equal(t, "20", heir.must("SELECT n FROM t WHERE k = KB"))
}

func TestAConcurrentBuildOrDropDoesNothingOnceItsLockIsLost(t *testing.T) {
	f, cluster := ownFixture(t, dev.Options{})
	heir := f.session(t, 2)
	heir.must("CREATE INDEX kept ON t (n)")
	migrations := []string{"DROP INDEX CONCURRENTLY kept", "CREATE INDEX CONCURRENTLY unwanted ON t (n, k)"}
	var holders []*pgconn.PgConn
	for i := range migrations {
		holder := f.session(t, i)
		holder.must(fmt.Sprintf("SELECT pg_advisory_lock(%d)", i))
		holder.must(fmt.Sprintf("CREATE UNIQUE INDEX CONCURRENTLY passing%d ON t (k, n)", i))
		holder.must(fmt.Sprint("DROP INDEX CONCURRENTLY passing", i))
		holder.must("VACUUM t")
		holders = append(holders, holder.conn)
	}
	cluster.Kill("primary:0")
	heir.must("SELECT pg_advisory_lock(0), pg_advisory_lock(1)")
	for i, sql := range migrations {
		require.ErrorContains(t, holders[i].Exec(t.Context(), sql).Close(), "advisory locks were lost")
	}
	assert.Equal(t, "kept", heir.must("SELECT concat(to_regclass('kept'), to_regclass('unwanted'))"))
}
