package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// Lines of a node's log.
const (
	rewinding = "starting to rewind"
	copying   = "starting to copy"
	crashed   = "PostgreSQL exited"
)

// beneath is the superuser's session on a node's PostgreSQL.
func (s *stage) beneath(node dev.Process) *client {
	s.t.Helper()
	conn, err := devtest.ConnectBeneath(s.t.Context(), node)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { hangUp(conn) })
	return &client{s.t, conn}
}

// peek asks a node's PostgreSQL, which may be down.
func (s *stage) peek(node dev.Process, sql string) answer {
	conn, err := devtest.ConnectBeneath(s.t.Context(), node)
	if err != nil {
		return answer{err: err}
	}
	defer hangUp(conn)
	return ask(s.t.Context(), conn, sql)
}

func (s *stage) awaitBeneath(node dev.Process, sql, want string) {
	s.t.Helper()
	s.await(fmt.Sprintf("%s gives %q on %s", sql, want, node.Name), func() bool { return s.peek(node, sql).value == want })
}

// lockCounters holds the counters' row locks on P, until the session's ROLLBACK.
func (s *stage) lockCounters() *client {
	holder := s.beneath(s.p)
	holder.must("BEGIN; SELECT k FROM t FOR UPDATE")
	return holder
}

func (s *stage) awaitLockWaiters(least int) {
	s.t.Helper()
	s.awaitBeneath(s.p, fmt.Sprintf("SELECT count(*) >= %d FROM pg_stat_activity WHERE wait_event = 'transactionid'", least), "t")
}

// flushRecord adds to P's WAL on disk, whether or not a replica gets it.
func (s *stage) flushRecord() {
	s.beneath(s.p).must("SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'flush', '')")
}

func (s *stage) requireEqualCopies() {
	s.t.Helper()
	const digest = "SELECT format('%s %s', count(*), sum(hashtextextended(t::text, 0))) FROM t"
	want := s.must(digest)
	for _, node := range []dev.Process{s.p, s.a, s.b} {
		s.awaitBeneath(node, digest, want)
	}
}

func walPath(node dev.Process, name string) string {
	return filepath.Join(node.DataDir, "postgres", "data", "pg_wal", name)
}

// watchLogs returns a function that counts a phrase in what the nodes log from now on.
func (s *stage) watchLogs(nodes ...dev.Process) (count func(phrase string) int) {
	read := func(node dev.Process) string {
		log, err := os.ReadFile(node.Log)
		require.NoError(s.t, err)
		return string(log)
	}
	offsets := make([]int, len(nodes))
	for i, node := range nodes {
		offsets[i] = len(read(node))
	}
	return func(phrase string) (count int) {
		for i, node := range nodes {
			count += strings.Count(read(node)[offsets[i]:], phrase)
		}
		return count
	}
}
