package waltransfer

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wal"
)

// logs are a giver's, which ends at long, and the bytes of one that ends at short.
type logs struct {
	giver       datadir.Dir
	short, long wal.Position
	shorter     []byte
}

// newLogs leaves so many records of 100 kB between the two ends.
func newLogs(t *testing.T, records int) logs {
	pg := pgtest.Start(t, pgtest.Options{})
	conn := pg.Conn(t, postgres.Superuser)
	emit := func(count int) wal.Position {
		lsn, err := wal.ParseLSN(pgtest.Value(t, conn,
			fmt.Sprintf("SELECT max(pg_logical_emit_message(false, 'test', repeat('x', 100000), true)) FROM generate_series(1, %d)", count)))
		require.NoError(t, err)
		return wal.Position{Epoch: 2, LSN: lsn}
	}
	l := logs{giver: pg.Data, short: emit(1), long: emit(records)}
	l.shorter = l.tail(t, l.giver, l.short)
	return l
}

func (l logs) start() wal.LSN { return (l.short.LSN - 1).SegmentStart() }

func (l logs) tail(t *testing.T, data datadir.Dir, end wal.Position) []byte {
	log, err := readLog(data, l.start(), end)
	require.NoError(t, err)
	return log
}

func (l logs) taker(t *testing.T, log []byte) datadir.Dir {
	instance, err := postgres.Open(postgres.Config{Bin: pgtest.Bin(t), Dir: filepath.Join(t.TempDir(), "pg"), Log: pgtest.Logger(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, instance.Close()) })
	require.NoError(t, os.MkdirAll(instance.Data.WALDir(), 0o700))
	appender := instance.Data.Append(wal.Position{Epoch: l.short.Epoch, LSN: l.start()})
	require.NoError(t, appender.Write(l.start(), log))
	require.NoError(t, appender.Close())
	return instance.Data
}

func (l logs) take(held wal.Position) (*Transfer, error) {
	near, far := net.Pipe()
	defer func() { _ = near.Close() }()
	go func() {
		_, _ = Give(far, l.long, func(after wal.Position) (*Transfer, error) { return Read(l.giver, after, l.long) })
		_ = far.Close()
	}()
	return Take(near, func(wal.Position) wal.Position { return held })
}

func TestTransfersOnlyContinueALog(t *testing.T) {
	l := newLogs(t, 60)
	for _, held := range []wal.Position{{}, {Epoch: l.long.Epoch, LSN: l.long.LSN + 8}, {Epoch: l.short.Epoch - 1, LSN: l.short.LSN}} {
		_, err := l.take(held)
		require.Error(t, err, held)
	}

	first, err := l.take(l.short)
	require.NoError(t, err)
	other := slices.Clone(l.shorter)
	other[len(other)-1]++
	require.Error(t, first.AddTo(l.taker(t, other), l.short), "another log of that length")
	cut := wal.Position{Epoch: l.short.Epoch, LSN: l.short.LSN - 8}
	require.Error(t, first.AddTo(l.taker(t, l.shorter[:len(l.shorter)-8]), cut), "a log that has changed since")

	taker := l.taker(t, l.shorter)
	require.NoError(t, first.AddTo(taker, l.short))
	second, err := l.take(first.End)
	require.NoError(t, err)
	require.NoError(t, second.AddTo(taker, first.End))
	require.True(t, slices.Equal(l.tail(t, l.giver, l.long), l.tail(t, taker, l.long)))
	none, err := l.take(second.End)
	require.NoError(t, err)
	require.Nil(t, none)
}

func TestATransferIsVerifiedOnlyIfEveryRecordIsWhole(t *testing.T) {
	l := newLogs(t, 1)
	transfer, err := Read(l.giver, l.short, l.long)
	require.NoError(t, err)
	require.NoError(t, transfer.Verify())

	flipped := slices.Clone(transfer.WAL)
	flipped[bytes.LastIndex(flipped, []byte("xxxx"))]++
	for name, data := range map[string][]byte{"a bad byte": flipped, "cut short": transfer.WAL[:len(flipped)-8], "nothing": nil} {
		transfer.WAL = data
		require.Error(t, transfer.Verify(), name)
	}
}

func TestALogThatEndsWithASwitchOfSegmentsIsContinued(t *testing.T) {
	pg := pgtest.Start(t, pgtest.Options{})
	conn := pg.Conn(t, postgres.Superuser)
	emit := func(size int) wal.Position {
		lsn, err := wal.ParseLSN(pgtest.Value(t, conn, fmt.Sprintf("SELECT pg_logical_emit_message(false, 'test', repeat('x', %d), true)", size)))
		require.NoError(t, err)
		return wal.Position{Epoch: 2, LSN: lsn}
	}
	for range 2 { // the second is early in its segment
		emit(1)
		pgtest.Value(t, conn, "SELECT pg_switch_wal()")
	}
	l := logs{giver: pg.Data, short: emit(1), long: emit(wal.SegmentBytes)}
	l.short.LSN = l.short.LSN.SegmentStart()
	l.shorter = l.tail(t, l.giver, l.short)
	transfer, err := l.take(l.short)
	require.NoError(t, err)
	taker := l.taker(t, l.shorter)
	require.NoError(t, transfer.AddTo(taker, l.short))
	require.True(t, slices.Equal(l.tail(t, l.giver, l.long), l.tail(t, taker, l.long)))

	shared := l.short.LSN - transfer.from()
	transfer.WAL = slices.Delete(transfer.WAL, int(shared), int(shared+wal.SegmentBytes))
	transfer.After.LSN += wal.SegmentBytes
	require.Error(t, transfer.Verify(), "it begins within a record")
}
