package door_test

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

// The keys 1 and 5 are on different shards. A vacuum or an analysis of t would make a LOCK NOWAIT fail, as on any PostgreSQL.
const schema = `
	CREATE TABLE t (k bigint, v text) WITH (autovacuum_enabled = off);
	CREATE TABLE serial (k bigserial, v text);
	CREATE TABLE checks (code text);
	CREATE TABLE numbered (k bigint, n bigserial);
	SELECT zoneproof.shard_table('t', 'k');
	SELECT zoneproof.shard_table('serial', 'k');
	SELECT zoneproof.shard_table('numbered', 'k')`

// No process of the cluster meets a fault. Only the door's links do.
func TestSessionsMove(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{Shards: 2}).Steady()
	r := newRig(t, cluster)
	c := r.connect(t, r.url)
	c.ask(schema)
	require.Equal(t, "t", c.value("SELECT zoneproof.shard_of(1::bigint) <> zoneproof.shard_of(5::bigint)"))
	for name, test := range devtest.InOrder(map[string]func(*testing.T, *rig){
		"a lost answer": testLostAnswers, "a late request": testLateRequests, "what a session holds": testWhatASessionHolds,
		"what cannot move": testWhatCannotMove, "stored settings": testStoredSettings, "bulk": testBulk, "cancels": testCancels, "tickets": testTickets,
		"a cancel ends TLS": testCancelEndsTLS, "needless evictions": testNeedlessEvictions,
		"a lost commit": testLostCommits, "its own locks": testOwnLocks, "a newer protocol": testNewerProtocol, "writes of a check": testWritesOfACheck,
		"the first process ID": testFirstProcessID, "a lost commit across shards": testLostCommitAcrossShards, "a held cursor": testHeldCursor,
	}) {
		t.Run(name, func(t *testing.T) {
			r.t = t
			r.trap.Store(nil)
			test(t, r)
		})
	}
}

