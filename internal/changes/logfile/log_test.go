package logfile_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/logfile"
	"zoneproof/internal/wal"
)

var (
	limits = logfile.Limits{Age: time.Hour, Bytes: 1 << 20}
	origin = changes.Tip{Through: changes.Reached(8), Definitions: 7}
)

// Transaction n has three lines, of 10 kB in all.
func at(n, ordinal int) changes.Position {
	return changes.Position{Commit: wal.LSN(16 * n), Ordinal: uint32(ordinal)}
}

func transaction(n int) changes.Block {
	var text []byte
	for ordinal := 1; ordinal <= 3; ordinal++ {
		text = fmt.Appendf(text, `{"shard":0,"position":"%s","table":"%s"}`+"\n", at(n, ordinal), strings.Repeat("x", 3300))
	}
	return changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(wal.LSN(16*n + 8)), Definitions: uint64(n)}, text)
}

func open(t require.TestingT, dir string) *logfile.Log {
	log, err := logfile.Open(dir, limits)
	require.NoError(t, err)
	return log
}

func filled(t require.TestingT, dir string, transactions int) *logfile.Log {
	log := open(t, dir)
	require.NoError(t, log.Reset(origin))
	for n := 1; n <= transactions; n++ {
		require.NoError(t, log.Append(transaction(n)))
	}
	return log
}

func drain(reader *logfile.Reader) (positions []string, _ error) {
	for {
		block, _, err := reader.Next()
		if block == nil {
			return positions, err
		}
		for line := range block.Batch().Lines() {
			positions = append(positions, string(line.PositionText()))
		}
	}
}

func read(log *logfile.Log, after changes.Position) ([]string, error) {
	reader, err := log.Read(after)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	return drain(reader)
}

// between lists the positions after one, up to the end of a transaction.
func between(after changes.Position, last int) (positions []string) {
	for i := 3; i < 3*(last+1); i++ {
		if p := at(i/3, i%3+1); after.Before(p) {
			positions = append(positions, p.String())
		}
	}
	return positions
}

func segments(t require.TestingT, dir string) (paths []string, size int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "0*"))
	require.NoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		size += info.Size()
	}
	return paths, size
}

func TestAReaderGetsAllThatFollowsOrAnError(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, filled(t, dir, 300).Close())
	log := open(t, dir)
	_, size := segments(t, dir)
	require.InDelta(t, limits.Bytes, size, float64(limits.Bytes)/8)
	rapid.Check(t, func(t *rapid.T) {
		after := at(rapid.IntRange(1, 310).Draw(t, "transaction"), rapid.IntRange(0, 4).Draw(t, "ordinal"))
		positions, err := read(log, after)
		if after.Before(log.Floor()) {
			require.ErrorIs(t, err, changes.ErrGone)
			return
		}
		require.NoError(t, err)
		require.Equal(t, between(after, 300), positions)
	})
	oldest, err := read(log, changes.Position{})
	require.NoError(t, err)
	require.Equal(t, between(log.Floor(), 300), oldest)
}

func TestAStalledReaderHoldsNothingBack(t *testing.T) {
	log := filled(t, t.TempDir(), 1)
	reader, err := log.Read(changes.Position{})
	require.NoError(t, err)
	first, _, err := reader.Next()
	require.NoError(t, err)
	require.Equal(t, origin, first.Tip())
	for n := 2; n <= 300; n++ {
		require.NoError(t, log.Append(transaction(n)))
	}
	positions, err := drain(reader)
	require.ErrorIs(t, err, changes.ErrGone)
	require.Equal(t, between(origin.Through, len(positions)/3), positions)
}

func TestAReaderNeverCrossesAReset(t *testing.T) {
	log := filled(t, t.TempDir(), 2)
	reader, err := log.Read(at(2, 3))
	require.NoError(t, err)
	require.NoError(t, log.Reset(transaction(5).Tip()))
	require.NoError(t, log.Append(transaction(6)))
	_, err = drain(reader)
	require.ErrorIs(t, err, changes.ErrGone)
	require.Error(t, log.Append(transaction(6)), "a block must extend the log")
}

func TestOldLinesGoFromAnIdleLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := filled(t, t.TempDir(), 20)
		for range 2 {
			positions, err := read(log, origin.Through)
			require.NoError(t, err)
			require.Len(t, positions, 60)
			time.Sleep(limits.Age * 6 / 10)
			_, err = log.Sync()
			require.NoError(t, err)
		}
		_, err := read(log, origin.Through)
		require.NoError(t, err, "this machine's clock may be wrong")
		require.Equal(t, at(20, 3), log.Expired())
		log.Second(at(20, 3))
		_, err = log.Sync()
		require.NoError(t, err)
		_, err = read(log, at(20, 2))
		require.ErrorIs(t, err, changes.ErrGone)
		positions, err := read(log, at(20, 3))
		require.NoError(t, err, "a consumer that has every line has missed nothing")
		require.Empty(t, positions)
	})
}

