package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// bank keeps six writers committing transactions whose changes add up to zero.
type bank struct {
	*stage
	committed atomic.Int64
}

func newBank(t *testing.T) *bank {
	b := &bank{stage: newStage(t, dev.Options{Shards: 3})}
	for _, table := range []string{"entries", "spent", "owed"} {
		b.must("CREATE TABLE IF NOT EXISTS " + table + " (k bigint, n bigint, seen bool DEFAULT false)")
		b.must("SELECT zoneproof.shard_table('" + table + "', 'k')")
	}
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	t.Cleanup(func() { stop(); writers.Wait() })
	for i := range 6 {
		writers.Go(func() {
			for ctx.Err() == nil {
				b.transfer(ctx, b.URL(i%3))
			}
		})
	}
	return b
}

// transfer runs transfers until its connection fails.
func (b *bank) transfer(ctx context.Context, url string) {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		time.Sleep(tick)
		return
	}
	defer hangUp(conn)
	for !conn.IsClosed() && ctx.Err() == nil {
		from, to := 1+rand.N(counters), 1+rand.N(counters)
		sql := fmt.Sprintf("INSERT INTO entries VALUES (%d, -7); INSERT INTO entries VALUES (%d, 7)", from, to)
		switch rand.N(3) {
		case 0:
			sql = fmt.Sprintf("UPDATE t SET n = n - 7 WHERE k = %d; UPDATE t SET n = n + 7 WHERE k = %d", min(from, to), max(from, to))
		case 1:
			sql = fmt.Sprintf("INSERT INTO spent VALUES (%d, 7); INSERT INTO owed VALUES (%d, -7)", from, to)
		}
		if ask(ctx, conn, sql).err == nil {
			b.committed.Add(1)
		}
	}
}

// A reading adds up the numbers that one statement gives.
type reading func(ctx context.Context, conn *pgconn.PgConn) (sum int, err error)

func addUp(rows [][][]byte) (sum int) {
	for _, row := range rows {
		n, _ := strconv.Atoi(string(row[0])) // NULL counts as zero
		sum += n
	}
	return sum
}

// simply takes the rows of all the statements of a simple query.
func simply(sql string) reading {
	return func(ctx context.Context, conn *pgconn.PgConn) (sum int, err error) {
		results, err := conn.Exec(ctx, sql).ReadAll()
		for _, result := range results {
			sum += addUp(result.Rows)
		}
		return sum, err
	}
}

func bound(sql string) reading {
	return func(ctx context.Context, conn *pgconn.PgConn) (int, error) {
		result := conn.ExecParams(ctx, sql, [][]byte{[]byte("0")}, nil, nil, nil).Read()
		return addUp(result.Rows), result.Err
	}
}

func copied(before, sql, after string) reading {
	return func(ctx context.Context, conn *pgconn.PgConn) (sum int, err error) {
		var data strings.Builder
		if err = ask(ctx, conn, before+"SELECT 1").err; err == nil {
			_, err = conn.CopyTo(ctx, &data, sql)
		}
		for line := range strings.FieldsSeq(data.String()) {
			sum += addUp([][][]byte{{[]byte(line)}})
		}
		if err == nil {
			err = ask(ctx, conn, after+"SELECT 1").err
		}
		return sum, err
	}
}

const (
	twoTablesSQL = "SELECT (SELECT sum(n) FROM spent) + (SELECT sum(n) FROM owed)"
	// A transaction that has written on every shard must read through its own backends.
	writtenSQL = "BEGIN; INSERT INTO entries SELECT generate_series(1, 20), 0; "
)