// In each case the router runs a round to its end, and the door never gets the answer.
func testLostAnswers(t *testing.T, r *rig) {
	const one, other = "INSERT INTO t VALUES (1, 'a')", "INSERT INTO t VALUES (5, 'b')"
	for _, c := range []struct {
		name, before string
		round        round
		answer       string
		// rows is how many are stored in the end, and then is asked before that.
		rows       int
		then, says string
	}{
		{name: "a read", before: one, round: simple("SELECT v FROM t"), answer: "<T> a SELECT 1 [I]", rows: 1},
		{name: "a write", round: simple(one + " RETURNING v"), answer: "<T> a INSERT 0 1 [I]", rows: 1},
		{name: "a write that is prepared", round: extended("add: " + one), answer: "<1> <2> <n> INSERT 0 1 [I]", then: "EXECUTE add", says: "INSERT 0 1 [I]", rows: 2},
		{name: "a write by EXECUTE", before: "PREPARE add AS " + one, round: simple("EXECUTE add"), answer: "INSERT 0 1 [I]", rows: 1},
		{name: "a write in a SELECT", round: simple("WITH w AS (" + one + " RETURNING v) SELECT * FROM w"), answer: "<T> a SELECT 1 [I]", rows: 1},
		{name: "a write that fails", round: simple("INSERT INTO t VALUES (1, 1 / 0)"), answer: "22012 [I]"},
		{name: "a write whose key is drawn", round: extended("add: INSERT INTO serial (v) VALUES ('s') RETURNING v"), answer: "<1> <2> <T> s INSERT 0 1 [I]", then: "DEALLOCATE add", says: "DEALLOCATE [I]", rows: 1},
		{name: "a write that finds one shard", before: one, round: extended("up: UPDATE t SET v = v || '!' RETURNING v"), answer: "<1> <2> <T> a! UPDATE 1 [I]", then: "EXECUTE up", says: "<T> a!! UPDATE 1 [I]", rows: 1},
		{name: "a whole block", round: simple("BEGIN; " + one + "; " + one + "; COMMIT"), answer: "BEGIN INSERT 0 1 INSERT 0 1 COMMIT [I]", rows: 2},
		{name: "a whole block with settings", round: simple("BEGIN; SET LOCAL work_mem = '8MB'; SET app.x = 'y'; " + one + "; COMMIT"), answer: "BEGIN SET SET INSERT 0 1 COMMIT [I]", then: "SHOW app.x", says: "<T> y SHOW [I]", rows: 1},
		{name: "a block's first statement", before: "BEGIN ISOLATION LEVEL SERIALIZABLE", round: simple(one), answer: "INSERT 0 1 [T]", then: "SHOW transaction_isolation; COMMIT", says: "<T> serializable SHOW COMMIT [I]", rows: 1},
		{name: "a later statement", before: "BEGIN; " + one, round: simple(other), answer: "40001 [E]", then: "COMMIT", says: "ROLLBACK [I]"},
		{name: "a statement after SET LOCAL", before: "BEGIN; SET LOCAL app.tenant = 7", round: simple(one), answer: "40001 [E]", then: "ROLLBACK", says: "ROLLBACK [I]"},
		{name: "a savepoint", before: "BEGIN; " + one + "; SAVEPOINT s", round: simple(one), answer: "40001 [E]", then: "ROLLBACK TO s", says: "40001 [E]"},
		{name: "a rollback of provisional results", before: "BEGIN; " + one, round: simple("ROLLBACK"), answer: "40001 [I]"},
		{name: "a commit", before: "BEGIN; " + one, round: simple("COMMIT"), answer: "COMMIT [I]", rows: 1},
		{name: "a commit with the last write", before: "BEGIN; " + one, round: extended(one+" RETURNING k", "COMMIT"), answer: "<1> <2> <T> 1 INSERT 0 1 <1> <2> <n> COMMIT [I]", rows: 2},
		{name: "a commit after reads elsewhere", before: "BEGIN; SELECT FROM t WHERE k = 1", round: simple(other + "; COMMIT"), answer: "INSERT 0 1 COMMIT [I]", rows: 1},
		{name: "a commit of a setting and a savepoint", before: "BEGIN; " + one + "; SAVEPOINT s; SET app.x = 'y'", round: simple("RELEASE s; COMMIT"), answer: "RELEASE COMMIT [I]", then: "SHOW app.x", says: "<T> y SHOW [I]", rows: 1},
		{name: "a commit and a chain", before: "BEGIN ISOLATION LEVEL REPEATABLE READ; " + one, round: simple("COMMIT AND CHAIN"), answer: "COMMIT [T]", then: "SHOW transaction_isolation", says: "<T> repeatable read SHOW [T]", rows: 1},
		{name: "a chain after a savepoint", before: "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; " + one, round: simple("COMMIT AND CHAIN"), answer: "COMMIT [T]", then: "SHOW transaction_isolation", says: "<T> repeatable read SHOW [T]", rows: 1},
		{name: "a write in the chain", before: "BEGIN; SAVEPOINT s; " + one, round: extended("COMMIT AND CHAIN", one), answer: "<1> <2> <n> COMMIT <1> <2> <n> INSERT 0 1 [T]", rows: 1},
		{name: "a commit under a local setting", before: "BEGIN; SET LOCAL zoneproof.idle_lock_timeout = '9s'; " + one, round: simple("SHOW zoneproof.idle_lock_timeout; " + one + "; COMMIT"), answer: "<T> 9s SHOW INSERT 0 1 COMMIT [I]", rows: 2},
		{name: "a read after such a commit", before: "BEGIN; SET LOCAL app.x = 'y'; " + one, round: simple("COMMIT; SELECT v || current_setting('app.x') FROM t"), answer: "COMMIT <T> a SELECT 1 [I]", rows: 1},
		{name: "a read before a write", round: simple("SELECT 1; " + one), answer: "<T> 1 SELECT 1 INSERT 0 1 [I]", rows: 1},
		{name: "a read before a write elsewhere", round: simple("SELECT 1; " + other), answer: "<T> 1 SELECT 1 INSERT 0 1 [I]", rows: 1},
		{name: "a cursor's last rows and a commit", before: "BEGIN; " + one + "; DECLARE c CURSOR FOR SELECT v FROM t WHERE k = 1", round: simple("FETCH ALL c; COMMIT"), answer: "<T> a FETCH 1 COMMIT [I]", rows: 1},
		{name: "a write with a large value", round: round{&pgproto3.Parse{Query: "INSERT INTO t VALUES (1, $1)"}, &pgproto3.Bind{Parameters: [][]byte{bytes.Repeat([]byte("z"), 2<<20)}}, &pgproto3.Execute{}, &pgproto3.Sync{}}, answer: "<1> <2> INSERT 0 1 [I]", rows: 1},
		{name: "a write whose Bind was flushed", round: slices.Insert(extended(one), 2, pgproto3.FrontendMessage(&pgproto3.Flush{})), answer: "<1> <2> <n> INSERT 0 1 [I]", rows: 1},
		{name: "a statement of a chain", before: "BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT AND CHAIN; " + one, round: simple(one), answer: "40001 [E]", then: "ROLLBACK AND CHAIN; SHOW transaction_isolation", says: "ROLLBACK <T> serializable SHOW [T]"},
		{name: "a chain from a savepoint", before: "BEGIN READ ONLY; SAVEPOINT s", round: simple("SELECT"), answer: "40001 [E]", then: "ROLLBACK AND CHAIN; " + one, says: "ROLLBACK 25006 [E]"},
		{name: "an empty commit and 256 writes", round: simple("BEGIN; COMMIT;" + strings.Repeat(one+";", 256)), answer: "BEGIN 08007 [I]", rows: 256},
		{name: "a commit and a read", before: "BEGIN; " + one, round: simple("COMMIT; SELECT v FROM t"), answer: "COMMIT <T> a SELECT 1 [I]", rows: 1},
		{name: "a rollback and a write", before: "BEGIN; " + one, round: simple("ROLLBACK; " + other), answer: "ROLLBACK INSERT 0 1 [I]", rows: 1},
		{name: "two commits", round: simple("BEGIN; " + one + "; COMMIT; " + one), answer: "08007 [I]", rows: 2},
		{name: "a commit across shards", before: "BEGIN; " + one + "; " + other, round: simple("COMMIT"), answer: "08007 [I]", rows: 2},
		{name: "maintenance", round: simple("VACUUM t"), answer: "08007 [I]"},
		{name: "an operator's command in a block", before: "BEGIN", round: simple("SELECT zoneproof.backup()"), answer: "08007 [E]", then: one, says: "25P02 [E]"},
	} {
		t.Run(c.name, func(t *testing.T) {
			session := r.connect(t, r.url)
			session.ask("DELETE FROM t; DELETE FROM serial")
			session.ask(c.before)
			r.loseWhen(answered)
			session.send(c.round)
			assert.Equal(t, c.answer, session.answer())
			require.Nil(t, r.trap.Swap(nil), "no answer was lost")
			if c.then != "" {
				assert.Equal(t, c.says, session.ask(c.then))
			}
			session.ask("ROLLBACK")
			assert.Equal(t, fmt.Sprint(c.rows), session.value("SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM serial)"))
		})
	}

	t.Run("a commit across shards that the door never heard of", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("DELETE FROM t")
		session.ask("BEGIN; " + one + "; " + other)
		r.loseWhen(func(out *protocol.Output) bool { return out.Cost == protocol.Doubt })
		assert.Equal(t, "40001 [I]", session.ask("COMMIT"))
		assert.Equal(t, "0", session.value("SELECT count(*) FROM t"))
	})

	t.Run("an operator's command that was sent ahead", func(t *testing.T) {
		session := r.connect(t, r.url)
		r.loseWhen(func(out *protocol.Output) bool { return out.Cost == protocol.Doubt })
		session.send(slices.Concat(simple("SELECT 1"), simple("SELECT zoneproof.backup()")))
		assert.Equal(t, "<T> 1 SELECT 1 [I]", session.answer())
		assert.Equal(t, "08007 [I]", session.answer())
		require.Nil(t, r.trap.Swap(nil), "it ran without a word to the door")
	})

	t.Run("a commit that is flushed", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("DELETE FROM t")
		session.ask("BEGIN; SET app.x = 'y'; " + one)
		r.loseWhen(func(out *protocol.Output) bool { return len(out.Bytes) > 0 })
		session.send(slices.Insert(extended("COMMIT"), 4, pgproto3.FrontendMessage(&pgproto3.Flush{})))
		assert.Equal(t, "<1> <2> <n> COMMIT [I]", session.answer())
		assert.Equal(t, "1|y", session.value("SELECT count(*), current_setting('app.x') FROM t"))
	})

	t.Run("a write that DDL has made run again", func(t *testing.T) {
		session, owner, watcher := r.connect(t, r.url), r.connect(t, r.URLs()[0]), r.connect(t, r.URLs()[0])
		session.ask("DELETE FROM t")
		owner.ask("SET zoneproof.idle_lock_timeout = 0; BEGIN; ALTER TABLE t ALTER v SET DEFAULT NULL")
		r.loseWhen(answered)
		session.send(simple(one))
		awaitLockWait(t, watcher, "INSERT%")
		require.Equal(t, "COMMIT [I]", owner.ask("COMMIT"))
		assert.Equal(t, "INSERT 0 1 [I]", session.answer())
		require.Nil(t, r.trap.Swap(nil), "no answer was lost")
		assert.Equal(t, "1", session.value("SELECT count(*) FROM t"))
	})

	t.Run("a setting that its client has been told", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("BEGIN; SET LOCAL timezone = 'Asia/Tokyo'; " + one)
		r.loseWhen(answered)
		require.Equal(t, "COMMIT [I]", session.ask("COMMIT"))
		assert.Equal(t, session.value("SELECT current_setting('timezone')"), session.told["TimeZone"])
	})

	t.Run("a token that its client has yet to be told", func(t *testing.T) {
		session := r.connect(t, r.url)
		r.loseWhen(answered)
		session.send(slices.Insert(extended("BEGIN", one, "COMMIT"), 12, pgproto3.FrontendMessage(&pgproto3.Flush{})))
		require.Contains(t, session.answer(), "COMMIT [I]")
		assert.Contains(t, session.told, "zoneproof.token")
	})

	t.Run("modes outside a block", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.send(append(extended("SET TRANSACTION READ ONLY")[:4], &pgproto3.Flush{}))
		require.Equal(t, "<1>", session.next())
		r.move()
		session.send(extended(one))
		assert.Equal(t, "<2> <n> <N> SET 40001 [I]", session.answer())
	})

	t.Run("a pipeline of transactions", func(t *testing.T) {
		session, answers := r.connect(t, r.url), 0
		session.ask("DELETE FROM t")
		r.loseWhen(func(out *protocol.Output) bool {
			if answered(out) {
				answers++
			}
			return answers == 2
		})
		session.send(slices.Repeat(simple("INSERT INTO t SELECT 1, count(*) FROM t WHERE k = 1 RETURNING v"), 4))
		for i := range 4 {
			assert.Equal(t, fmt.Sprintf("<T> %d INSERT 0 1 [I]", i), session.answer())
		}
		assert.Equal(t, "4", session.value("SELECT count(*) FROM t"))
	})
}

