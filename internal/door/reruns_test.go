package door_test

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/lab/dev/devtest"
)

func awaitLockWait(t *testing.T, watcher client, pattern string) {
	require.Eventually(t, func() bool {
		return watcher.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '"+pattern+"'") == "1"
	}, time.Minute, 10*time.Millisecond)
}

// abandonWhen is loseWhen, but the router never learns that the door has left, like one that is frozen.
func (r *rig) abandonWhen(t *testing.T, holds func(*protocol.Output) bool) {
	l := r.link.Load()
	t.Cleanup(func() { _ = l.Conn.Close() })
	r.loseWhen(func(out *protocol.Output) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if holds(out) {
			l.withheld = []byte{}
		}
		return l.withheld != nil
	})
}

func testOwnLocks(t *testing.T, r *rig) {
	const poll = "SELECT v FROM t WHERE k = 1 FOR UPDATE SKIP LOCKED"
	owner := r.connect(t, r.url)
	owner.ask("DELETE FROM t")
	owner.ask("INSERT INTO t VALUES (1, 'a')")
	for sql, answer := range devtest.InOrder(map[string]string{
		poll: "<T> a SELECT 1 [T]",
		poll + "; SELECT v FROM t WHERE k = 5; SELECT v FROM t WHERE k = 1": "<T> a SELECT 1 <T> SELECT 0 <T> a SELECT 1 [T]",
		"LOCK t NOWAIT":                       "LOCK TABLE [T]",
		"SELECT pg_try_advisory_xact_lock(2)": "<T> t SELECT 1 [T]",
		"SELECT pg_try_advisory_lock(3)":      "<T> t SELECT 1 [T]",
	}) {
		t.Run(sql, func(t *testing.T) {
			session := r.connect(t, r.url)
			session.ask("SET zoneproof.idle_lock_timeout = 0")
			session.ask("BEGIN")
			r.abandonWhen(t, answered)
			assert.Equal(t, answer, session.ask(sql))
			require.Nil(t, r.trap.Swap(nil), "no answer was lost")
			session.ask("ROLLBACK")
		})
	}

	t.Run("the client's own retry", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("SET zoneproof.idle_lock_timeout = 0")
		session.ask("BEGIN; " + poll + "; INSERT INTO t VALUES (5)")
		r.abandonWhen(t, answered)
		require.Equal(t, "40001 [E]", session.ask("SELECT FROM t WHERE k = 1"))
		session.ask("ROLLBACK")
		assert.Equal(t, "a", session.value(poll))
	})

	t.Run("of a block that has only read", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("SET zoneproof.idle_lock_timeout = 0")
		session.ask("BEGIN; SELECT FROM t WHERE k = 1")
		r.abandonWhen(t, answered)
		require.Equal(t, "40001 [E]", session.ask("SELECT FROM t WHERE k = 1"))
		session.ask("ROLLBACK; BEGIN")
		assert.Equal(t, "LOCK TABLE [T]", session.ask("LOCK t NOWAIT"))
		session.ask("ROLLBACK")
	})

	t.Run("behind a read", func(t *testing.T) {
		session := r.connect(t, r.url)
		session.ask("SET zoneproof.idle_lock_timeout = 0")
		r.abandonWhen(t, func(out *protocol.Output) bool { return bytes.HasSuffix(out.Bytes, []byte("Z\x00\x00\x00\x05T")) })
		r.unheard.Store(true)
		session.send(slices.Concat(simple("SELECT FROM t WHERE k = 5"), simple("BEGIN; "+poll)))
		assert.Equal(t, "<T> SELECT 0 [I]", session.answer())
		assert.Equal(t, "BEGIN <T> a SELECT 1 [T]", session.answer())
		session.ask("ROLLBACK")
	})
}

func testNeedlessEvictions(t *testing.T, r *rig) {
	for sql, answer := range devtest.InOrder(map[string]string{"SELECT FROM t WHERE k = -1": "<T> SELECT 0 [I]", "BEGIN": "BEGIN [T]"}) {
		session, before := r.connect(t, r.url), r.evictions.Load()
		r.loseWhen(answered)
		assert.Equal(t, answer, session.ask(sql))
		require.Nil(t, r.trap.Swap(nil), "no answer was lost")
		assert.Equal(t, before, r.evictions.Load(), sql)
	}
}