var readings = map[string]reading{
	"a sum":                   simply("SELECT sum(n) FROM t"),
	"a sum with parameters":   bound("SELECT sum(n) FROM t WHERE k > $1"),
	"a sum after a write":     simply(writtenSQL + "SELECT sum(n) FROM t; ROLLBACK"),
	"rows":                    simply("SELECT n FROM t"),
	"rows with parameters":    bound("SELECT n FROM t WHERE k > $1"),
	"rows in a block":         simply("BEGIN; SELECT n FROM t; COMMIT"),
	"sorted rows":             simply("SELECT n FROM t ORDER BY n"),
	"a cursor":                simply("BEGIN; DECLARE c CURSOR FOR SELECT n FROM t; FETCH ALL c; COMMIT"),
	"two steps":               simply(twoTablesSQL),
	"two steps in a block":    simply("BEGIN; " + readSQL(0) + "; " + twoTablesSQL + "; COMMIT"),
	"two steps after a write": simply(writtenSQL + twoTablesSQL + "; ROLLBACK"),
	"a COPY after a write":    copied(writtenSQL, "COPY t (n) TO STDOUT", "ROLLBACK;"),
	"a gathered join":         simply("SELECT a.n + b.n FROM t a JOIN t b ON a.k = 101 - b.k"),
	"a COPY":                  copied("", "COPY t (n) TO STDOUT", ""),
	"a COPY in a block":       copied("BEGIN;", "COPY (SELECT n FROM t) TO STDOUT", "COMMIT;"),
	"an UPDATE":               simply("UPDATE entries SET seen = true WHERE NOT seen RETURNING n"),
	"a DELETE":                bound("DELETE FROM entries WHERE k > $1 RETURNING n"),
	"locked rows":             simply("SELECT n FROM entries FOR KEY SHARE"),
}

func TestAStatementSeesAllOfATransferOrNone(t *testing.T) {
	b := newBank(t)
	conn := b.Connect(0).PgConn()
	for name, read := range readings {
		wrong, runs, began := 0, 0, time.Now()
		for until := b.committed.Load() + 60; runs < 15 || b.committed.Load() < until; runs++ {
			sum, err := read(t.Context(), conn)
			require.NoError(t, err, name)
			if sum != 0 {
				wrong++
			}
		}
		t.Logf("%s: %d runs of %s", name, runs, time.Since(began)/time.Duration(runs))
		assert.Zero(t, wrong, "%s: of %d", name, runs)
	}
}

func TestStatementsSeeWholeTransfersThroughFaults(t *testing.T) {
	b := newBank(t)
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	var answered atomic.Int64
	for router := range 3 {
		readers.Go(func() {
			for ctx.Err() == nil {
				b.readUntilFailure(ctx, b.URL(router), &answered)
			}
		})
	}
	progress := func() {
		read, written := answered.Load()+30, b.committed.Load()+100
		b.await("readers and writers go on", func() bool { return answered.Load() > read && b.committed.Load() > written })
	}
	for shard := range 3 {
		for _, targets := range [][]string{{fmt.Sprint("router:", shard)}, {fmt.Sprint("router:", shard), b.Primary(shard).Name}} {
			progress()
			b.Kill(targets...)
			progress()
			b.Start(targets...)
		}
	}
}

func (b *bank) readUntilFailure(ctx context.Context, url string, answered *atomic.Int64) {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		time.Sleep(tick)
		return
	}
	defer hangUp(conn)
	for name, read := range readings {
		sum, err := read(ctx, conn)
		if err != nil {
			if ctx.Err() == nil {
				assert.Contains(b.t, faultCodes, answer{err: err}.code(), "%s: %v", name, err)
			}
			return
		}
		assert.Zero(b.t, sum, name)
		answered.Add(1)
	}
}

// Each statement keeps a backend on every shard while it takes its cut, and there are too few for all.
func TestACrowdOfCutsDoesNotDeadlock(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 3, Settings: map[string]string{"max_connections": "48"}})
	const sql = "SELECT (SELECT sum(n) FROM t) + (SELECT max(k) FROM t)"
	var clients []*client
	for i := range 60 {
		clients = append(clients, &client{t, s.Connect(i % 2).PgConn()})
		clients[i].must(sql)
	}
	// Each router's statements fill one shard before they reach the other.
	for router := range 2 {
		s.delay(router, 1+router, 60*time.Millisecond)
	}
	var crowd sync.WaitGroup
	for _, c := range clients {
		crowd.Go(func() { assert.NoError(t, c.do(sql).err) })
	}
	crowd.Wait()
}