// The first router is alive, and gets a commit only after another has said that it was not applied.
func testLateRequests(t *testing.T, r *rig) {
	session := r.connect(t, r.url)
	session.ask("DELETE FROM t")
	session.ask("BEGIN; SELECT FROM t WHERE k = 1")
	deliver := r.withhold("COMMIT", func() { session.send(simple("INSERT INTO t VALUES (1); COMMIT")) })
	require.Equal(t, "40001 [E]", session.answer())
	deliver()
	session.ask("ROLLBACK")
	require.Equal(t, "0", session.value("SELECT count(*) FROM t"))
}

func testWhatASessionHolds(t *testing.T, r *rig) {
	session := r.connect(t, r.url+"&options=-c%20work_mem%3D9MB&application_name=shop")
	session.ask("CREATE TABLE changing (a int); SET work_mem = '11MB'; SET timezone = 'Asia/Tokyo'; SET app.gone = 1; RESET app.gone; SET zoneproof.idle_lock_timeout = '7s'")
	session.ask("PREPARE dropped AS SELECT 1; PREPARE sum (int) AS SELECT $1 + 1; PREPARE shape AS SELECT * FROM changing")
	session.ask("DEALLOCATE dropped")
	session.send(round{&pgproto3.Parse{Query: "SELECT 'unnamed'"}, &pgproto3.Flush{}})
	require.Equal(t, "<1>", session.next())
	r.move()
	session.send(round{&pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}})
	assert.Equal(t, "<2> unnamed SELECT 1 [I]", session.answer())
	session.ask("ALTER TABLE changing ADD b int")
	r.move()
	assert.Equal(t, "11MB|Asia/Tokyo|shop|f|t", session.value(`SELECT current_setting('work_mem'), current_setting('timezone'), current_setting('application_name'),
		current_setting('app.gone', true) IS NULL, current_setting('app.never', true) IS NULL`))
	assert.Equal(t, "<T> 7s SHOW RESET <T> 9MB SHOW [I]", session.ask("SHOW zoneproof.idle_lock_timeout; RESET work_mem; SHOW work_mem"))
	assert.Equal(t, "3", session.value("EXECUTE sum (2)"))
	assert.Equal(t, "26000 [I]", session.ask("EXECUTE dropped"))
	assert.Equal(t, "0A000 [I]", session.ask("EXECUTE shape"), "a cached plan must not change its result type")

	var drawn []int
	for i := range 6 { // one shard runs ahead, and the other must catch up
		answer := session.ask(fmt.Sprintf("INSERT INTO numbered (k) VALUES (%d) RETURNING n", []int{1, 5}[i/5]))
		n, err := strconv.Atoi(strings.Fields(answer)[1])
		require.NoError(t, err, answer)
		if drawn = append(drawn, n); i == 4 {
			r.move()
		}
	}
	assert.IsIncreasing(t, drawn)
}

