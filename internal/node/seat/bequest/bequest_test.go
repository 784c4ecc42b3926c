package bequest

import (
	"crypto/rand"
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

const epoch = 2

func at(lsn int) wal.Position { return wal.Position{Epoch: epoch, LSN: wal.LSN(lsn)} }

func dataWith(t *testing.T, log []byte) datadir.Dir {
	instance, err := postgres.Open(postgres.Config{Bin: pgtest.Bin(t), Dir: filepath.Join(t.TempDir(), "pg"), Log: pgtest.Logger(t)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, instance.Close()) })
	require.NoError(t, os.MkdirAll(instance.Data.WALDir(), 0o700))
	appender := instance.Data.Append(at(0))
	require.NoError(t, appender.Write(0, log))
	require.NoError(t, appender.Close())
	return instance.Data
}

func TestABequestOnlyContinuesALog(t *testing.T) {
	const short, long = wal.SegmentBytes + 800, 3*wal.SegmentBytes + 400
	log := make([]byte, long)
	_, _ = rand.Read(log)
	giver := dataWith(t, log)
	take := func(held wal.Position) (*Bequest, error) {
		near, far := net.Pipe()
		defer func() { _ = near.Close() }()
		go func() { _ = Give(far, giver, at(long)) }()
		return Take(near, func(wal.Position) wal.Position { return held })
	}
	for _, held := range []wal.Position{{}, at(long + 8), {Epoch: epoch - 1, LSN: short}} {
		_, err := take(held)
		require.Error(t, err, held)
	}

	left, err := take(at(short))
	require.NoError(t, err)
	other := slices.Clone(log[:short])
	other[short-1]++
	require.Error(t, left.AddTo(dataWith(t, other), at(short)), "another log of that length")
	require.Error(t, left.AddTo(dataWith(t, log[:short-8]), at(short-8)), "a log that has changed since")

	heir := dataWith(t, log[:short])
	require.NoError(t, left.AddTo(heir, at(short)))
	var got []byte
	for len(got) < long {
		segment, err := read(heir, wal.LSN(len(got)), at(long))
		require.NoError(t, err)
		got = append(got, segment...)
	}
	require.True(t, slices.Equal(log, got))
}
