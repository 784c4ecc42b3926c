package damage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/admin"
)

const (
	// patience bounds what must happen in the end. It is no claim of speed.
	patience = 90 * time.Second
	readCold = "SELECT count(*) FROM cold"
	coldRows = "1000"
)

// shard is shard 0 of a cluster. P is its primary, and A and B its replicas. The table
// cold is whole on every disk, and nothing has a reason to write it again.
type shard struct {
	*devtest.Cluster
	t       *testing.T
	p, a, b dev.Process
}

func newShard(t *testing.T, options dev.Options) *shard {
	t.Parallel()
	return startShard(t, options)
}

func startShard(t *testing.T, options dev.Options) *shard {
	if options.Settings == nil {
		options.Settings = map[string]string{"autovacuum": "off"}
	}
	s := &shard{Cluster: devtest.Start(t, options).Steady(), t: t}
	s.must("CREATE TABLE IF NOT EXISTS notes (note text)")
	s.must("CREATE TABLE IF NOT EXISTS cold (k int PRIMARY KEY)")
	s.must("INSERT INTO cold SELECT generate_series(1, " + coldRows + ") ON CONFLICT DO NOTHING")
	s.cast()
	s.beneath(s.p, "VACUUM FREEZE ANALYZE cold")
	s.beneath(s.p, "CREATE EXTENSION pg_buffercache")
	s.checkpoint()
	s.Unsteady() // most damage is done behind the supervisor's back
	return s
}

// cast waits until the shard is whole, and names its seats afresh.
func (s *shard) cast() {
	replicas := s.Replicas(0)
	s.p, s.a, s.b = s.Primary(0), replicas[0], replicas[1]
}

func (s *shard) seats() []dev.Process { return []dev.Process{s.p, s.a, s.b} }

// checkpoint puts every change so far on all three disks.
func (s *shard) checkpoint() {
	s.beneath(s.p, "CHECKPOINT")
	s.awaitReplay()
	s.beneath(s.a, "CHECKPOINT")
	s.beneath(s.b, "CHECKPOINT")
}

func (s *shard) awaitReplay() {
	end := s.beneath(s.p, "SELECT pg_logical_emit_message(false, 'test', '', true)")
	for _, node := range []dev.Process{s.a, s.b} {
		s.awaitBeneath(node, "SELECT pg_last_wal_replay_lsn() >= '"+end+"'", "t")
	}
}

func (s *shard) await(what string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "still waiting until %s", what)
	}
}

// ask returns the first value of the last result, on a connection of its own.
func (s *shard) ask(connect func(context.Context) (*pgconn.PgConn, error), sql string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	conn, err := connect(ctx)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Conn().Close() }()
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil || len(results[len(results)-1].Rows) == 0 {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

func (s *shard) once(router int, sql string) (string, error) {
	return s.ask(func(ctx context.Context) (*pgconn.PgConn, error) { return pgconn.Connect(ctx, s.URL(router)) }, sql)
}

// must runs a statement that is safe to repeat, through each router in turn until it succeeds.
func (s *shard) must(sql string) (value string) {
	s.t.Helper()
	attempt := 0
	s.await(sql+" succeeds", func() bool {
		var err error
		attempt++
		value, err = s.once(attempt%3, sql)
		return err == nil
	})
	return value
}

// lead gives the shard back to a node, in case a busy machine has moved it.
func (s *shard) lead(node dev.Process) {
	s.await(node.Name+" leads", func() bool {
		if s.Primary(0).Name == node.Name {
			return true
		}
		_, _ = s.operator().Switchover(s.t.Context(), 0, node.Zone) // it may be postponed
		return false
	})
}

// failOnP has a client's statement fail on P with a code.
func (s *shard) failOnP(sql, code string) {
	s.t.Helper()
	s.await(sql+" fails with "+code, func() bool {
		s.lead(s.p)
		_, err := s.once(0, sql)
		return pgsql.State(err) == code
	})
}

// peek asks a node's PostgreSQL, which may be down.
func (s *shard) peek(node dev.Process, sql string) (string, error) {
	return s.ask(func(ctx context.Context) (*pgconn.PgConn, error) { return devtest.ConnectBeneath(ctx, node) }, sql)
}

func (s *shard) beneath(node dev.Process, sql string) string {
	s.t.Helper()
	value, err := s.peek(node, sql)
	require.NoError(s.t, err, sql)
	return value
}

// leaveOpen runs a statement in a transaction that never commits.
func (s *shard) leaveOpen(node dev.Process, sql string) {
	conn, err := devtest.ConnectBeneath(s.t.Context(), node)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Conn().Close() })
	require.NoError(s.t, conn.Exec(s.t.Context(), "BEGIN; "+sql).Close())
}

func (s *shard) awaitBeneath(node dev.Process, sql, want string) {
	s.t.Helper()
	s.await(fmt.Sprintf("%s gives %q on %s", sql, want, node.Name), func() bool {
		value, _ := s.peek(node, sql)
		return value == want
	})
}

func (s *shard) awaitWhy(node dev.Process, phrase string) {
	s.t.Helper()
	s.await(node.Name+" says "+phrase, func() bool { return strings.Contains(s.Process(node.Name).Why, phrase) })
}

func (s *shard) operator() admin.Remote { return admin.Remote(s.URL(0)) }

// requireMended waits until the shard is whole, with the cold rows on each seat and nothing left aside.
func (s *shard) requireMended() {
	s.t.Helper()
	for _, node := range s.seats() {
		s.awaitBeneath(node, readCold, coldRows)
	}
	s.WaitWhole()
	for _, node := range s.seats() {
		s.await(node.Name+" has deleted what it set aside", func() bool { return len(s.aside(node, "*")) == 0 })
	}
	s.cast()
	require.Equal(s.t, coldRows, s.must(readCold))
}

func (s *shard) aside(node dev.Process, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(node.DataDir, "postgres", "aside", pattern))
	require.NoError(s.t, err)
	return names
}

func dataPath(node dev.Process, name string) string {
	return filepath.Join(node.DataDir, "postgres", "data", name)
}

// evict drops a relation from a node's buffers, and returns the path of its file.
func (s *shard) evict(node dev.Process, relation string) string {
	return dataPath(node, s.beneath(node, fmt.Sprintf("SELECT pg_relation_filepath('%s') FROM pg_buffercache_evict_relation('%[1]s')", relation)))
}

func (s *shard) overwrite(path string, at int, data []byte) {
	s.t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(s.t, err)
	_, err = file.WriteAt(data, int64(at))
	require.NoError(s.t, errors.Join(err, file.Close()))
}

// writeRecord commits a row, whose WAL the returned function spoils on a node's disk.
func (s *shard) writeRecord() (spoil func(dev.Process)) {
	// A page's header may split one copy of it, but not both.
	mark := fmt.Sprint("the record of ", time.Now().UnixNano())
	s.must("INSERT INTO notes VALUES ('" + mark + mark + "')")
	return func(node dev.Process) {
		segments, err := filepath.Glob(dataPath(node, "pg_wal/"+strings.Repeat("?", 24)))
		require.NoError(s.t, err)
		spoiled := false
		for _, segment := range segments {
			content, _ := os.ReadFile(segment) // PostgreSQL may have removed an old one
			if at := bytes.Index(content, []byte(mark)); at >= 0 {
				s.overwrite(segment, at, []byte("T"))
				spoiled = true
			}
		}
		require.True(s.t, spoiled)
	}
}
