package postgres_test

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/copier"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/postgres/verify"
)

const megabyte = 1 << 20

// giver is a seat as a copier.Peer.
type giver struct {
	*seat
	given atomic.Int64
	// cut, if set, is called once it has given most bytes, and ends the link.
	most int64
	cut  func()
}

func (g *giver) peer() copier.Peer {
	return copier.Peer{Dial: func(ctx context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		var serving sync.WaitGroup
		g.t.Cleanup(serving.Wait)
		serving.Go(func() {
			_ = copier.Serve(metered{far, g}, g.Data, func(asked copier.Opening) (func(int) error, error) {
				return func(int) error { return nil }, g.PassCheckpoint(ctx, asked.Redo)
			})
			_ = far.Close()
		})
		return near, nil
	}}
}

type metered struct {
	net.Conn
	giver *giver
}

func (m metered) Write(data []byte) (int, error) {
	if m.giver.given.Add(int64(len(data))) > m.giver.most && m.giver.cut != nil {
		m.giver.cut()
		return 0, io.EOF
	}
	return m.Conn.Write(data)
}

func (s *seat) copyWith(ctx context.Context, primary *seat, options copier.Options, givers ...*giver) error {
	for _, g := range givers {
		options.Peers = append(options.Peers, g.peer())
	}
	return s.Copy(ctx, primary.Dial, options, func(verdict verify.Verdict) error {
		assert.Zero(s.t, verdict.Corrupt+verdict.Mended)
		return nil
	})
}

// requireSameAs adopts the copy.
func (s *seat) requireSameAs(primary *seat) {
	s.t.Helper()
	require.NoError(s.t, s.Adopt())
	s.start()
	s.catchUp(primary)
	for _, sql := range []string{
		"SELECT count(*) || ' ' || sum(hashtext(ctid || t::text)) FROM public.t",
		"SET enable_seqscan = off; SELECT count(*) || ' ' || sum(k) FROM public.t WHERE k > -1",
	} {
		require.Equal(s.t, primary.value(sql), s.value(sql))
	}
}

// patientReaders outlast replay.
var patientReaders = map[string]string{"autovacuum": "off", "max_standby_streaming_delay": "-1", "max_standby_archive_delay": "-1", "shared_buffers": "2MB"}

// newFullShard has a table of 24 MB.
func newFullShard(t *testing.T) (primary, replica *seat) {
	t.Parallel()
	primary, replicas := newShard(t, 1, patientReaders)
	primary.value("ALTER TABLE public.t SET (fillfactor = 10); CREATE INDEX ON public.t (k)")
	primary.insert(15_000)
	primary.value("VACUUM public.t")
	replicas[0].await(primary)
	return primary, replicas[0]
}

// cutCopy ends one that has saved 12 MB of the table.
func (s *seat) cutCopy(primary *seat) {
	s.t.Helper()
	table := primary.value("SELECT pg_relation_filepath('public.t')")
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	require.ErrorIs(s.t, s.copyWith(ctx, primary, copier.Options{}, &giver{seat: primary, most: 24 * megabyte, cut: func() {
		var saved struct {
			Files map[string]struct{ Bytes int }
		}
		for saved.Files[table].Bytes < 12*megabyte && chans.Sleep(ctx, 10*time.Millisecond) {
			text, _ := os.ReadFile(filepath.Join(s.config.Dir, "building/global/pgsql_tmp.draft"))
			_ = json.Unmarshal(text, &saved)
		}
		cancel()
	}}), context.Canceled)
}

func TestCopyTakesPagesFromAReplicaAndThenThePrimaryUnderWrites(t *testing.T) {
	primary, replica := newFullShard(t)
	writer := primary.session(postgres.Superuser)
	first, second := &giver{seat: replica, most: 12 * megabyte}, &giver{seat: primary}
	first.cut = func() {
		for _, sql := range []string{
			"UPDATE public.t SET pad = 'y' WHERE k % 7 = 0", "DELETE FROM public.t WHERE k > 3000", "VACUUM public.t",
			"INSERT INTO public.t SELECT generate_series(1, 50000)", "CREATE TABLE public.later AS TABLE public.t", "CHECKPOINT",
		} {
			assert.NoError(t, writer.Exec(primary.ctx, sql).Close())
		}
	}
	s := newSeat(t, patientReaders)
	require.NoError(t, s.copyWith(s.ctx, primary, copier.Options{}, first, second))
	require.Greater(t, first.given.Load(), first.most)
	s.requireSameAs(primary)
	require.Equal(t, "53000", s.value("SELECT count(*) FROM public.later"))
}