func testStoredSettings(t *testing.T, r *rig) {
	earlier := r.connect(t, r.url)
	earlier.ask("ALTER ROLE CURRENT_USER SET work_mem = '6MB'")
	defer earlier.ask("ALTER ROLE CURRENT_USER RESET ALL")
	later := r.connect(t, r.url)
	later.ask("SET work_mem = '7MB'")
	earlier.ask("ALTER ROLE CURRENT_USER SET work_mem = '8MB'")
	usual := earlier.value("SELECT current_setting('work_mem')")
	for range 2 {
		r.move()
		assert.Equal(t, "7MB", later.value("SELECT current_setting('work_mem')"))
		assert.Equal(t, "<T> "+usual+" SHOW RESET <T> "+usual+" SHOW [I]", earlier.ask("SHOW work_mem; RESET work_mem; SHOW work_mem"))
	}
	assert.Equal(t, "RESET <T> 6MB SHOW [I]", later.ask("RESET work_mem; SHOW work_mem"), "each keeps those of its login")
}

func testWhatCannotMove(t *testing.T, r *rig) {
	for hold, free := range devtest.InOrder(map[string]string{
		"SELECT pg_advisory_lock(1)": "SELECT pg_advisory_unlock(1)", "DECLARE c CURSOR WITH HOLD FOR SELECT 1": "CLOSE c",
	}) {
		holder, freed := r.connect(t, r.url), r.connect(t, r.url)
		freed.ask(hold)
		freed.ask(free)
		holder.ask(hold)
		r.move()
		assert.Equal(t, "57P03 [closed]", holder.answer(), hold)
		assert.Equal(t, "1", freed.value("SELECT 1"))
	}
}