func TestOldLinesGoThoughNoSegmentCanBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		log := filled(t, dir, 20)
		next := filepath.Join(dir, at(20, 3).String()+".log")
		require.NoError(t, os.Mkdir(next, 0o700)) // which stands for a full disk
		time.Sleep(2 * limits.Age)
		log.Second(at(20, 3))
		require.Error(t, log.Append(transaction(21)))
		require.True(t, origin.Through.Before(log.Floor()), "nothing was freed")
		require.NoError(t, os.Remove(next))
		require.NoError(t, log.Append(transaction(21)))
	})
}

func TestATornEndIsCutOff(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		dir := t.TempDir()
		require.NoError(r, filled(r, dir, 10).Close())
		paths, _ := segments(r, dir)
		last, err := os.ReadFile(paths[len(paths)-1])
		require.NoError(r, err)
		kept := rapid.IntRange(0, len(last)).Draw(r, "kept")
		torn := slices.Concat(last[:kept], rapid.SliceOfN(rapid.Byte(), 0, 50).Draw(r, "garbage"))
		require.NoError(r, os.WriteFile(paths[len(paths)-1], torn, 0o600))

		log := open(r, dir)
		defer func() { require.NoError(r, log.Close()) }()
		tip, _ := log.Tip()
		require.GreaterOrEqual(r, tip.Definitions, uint64(7), "the first segment was whole")
		for n := int(tip.Definitions) + 1; n <= 12; n++ {
			require.NoError(r, log.Append(transaction(n)))
		}
		positions, err := read(log, origin.Through)
		require.NoError(r, err)
		require.Equal(r, between(origin.Through, 12), positions)
	})
}

func TestALargeBlockIsReadFromTheFile(t *testing.T) {
	dir := t.TempDir()
	log := filled(t, dir, 1)
	small := transaction(2)
	huge := fmt.Sprintf(`{"shard":0,"position":"%s","table":"%s"}`+"\n", at(2, 4), strings.Repeat("x", 2*changes.SmallBytes))
	large := changes.NewBlock(changes.KindLines, small.Tip(), append(small.Body(), huge...))
	require.NoError(t, log.Append(large))
	next := func(after changes.Position) (changes.Block, io.Reader, error) {
		reader, err := log.Read(after)
		require.NoError(t, err)
		t.Cleanup(func() { _ = reader.Close() })
		block, _, err := reader.Next()
		if err != nil {
			return nil, nil, err
		}
		return block, reader.Rest(), nil
	}

	header, rest, err := next(transaction(1).Tip().Through)
	require.NoError(t, err)
	require.Len(t, header, changes.HeaderBytes)
	whole, err := changes.ReadBlock(io.MultiReader(bytes.NewReader(header), rest), nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, whole))

	part, rest, err := next(at(2, 3))
	require.NoError(t, err)
	require.Nil(t, rest)
	require.True(t, huge == string(part.Body()))

	paths, _ := segments(t, dir)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("y"), changes.SmallBytes)
	require.NoError(t, errors.Join(err, file.Close()))
	_, _, err = next(transaction(1).Tip().Through)
	require.ErrorIs(t, err, changes.ErrDamaged)
}

func TestDamageIsNeverServed(t *testing.T) {
	dir := t.TempDir()
	log := filled(t, dir, 30)
	paths, _ := segments(t, dir)
	content, err := os.ReadFile(paths[1])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(paths[1], content, 0o600))

	_, err = read(log, origin.Through)
	require.ErrorIs(t, err, changes.ErrDamaged)
	_, err = read(log, origin.Through)
	require.ErrorIs(t, err, changes.ErrGone)
	positions, err := read(log, log.Floor())
	require.NoError(t, err)
	require.Equal(t, between(at(14, 3), 30), positions)
}

func TestNoReaderCrossesAHole(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing":            os.Remove,
		"empty":              func(path string) error { return os.Truncate(path, 0) },
		"cut between blocks": func(path string) error { return os.Truncate(path, int64(changes.HeaderBytes+len(transaction(8)))) },
	} {
		for _, after := range []changes.Position{{}, origin.Through, at(10, 1)} {
			dir := t.TempDir()
			require.NoError(t, filled(t, dir, 30).Close())
			paths, _ := segments(t, dir)
			require.NoError(t, damage(paths[1]))
			log := open(t, dir)

			positions, err := read(log, after)
			require.Error(t, err, name)
			require.Equal(t, between(after, len(positions)/3), positions, name)
			positions, err = read(log, changes.Position{})
			require.NoError(t, err)
			require.Equal(t, between(at(14, 3), 30), positions, name)
		}
	}
}

func TestAReaderOfLateLinesDoesNotReadTheirWholeSegment(t *testing.T) {
	const last = 100
	dir := t.TempDir()
	log, err := logfile.Open(dir, logfile.DefaultLimits)
	require.NoError(t, err)
	require.NoError(t, log.Reset(origin))
	for n := 1; n <= last; n++ {
		require.NoError(t, log.Append(transaction(n)))
	}
	readAllFrom := func(first int) {
		for i := 5 * first; i < 5*(last+2); i++ {
			positions, err := read(log, at(i/5, i%5))
			require.NoError(t, err)
			require.Equal(t, between(at(i/5, i%5), last), positions)
		}
	}
	readAllFrom(1)
	paths, _ := segments(t, dir)
	require.Len(t, paths, 1)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 1000))
	require.NoError(t, errors.Join(err, file.Close()))
	readAllFrom(last / 2)
}