func TestCopyGoesOnAfterARestartAndAFailover(t *testing.T) {
	first, second := newFullShard(t)
	s := newSeat(t, patientReaders)
	s.cutCopy(first)
	s.close()
	s.open()
	first.value("UPDATE public.t SET pad = 'y' WHERE k % 100 = 0")
	second.await(first)
	first.server.Kill()
	second.promote(4)
	second.value("DELETE FROM public.t WHERE k % 101 = 0")

	again := &giver{seat: second}
	require.NoError(t, s.copyWith(s.ctx, second, copier.Options{}, again))
	require.Less(t, again.given.Load(), int64(22*megabyte))
	s.requireSameAs(second)
	s.promote(5)
}

func TestCopyBeginsAnewUnlessItsPagesAreOfUse(t *testing.T) {
	t.Parallel()
	t.Run("they have a write that the shard has lost", func(t *testing.T) {
		first, second := newFullShard(t)
		second.settle()
		first.value("DELETE FROM public.t WHERE k < 100")
		s := newSeat(t, patientReaders)
		s.cutCopy(first)
		second.promote(3)
		second.insert(30_000) // which takes its log past the other's
		require.NoError(t, s.copy(s.ctx, second.Dial))
		s.requireSameAs(second)
	})
	t.Run("some are gone", func(t *testing.T) {
		primary, _ := newFullShard(t)
		s := newSeat(t, patientReaders)
		s.cutCopy(primary)
		require.NoError(t, os.Truncate(filepath.Join(s.config.Dir, "building", primary.value("SELECT pg_relation_filepath('public.t')")), megabyte))
		require.NoError(t, s.copy(s.ctx, primary.Dial))
		s.requireSameAs(primary)
	})
	t.Run("their WAL is gone", func(t *testing.T) {
		primary, replica := newFullShard(t)
		replica.settle()
		s := newSeat(t, patientReaders)
		s.cutCopy(primary)
		primary.value("ALTER SYSTEM SET wal_keep_size = 0")
		primary.value("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
		primary.crashAndStart()
		primary.promote(3)
		for range 3 {
			primary.value("UPDATE public.t SET k = k + 1 WHERE k < 100; SELECT pg_switch_wal()")
			primary.value("CHECKPOINT")
		}
		again := &giver{seat: primary}
		require.NoError(t, s.copyWith(s.ctx, primary, copier.Options{}, again))
		require.Greater(t, again.given.Load(), int64(24*megabyte))
		s.requireSameAs(primary)
	})
}

// The former primary has changes, and a hint of a commit, that the shard has lost. Its disk has lost a write too.
func TestCopyFetchesOnlyThePagesThatMayDiffer(t *testing.T) {
	former, primary := newFullShard(t)
	former.loseWrite("t", "", "DELETE FROM public.t WHERE k = 9000")
	pgtest.Query(t, former.session(postgres.Superuser), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	open := former.session(postgres.Superuser)
	pgtest.Query(t, open, "BEGIN; DELETE FROM public.t WHERE k = 5000")
	primary.await(former)
	primary.settle()
	pgtest.Query(t, open, "COMMIT; SELECT pad FROM public.t WHERE k = 5000; DELETE FROM public.t WHERE k < 100")
	require.NoError(t, former.server.Stop(former.ctx))
	primary.promote(3)
	primary.value("UPDATE public.t SET pad = 'y' WHERE k BETWEEN 1000 AND 1100")

	changes := &giver{seat: primary}
	require.NoError(t, former.copyWith(former.ctx, primary, copier.Options{Reuse: true}, changes))
	require.Less(t, changes.given.Load(), int64(4*megabyte))
	former.requireSameAs(primary)
}