func testLostCommitAcrossShards(t *testing.T, r *rig) {
	session := r.connect(t, r.url)
	session.ask("BEGIN; INSERT INTO t VALUES (1), (5)")
	r.loseWhen(answered)
	expectOtherAnswer(t, session.ask("COMMIT"), "COMMIT [I]", "08007")
}

func testHeldCursor(t *testing.T, r *rig) {
	session := r.connect(t, r.url)
	session.ask("DECLARE c CURSOR WITH HOLD FOR SELECT 1")
	r.loseWhen(answered)
	expectOtherAnswer(t, session.ask("CLOSE c"), "CLOSE CURSOR [I]", "[closed]")
}

func expectOtherAnswer(t *testing.T, got, right, symptom string) {
	var err error
	if got != right {
		err = fmt.Errorf("%s in place of %s", got, right)
	}
	knownbug.Expect(t, "what-a-door-cannot-carry", err, symptom)
}

func testBulk(t *testing.T, r *rig) {
	session, other := r.connect(t, r.url), r.connect(t, r.url)
	session.ask("DELETE FROM t")

	// A client that reads nothing holds up no other, and gets a clean error in the middle of its rows.
	session.send(simple("SELECT repeat('x', 1000) FROM generate_series(1, 200000)"))
	require.Equal(t, "<T>", session.next())
	require.Equal(t, "1", other.value("SELECT 1"))
	r.move()
	rest := session.answer()
	assert.True(t, strings.HasSuffix(rest, "x 40001 [I]"))
	assert.Less(t, len(rest), 50<<20, "the door has taken all that it was given")

	rows := &pgproto3.CopyData{Data: bytes.Repeat([]byte("1\t"+strings.Repeat("x", 1021)+"\n"), 512)}
	load := append(slices.Repeat(round{rows}, 12), &pgproto3.CopyDone{})
	session.send(simple("COPY t FROM STDIN"))
	require.Equal(t, "<G>", session.next())
	session.send(round{rows})
	r.move()
	session.send(load)
	assert.Equal(t, "40001 [I]", session.answer())

	session.send(simple("COPY t FROM STDIN"))
	require.Equal(t, "<G>", session.next())
	r.loseWhen(answered)
	session.send(load)
	assert.Equal(t, "COPY 6144 [I]", session.answer())

	// Only the end of a large result is kept with a tag, and must not pass for the whole.
	r.loseWhen(answered)
	assert.True(t, strings.HasSuffix(session.ask("UPDATE t SET v = v || 'y' WHERE k = 1 RETURNING v"), "xy 08007 [I]"))
	assert.Equal(t, "6144|1022", session.value("SELECT count(*), max(length(v)) FROM t"))

	large := strings.Repeat("z", 6<<20)
	session.send(round{&pgproto3.Parse{Query: "SELECT $1::text"}, &pgproto3.Bind{Parameters: [][]byte{[]byte(large)}}, &pgproto3.Execute{}, &pgproto3.Sync{}})
	assert.Len(t, session.answer(), len("<1> <2> "+large+" SELECT 1 [I]"))
	r.move()
	assert.Equal(t, "1", session.value("SELECT 1"), "once it is answered, the session can move again")
}

