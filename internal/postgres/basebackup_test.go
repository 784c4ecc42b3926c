package postgres_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
)

// base collects a base backup, and stops its reader once it has a number of parts.
type base struct {
	start       wal.LSN
	parts       []postgres.Part
	bytes, stop int
	next        postgres.Cursor
	vet         func(context.Context, postgres.Extent) error
}

var errEnough = errors.New("enough")

func (b *base) read(s *seat, reader *postgres.BaseReader) error {
	reader.PartBytes, reader.Emit = 256<<10, func(part postgres.BasePart) error {
		if b.vet != nil {
			if err := b.vet(s.ctx, part.Extent); err != nil {
				return err
			}
		}
		b.parts, b.bytes, b.next = append(b.parts, func(context.Context) ([]byte, error) { return part.Content, nil }), b.bytes+len(part.Content), part.Next
		if len(b.parts) == b.stop {
			return errEnough
		}
		return nil
	}
	return reader.Read(s.ctx, b.next)
}

func (b *base) begin(s *seat) (reader *postgres.BaseReader) {
	var err error
	reader, b.start, err = s.BeginBase(s.ctx)
	require.NoError(s.t, err)
	return reader
}

// recoverBases replays the WAL of epoch 2 over a full base backup and an incremental one.
func recoverBases(primary *seat, end wal.Position, full, next *base) *pgconn.PgConn {
	t := primary.t
	log, _, err := wal.Dir(primary.Data.WALDir()).Excerpt(2, next.start.SegmentStart(), end.LSN, func(*wal.Record) {})
	require.NoError(t, err)
	history, err := wal.Dir(primary.Data.WALDir()).History(2)
	require.NoError(t, err)
	restored := newSeat(t, nil)
	require.NoError(t, restored.Recover(restored.ctx, postgres.Recovery{
		Bases: [][]postgres.Part{full.parts, next.parts}, Consistent: end.LSN, WAL: bytes.NewReader(log), Start: next.start.SegmentStart(), End: end, History: history,
		Settle: func(context.Context, *pgconn.PgConn) error { return nil },
	}))
	conn, err := restored.Connect(restored.ctx, postgres.Superuser, nil)
	require.NoError(t, err)
	return conn
}

func TestABaseBackupGoesOnFromAnotherSeatAndTheNextHasOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	primary, replicas := newShard(t, 2, map[string]string{"summarize_wal": "on"})
	session := primary.session(postgres.Superuser)
	write := func(statements ...string) {
		for _, sql := range statements {
			pgtest.Query(t, session, sql)
		}
		replicas[0].await(primary)
		replicas[1].await(primary)
	}
	for _, table := range []string{"kept", "emptied", "shortened", "dropped"} {
		write("CREATE TABLE public." + table + " AS SELECT k, repeat('x', 500) pad FROM generate_series(1, 10000) k")
	}
	write("VACUUM FREEZE", "CHECKPOINT")
	full := base{stop: 50}
	require.ErrorIs(t, full.read(replicas[0], full.begin(replicas[0])), errEnough)
	require.NotZero(t, full.next.Offset, "it stopped inside a file")
	write("UPDATE public.kept SET pad = 'during' WHERE k % 2000 = 0")
	reader, err := replicas[1].ResumeBase(primary.ctx, full.start)
	require.NoError(t, err)
	require.NoError(t, full.read(replicas[1], reader))

	write("UPDATE public.kept SET pad = 'between' WHERE k % 2000 = 1", "TRUNCATE public.emptied", "DROP TABLE public.dropped",
		"DELETE FROM public.shortened WHERE k > 100", "VACUUM public.shortened", "INSERT INTO public.shortened SELECT generate_series(1, 1000)",
		"CREATE TABLE public.made AS SELECT 1 k, 'y' pad", "CHECKPOINT")
	var next base
	reader = next.begin(replicas[0])
	reader.Changes, err = replicas[0].Changes(primary.ctx, 2, full.start, next.start)
	require.NoError(t, err)
	write("UPDATE public.kept SET pad = 'after' WHERE k % 2000 = 2")
	require.NoError(t, next.read(replicas[0], reader))
	require.Less(t, next.bytes, full.bytes/10)
	uncovered, err := replicas[0].Changes(primary.ctx, 2, 1, next.start)
	require.NoError(t, err)
	require.Nil(t, uncovered, "no summary has the founding")

	conn := recoverBases(primary, replicas[0].position(), &full, &next)
	for _, table := range []string{"kept", "emptied", "shortened", "made"} {
		sql := fmt.Sprintf("SELECT concat(md5(string_agg(concat(ctid, t), '')), pg_relation_size('public.%s')) FROM public.%[1]s t", table)
		require.Equal(t, replicas[1].value(sql), pgtest.Value(t, conn, sql), table)
	}

	// Noise makes a page look recently changed, which PostgreSQL's own base backups pass over.
	file := primary.value("SELECT pg_relation_filepath('public.made')")
	require.NoError(t, os.WriteFile(filepath.Join(replicas[0].config.Dir, "data", file), []byte(strings.Repeat("\x7F", 8192)), 0o600))
	var spoiled base
	require.ErrorContains(t, spoiled.read(replicas[0], spoiled.begin(replicas[0])), "page 0 of "+file+" is corrupt")
}

