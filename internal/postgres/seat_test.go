package postgres_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/collation"
	"zoneproof/internal/lab/cores"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

const (
	// patience bounds one wait. What only a timer of a minute would end must fail the test.
	patience = 30 * time.Second
	// lifetime bounds a whole test, and is likewise too short for a timed checkpoint.
	lifetime = 5 * patience
)

// seat is an Instance with the least of a node around it: a relay worked by hand.
type seat struct {
	*postgres.Instance
	t        testing.TB
	ctx      context.Context
	config   postgres.Config
	server   *postgres.Server
	upstream net.Listener
	held     net.Conn // the walreceiver's connection
	watched  *postgres.Server
	watcher  *pgconn.PgConn // to watched
	relaying sync.WaitGroup
}

func newSeat(t testing.TB, settings map[string]string) *seat {
	cores.Take(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), lifetime)
	s := &seat{t: t, ctx: ctx, config: postgres.Config{
		Bin: pgtest.Bin(t), Dir: filepath.Join(t.TempDir(), "pg"), Settings: settings, Log: pgtest.Logger(t),
	}}
	s.open()
	t.Cleanup(func() {
		if t.Failed() && s.server != nil {
			t.Log(s.config.Dir, "\n", s.server.Log())
		}
		s.close()
		cancel()
	})
	return s
}

func createTable(ctx context.Context, conn *pgconn.PgConn) error {
	return conn.Exec(ctx, "CREATE TABLE public.t (k int, pad text)").Close()
}

// newShard returns the primary of epoch 2, and replicas that follow it.
func newShard(t testing.TB, replicas int, settings map[string]string) (*seat, []*seat) {
	primary := newSeat(t, settings)
	require.NoError(t, primary.Create(primary.ctx, collation.Collation{}, createTable))
	primary.start()
	primary.promote(2)
	var followers []*seat
	for range replicas {
		replica := newSeat(t, settings)
		replica.copyFrom(primary)
		replica.catchUp(primary)
		followers = append(followers, replica)
	}
	return primary, followers
}

func (s *seat) open() {
	var err error
	s.Instance, err = postgres.Open(s.config)
	require.NoError(s.t, err)
}

func (s *seat) close() {
	require.NoError(s.t, s.Close())
	s.stopListening()
}

func (s *seat) stopListening() {
	s.hangUp()
	if s.upstream != nil {
		_ = s.upstream.Close()
	}
}

func (s *seat) hangUp() {
	if s.held != nil {
		_ = s.held.Close()
	}
	s.relaying.Wait()
}

// start returns once the walreceiver has connected.
func (s *seat) start() {
	s.t.Helper()
	s.stopListening()
	var err error
	s.upstream, err = s.ListenUpstream()
	require.NoError(s.t, err)
	s.server, err = s.Start(s.ctx)
	require.NoError(s.t, err)
	s.settle()
}

func (s *seat) crashAndStart() {
	s.t.Helper()
	s.server.Kill()
	s.start()
}

// settle cuts the relay, and holds the walreceiver's next connection.
func (s *seat) settle() {
	s.t.Helper()
	s.hangUp()
	require.NoError(s.t, s.upstream.(*net.UnixListener).SetDeadline(time.Now().Add(patience)))
	var err error
	s.held, err = s.upstream.Accept()
	require.NoError(s.t, err)
}

// relay joins the held connection to a primary, for at most limit bytes from it.
func (s *seat) relay(primary *seat, limit int64) {
	remote, err := primary.Dial(s.ctx)
	require.NoError(s.t, err)
	local := s.held
	pass := func(to net.Conn, from io.Reader) {
		_, _ = io.Copy(to, from)
		_, _ = local.Close(), remote.Close()
	}
	s.relaying.Go(func() { pass(remote, local) })
	s.relaying.Go(func() { pass(local, io.LimitReader(remote, limit)) })
}

func (s *seat) catchUp(primary *seat) {
	s.t.Helper()
	s.settle()
	s.relay(primary, math.MaxInt64)
	s.await(primary)
}

// await waits until s has replayed all that the primary has committed.
func (s *seat) await(primary *seat) {
	s.t.Helper()
	primary.value("SELECT pg_logical_emit_message(true, 'test', '')")
	target := primary.position()
	s.eventually(func() bool { return !s.position().Before(target) })
}