func testCancels(t *testing.T, r *rig) {
	session, watcher := r.connect(t, r.url), r.connect(t, r.URL(0))
	r.move()
	session.send(simple("SELECT pg_sleep(600)"))
	require.Eventually(t, func() bool {
		return watcher.value("SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'") == "1"
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, session.CancelRequest(t.Context()))
	assert.Contains(t, session.answer(), "57014 [I]")

	// The end of a COPY that has failed gets no answer. A door that went on waiting would keep a cancel for the next statement.
	require.Equal(t, "42P01 [I]", session.ask("COPY missing FROM STDIN"))
	r.loseWhen(func(out *protocol.Output) bool { return len(out.Bytes) == 0 && !out.Awaited })
	session.send(round{&pgproto3.CopyDone{}})
	require.Eventually(t, func() bool { return r.trap.Load() == nil }, time.Minute, time.Millisecond)
	assert.Equal(t, "1", session.value("SELECT 1"))
}

func testTickets(t *testing.T, r *rig) {
	admin := r.connect(t, r.URL(0))
	admin.ask("CREATE ROLE guest LOGIN PASSWORD 'first'")
	awaitRouters := func(password string) {
		for _, router := range r.URLs() {
			require.Eventually(t, func() bool { return canLogIn(t, as(t, router, password)) }, time.Minute, 10*time.Millisecond)
		}
	}
	awaitRouters("first")
	r.connect(t, r.URL(0)).ask("SET zoneproof.idle_lock_timeout = 0; SELECT pg_advisory_lock(7)")
	idle, active := r.connect(t, as(t, r.url, "first")), r.connect(t, as(t, r.url, "first"))
	writer := r.connect(t, as(t, r.url, "first"))
	r.move()
	require.Equal(t, "guest", idle.value("SELECT current_user"))
	require.Equal(t, "guest", active.value("SELECT current_user"))
	writer.send(simple("SELECT pg_advisory_xact_lock(7)"))
	awaitLockWait(t, admin, "SELECT pg_advisory_xact_lock%")
	admin.ask("ALTER ROLE guest PASSWORD 'second'")
	awaitRouters("second")
	assert.Equal(t, "1", active.value("SELECT 1"), "it goes on where it is, as one of PostgreSQL's would")
	r.move()
	assert.Equal(t, "57P03 [closed]", idle.answer())
	assert.Equal(t, "08007 [closed]", writer.answer(), "the refusal says nothing of its statement")
	assert.Equal(t, "57P03 [closed]", active.answer())
}

func as(t *testing.T, address, password string) string {
	parsed, err := url.Parse(address)
	require.NoError(t, err)
	parsed.User = url.UserPassword("guest", password)
	return parsed.String()
}

func canLogIn(t *testing.T, url string) bool {
	conn, err := pgconn.Connect(t.Context(), url)
	return err == nil && conn.Close(t.Context()) == nil
}