// Router 0's statements start on shard 0 and fill shard 2. Router 1's start on shard 1, and fill that.
func TestCutsOfDifferentShardsDoNotDeadlock(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 3, Settings: map[string]string{"max_connections": "48"}})
	keys := []string{fmt.Sprint(s.keyOn(0)), fmt.Sprint(s.keyOn(1)), fmt.Sprint(s.keyOn(2))}
	shapes := []string{
		"SELECT (SELECT sum(n) FROM t WHERE k IN (%s)) + (SELECT max(k) FROM t WHERE k IN (%[1]s))",
		"DELETE FROM t WHERE k IN (%s) AND n < 0",
	}
	fill := func(shape string, i int) string { return fmt.Sprintf(shape, strings.Join(keys[i%2:], ", ")) }
	var clients []*client
	for i := range 60 {
		clients = append(clients, &client{t, s.Connect(i % 2).PgConn()})
		clients[i].must(fill(shapes[0], i))
	}
	for router := range 2 {
		s.delay(router, 1+router, 60*time.Millisecond)
	}
	for _, shape := range shapes {
		var crowd sync.WaitGroup
		for i, c := range clients {
			crowd.Go(func() { assert.NoError(t, c.do(fill(shape, i)).err, shape) })
		}
		crowd.Wait()
	}
}

// The UPDATE waits for a row on shard 0, while shard 1 has its snapshot and is paused.
func TestAPausedStatement(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	first, second := s.keyOn(0), s.keyOn(1)
	const all, sum = "UPDATE t SET n = n + 1", "SELECT sum(n) FROM t"
	c, other := s.near(s.a, "BEGIN; SAVEPOINT before"), s.near(s.b)
	pause := func(sql string) (holder *client, got <-chan answer) {
		holder = s.near(s.b, "SET zoneproof.idle_lock_timeout = 0", "BEGIN", readSQL(first)+" FOR UPDATE")
		got = c.send(sql)
		s.awaitLockWaiters(1)
		s.awaitBeneath(s.Primary(1), "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory'", "1")
		return holder, got
	}

	holder, got := pause(all)
	require.NoError(t, c.conn.CancelRequest(t.Context()))
	require.Equal(t, canceled, (<-got).code())
	holder.must("ROLLBACK")
	require.Equal(t, "0", c.must("ROLLBACK TO before;"+sum))
	require.Equal(t, "22012", c.do(fmt.Sprintf("UPDATE t SET n = 1 / (k - %d)", first)).code())
	require.Equal(t, "0", c.must("ROLLBACK TO before;"+sum))

	// It holds up nobody meanwhile, and doesn't see what commits after its snapshot.
	holder, got = pause(all)
	other.must(fmt.Sprintf("INSERT INTO t SELECT generate_series(%d, %d); %s", counters+1, counters+20, addSQL(second)))
	holder.must("ROLLBACK")
	require.Equal(t, fmt.Sprint("UPDATE ", counters), (<-got).tag)
	require.Equal(t, fmt.Sprint(counters+1), c.must("COMMIT;"+sum))

	// A node that loses the locks of the pause must not let the statement pass over its rows.
	holder, got = pause(all)
	s.beneath(s.Primary(1)).must("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted")
	holder.must("ROLLBACK")
	added := map[string]int{succeeded: counters + 20, notApplied: 0}
	outcome := (<-got).code()
	require.Contains(t, added, outcome)
	require.Equal(t, fmt.Sprint(counters+1+added[outcome]), c.must(sum))
}

func TestAResultTooLargeToHoldIsReadOnACut(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	c := s.near(s.a, "SELECT n FROM t")
	require.Equal(t, fmt.Sprint("SELECT ", counters), c.do("SELECT repeat('x', 50000) FROM t").tag)
}

func TestAQueryOfSeveralStepsInABlock(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2})
	c := s.near(s.a, "BEGIN", addSQL(1), addSQL(2))
	result := c.conn.ExecParams(t.Context(), "SELECT count(*) FROM t WHERE n > (SELECT avg(n) FROM t) AND $1 = 'it''s 100% $2'",
		[][]byte{[]byte("it's 100% $2")}, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, 2, addUp(result.Rows))
	c.must("ALTER TABLE t ADD later int; COMMIT")
}