func TestASummarizerThatIsStuckIsTurnedOffSoThatItHoldsNoWAL(t *testing.T) {
	t.Parallel()
	p := pgtest.Start(t, pgtest.Options{Settings: map[string]string{"summarize_wal": "on"}})
	conn := p.Conn(t, postgres.Superuser)
	var pid int
	require.Eventually(t, func() bool {
		pid, _ = strconv.Atoi(pgtest.Value(t, conn, "SELECT max(pid) FROM pg_stat_activity WHERE wait_event = 'WalSummarizerWal'"))
		return pid != 0
	}, time.Minute, 10*time.Millisecond)
	stopped, err := p.LimitSummaries(t.Context(), 8*wal.SegmentBytes)
	require.NoError(t, err)
	require.False(t, stopped)

	// It can't read on from a segment that is gone.
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	pgtest.Query(t, conn, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 16 << 20))")
	gone := pgtest.Value(t, conn, "SELECT pg_walfile_name(pg_current_wal_flush_lsn() - (12 << 20))")
	require.NoError(t, errors.Join(os.Remove(filepath.Join(p.Data.WALDir(), gone)), syscall.Kill(pid, syscall.SIGCONT)))
	pgtest.Query(t, conn, "CHECKPOINT")
	stopped, err = p.LimitSummaries(t.Context(), 8*wal.SegmentBytes)
	require.NoError(t, err)
	require.True(t, stopped)
	require.Eventually(t, func() bool { return pgtest.Value(t, conn, "SHOW summarize_wal") == "off" }, time.Minute, 10*time.Millisecond)
}

func TestAHoldForTheArchiveOutlastsACrashAndEndsAtOnceWhenReleased(t *testing.T) {
	t.Parallel()
	primary, _ := newShard(t, 0, map[string]string{"wal_keep_size": "0"})
	primary.value("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
	from, err := primary.HoldForArchive(primary.ctx, 0)
	require.NoError(t, err)
	from += 2 * wal.SegmentBytes
	session := primary.session(postgres.Superuser)
	pgtest.Query(t, session, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 8 << 20))")
	from, err = primary.HoldForArchive(primary.ctx, from)
	require.NoError(t, err)
	pgtest.Query(t, session, "CHECKPOINT")
	segment := func(at wal.LSN) string { return filepath.Join(primary.Data.WALDir(), wal.SegmentName(2, at)) }
	require.NoFileExists(t, segment(from-wal.SegmentBytes))

	primary.crashAndStart()
	primary.promote(3)
	pgtest.Query(t, primary.session(postgres.Superuser), "CHECKPOINT")
	require.FileExists(t, segment(from))
	require.NoError(t, primary.ReleaseArchive(primary.ctx))
	require.NoFileExists(t, segment(from))
}