// awaitReceived waits until s has flushed all that the primary has.
func (s *seat) awaitReceived(primary *seat) wal.Position {
	s.t.Helper()
	target := primary.position()
	s.eventually(func() bool {
		return s.value(fmt.Sprintf("SELECT pg_last_wal_receive_lsn() >= '%s'", target.LSN)) == "t"
	})
	return target
}

func (s *seat) eventually(condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "timed out")
	}
}

// position is PostgreSQL's own view: how far a standby has replayed, or a primary has flushed.
func (s *seat) position() wal.Position {
	s.t.Helper()
	if s.watched != s.server {
		s.watched, s.watcher = s.server, s.connect(postgres.Superuser, map[string]string{"replication": "database"})
	}
	timeline := func() string { return pgtest.Query(s.t, s.watcher, "IDENTIFY_SYSTEM")[0][1] }
	for {
		before := timeline()
		lsn, err := wal.ParseLSN(pgtest.Value(s.t, s.watcher,
			"SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END"))
		require.NoError(s.t, err)
		if timeline() == before {
			epoch, err := strconv.Atoi(before)
			require.NoError(s.t, err)
			return wal.Position{Epoch: wal.Epoch(epoch), LSN: lsn}
		}
	}
}

func (s *seat) onDisk() wal.Position {
	s.t.Helper()
	position, err := s.Data.Position()
	require.NoError(s.t, err)
	return position
}

// settledPosition checks that the files and PostgreSQL agree.
func (s *seat) settledPosition() wal.Position {
	s.t.Helper()
	position := s.onDisk()
	require.Equal(s.t, s.position(), position)
	return position
}

func (s *seat) promote(epoch wal.Epoch) wal.History {
	s.t.Helper()
	s.settle()
	before := s.onDisk()
	history, err := s.server.Promote(s.ctx, epoch, before)
	require.NoError(s.t, err)
	require.Equal(s.t, before, history[len(history)-1])
	require.Equal(s.t, epoch, s.position().Epoch)
	// The startup process's last act is to ask for a checkpoint, which a test's own could otherwise precede.
	s.eventually(func() bool {
		return !slices.ContainsFunc(workspace.ChildrenOf(s.server.Pid()), func(pid int) bool { return workspace.IsProgramWith(pid, ": startup") })
	})
	return history
}

// copy accepts only a primary that has no bad page.
func (s *seat) copy(ctx context.Context, source postgres.Source) error {
	return s.Copy(ctx, source, copier.Options{}, func(verdict verify.Verdict) error {
		if verdict.Corrupt+verdict.Mended > 0 {
			return verify.ErrDamagedSource
		}
		return nil
	})
}

func (s *seat) copyFrom(primary *seat) {
	s.t.Helper()
	require.NoError(s.t, s.copy(s.ctx, primary.Dial))
	if s.server != nil {
		s.server.Kill()
	}
	require.NoError(s.t, s.Adopt())
	copied := s.onDisk()
	s.start()
	require.Equal(s.t, copied, s.settledPosition())
}

func (s *seat) session(role string) *pgconn.PgConn { return s.connect(role, nil) }

// connect returns a session that stays open until the test ends.
func (s *seat) connect(role string, params map[string]string) *pgconn.PgConn {
	s.t.Helper()
	require.NoError(s.t, s.server.Ready(s.ctx))
	conn, err := s.Connect(s.ctx, role, params)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Conn().Close() })
	return conn
}

// value runs SQL in a new session, and returns the first value of its last result, if any.
func (s *seat) value(sql string) string {
	s.t.Helper()
	conn := s.session(postgres.Superuser)
	defer func() { _ = conn.Close(s.ctx) }()
	if rows := pgtest.Query(s.t, conn, sql); len(rows) > 0 {
		return rows[0][0]
	}
	return ""
}

// insert writes about 160 bytes of WAL a row.
func (s *seat) insert(rows int) {
	s.t.Helper()
	s.value(fmt.Sprintf("INSERT INTO public.t SELECT k, repeat('x', 100) FROM generate_series(1, %d) k", rows))
}

func (s *seat) requireRows(want int) {
	s.t.Helper()
	require.Equal(s.t, fmt.Sprint(want), s.value("SELECT count(*) FROM public.t"))
}

func (s *seat) needsRestart() bool {
	s.t.Helper()
	needed, err := s.Data.NeedsRestart(s.onDisk())
	require.NoError(s.t, err)
	return needed
}