// The door has the bookmark that comes before a commit, but the router never hears so, and doesn't send it.
func testLostCommits(t *testing.T, r *rig) {
	const write, search = "INSERT INTO t VALUES (1)", "DELETE FROM t WHERE v = 'old'"
	for _, c := range []struct {
		before       string
		round        round
		answer, rows string
	}{
		{round: simple("SELECT FROM t WHERE k = 5; " + write), answer: "<T> SELECT 0 INSERT 0 1 [I]", rows: "1"},
		{before: "INSERT INTO t VALUES (1, 'old'), (1, 'new')", round: extended("drop: " + search), answer: "<1> <2> <n> DELETE 1 [I]", rows: "1"},
		{before: "BEGIN; SAVEPOINT s; " + write, round: simple("COMMIT AND CHAIN"), answer: "40001 [I]", rows: "0"},
	} {
		session, announced := r.connect(t, r.url), make(chan bool, 1)
		session.ask("DELETE FROM t")
		session.ask(c.before)
		r.loseWhen(func(out *protocol.Output) bool {
			if out.Awaited {
				l := r.link.Load()
				r.trap.Store(nil)
				announced <- l.Conn.Close() == nil
			}
			return false
		})
		session.send(c.round)
		assert.Equal(t, c.answer, session.answer())
		assert.Len(t, announced, 1)
		assert.Equal(t, c.rows, session.value("SELECT count(*) FROM t"))
	}
}

func testNewerProtocol(t *testing.T, r *rig) {
	session := r.connect(t, r.url+"&_pq_.unknown=on")
	r.move()
	assert.Equal(t, "<T> 1 SELECT 1 [I]", session.ask("SELECT 1"))
}

// A domain's check runs as a value is read, whether or not its statement ever does.
func testWritesOfACheck(t *testing.T, r *rig) {
	session := r.connect(t, r.url)
	session.ask(`CREATE FUNCTION noted(code text) RETURNS bool LANGUAGE sql AS 'INSERT INTO checks VALUES (code) RETURNING true';
		CREATE DOMAIN code AS text CHECK (noted(VALUE))`)
	session.ask("PREPARE typed (code) AS SELECT $1 FROM checks")
	oid, err := strconv.ParseUint(session.value("SELECT 'code'::regtype::oid"), 10, 32)
	require.NoError(t, err)
	bind, end := &pgproto3.Bind{Parameters: [][]byte{[]byte("a")}}, &pgproto3.Sync{}
	for name, messages := range devtest.InOrder(map[string]round{
		"bound":            {&pgproto3.Parse{Query: "SELECT $1::code"}, bind, end},
		"typed by PREPARE": simple("EXECUTE typed ('a')"),
		"typed by an OID":  {&pgproto3.Parse{Query: "SELECT $1 FROM checks", ParameterOIDs: []uint32{uint32(oid)}}, bind, &pgproto3.Execute{}, end},
	}) {
		session.ask("DELETE FROM checks")
		r.loseWhen(answered)
		session.send(messages)
		assert.NotContains(t, session.answer(), "08007", name)
		require.Nil(t, r.trap.Swap(nil), "no answer was lost")
		assert.Equal(t, "1", session.value("SELECT count(*) FROM checks"), name)
	}
}

func testFirstProcessID(t *testing.T, r *rig) {
	session := r.connect(t, r.url)
	signal := fmt.Sprintf("SELECT pg_cancel_backend(%d)", session.PID())
	admin := r.connect(t, r.URL(0))
	require.Equal(t, "t", admin.value(signal))
	r.move()
	require.Equal(t, "1", session.value("SELECT 1"))
	require.Eventually(t, func() bool { // until the first router has ended its side
		return admin.value(fmt.Sprintf("SELECT count(*) FROM pg_stat_activity WHERE pid = %d AND query IS DISTINCT FROM 'SELECT 1'", session.PID())) == "0"
	}, time.Minute, 10*time.Millisecond)
	assert.Contains(t, session.ask(signal), "57014", "its own signal")
	session.send(simple("SELECT pg_sleep(600)"))
	require.Eventually(t, func() bool {
		return admin.value("SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)' AND wait_event = 'PgSleep'") == "1"
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, "t", admin.value(signal))
	assert.Contains(t, session.answer(), "57014")
}
