package scenario

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// What a client can be told.
const (
	succeeded  = "succeeded"
	notApplied = "40001"
	inDoubt    = "08007"
	canceled   = "57014"
	turnedAway = "57P03"
	broken     = "the connection broke"

	fromReplica = "SET zoneproof.read_from = 'replica'"
)

// faultCodes are all that the contract lets a fault cause.
var faultCodes = []string{notApplied, inDoubt, turnedAway, broken}

// answer is the last result of a query string.
type answer struct {
	value, tag string
	err        error
	took       time.Duration
}

func (a answer) code() string {
	if a.err == nil {
		return succeeded
	}
	if e, ok := errors.AsType[*pgconn.PgError](a.err); ok {
		return e.Code
	}
	if pgconn.Timeout(a.err) {
		return "no answer"
	}
	return broken
}

func ask(ctx context.Context, conn *pgconn.PgConn, sql string) answer {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	results, err := conn.Exec(ctx, sql).ReadAll()
	got := answer{err: err, took: time.Since(began)}
	if err == nil {
		last := results[len(results)-1]
		if got.tag = last.CommandTag.String(); len(last.Rows) > 0 {
			got.value = string(last.Rows[0][0])
		}
	}
	return got
}

// once asks on a connection of its own.
func once(ctx context.Context, url, sql string) answer {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return answer{err: err}
	}
	defer hangUp(conn)
	return ask(ctx, conn, sql)
}

// hangUp says no goodbye, which could wait on a paused process.
func hangUp(conn *pgconn.PgConn) { _ = conn.Conn().Close() }

// client is one session, which never retries.
type client struct {
	t    *testing.T
	conn *pgconn.PgConn
}

// near connects to the router in a node's zone, and runs the statements.
func (s *stage) near(node dev.Process, statements ...string) *client {
	s.t.Helper()
	c := &client{s.t, s.Connect(routerIn(node.Zone)).PgConn()}
	for _, sql := range statements {
		c.must(sql)
	}
	return c
}

func (c *client) do(sql string) answer { return ask(c.t.Context(), c.conn, sql) }

func (c *client) must(sql string) string {
	c.t.Helper()
	got := c.do(sql)
	require.NoError(c.t, got.err, sql)
	return got.value
}

// send doesn't wait for the answer.
func (c *client) send(sql string) <-chan answer {
	answers := make(chan answer, 1)
	go func() { answers <- c.do(sql) }()
	return answers
}

// readOn opens a read-only transaction on a replica, through its zone's router.
func (s *stage) readOn(replica dev.Process, settings ...string) *client {
	s.t.Helper()
	reader := s.near(replica, append(settings, fromReplica)...)
	s.await("a read goes to "+replica.Name, func() bool {
		pid := reader.must("BEGIN READ ONLY; SELECT zoneproof.backend_pid() FROM t WHERE k = 1")
		if s.peek(replica, "SELECT count(*) FROM pg_stat_activity WHERE pid = "+pid).value == "1" {
			return true
		}
		reader.must("ROLLBACK")
		return false
	})
	return reader
}

// requireFailure checks that a request got one of a fault's errors.
func (s *stage) requireFailure(got answer) {
	s.t.Helper()
	require.Contains(s.t, faultCodes, got.code(), "%+v", got)
}

// requireUnseen checks the answer to a count of rows that must not be seen.
func (s *stage) requireUnseen(got answer) {
	s.t.Helper()
	if got.err == nil {
		require.Equal(s.t, "0", got.value, "a reader saw a row that no replica holds")
	} else {
		s.requireFailure(got)
	}
}

// requireTrue checks a counter against the answer to its only addSQL.
func (s *stage) requireTrue(key int, got answer) {
	s.t.Helper()
	possible := map[string][]string{succeeded: {"1"}, notApplied: {"0"}, inDoubt: {"0", "1"}}
	require.Contains(s.t, possible[got.code()], s.must(readSQL(key)), "key %d after %+v", key, got)
}
