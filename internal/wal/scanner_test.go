package wal_test

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/wal"
)

// sample returns the first pages of a real segment, and where some of its records end.
func sample(t testing.TB) (start wal.LSN, data []byte, ends []wal.LSN) {
	w := newWriter(t, nil)
	w.run("SELECT pg_switch_wal()")
	for _, size := range []int{0, 100, page - 300, 1, 2 * page, 7} {
		ends = append(ends, w.emit(size))
		w.run("BEGIN; SAVEPOINT s; SELECT pg_logical_emit_message(true, 'tag', 'x'); COMMIT")
	}
	start, end := ends[0]-ends[0]%wal.SegmentBytes, w.flushed()
	w.Server.Kill()
	data, err := os.ReadFile(w.segment(start))
	require.NoError(t, err)
	return start, data[:end-start], ends
}

// scan feeds data in pieces, and returns the ends of the records.
func scan(t require.TestingT, start wal.LSN, data []byte, pieceBytes int) (ends []wal.LSN, _ error) {
	scanner, err := wal.NewScanner(start)
	require.NoError(t, err)
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := scanner.Feed(piece, func(record *wal.Record) { ends = append(ends, record.End) }); err != nil {
			return ends, err
		}
	}
	require.Equal(t, start+wal.LSN(len(data)), scanner.At())
	return ends, nil
}

func TestScannerFindsTheSameRecordsFromAnyPageInAnyPieces(t *testing.T) {
	t.Parallel()
	start, data, known := sample(t)
	all, err := scan(t, start, data, len(data))
	require.NoError(t, err)
	require.Subset(t, all, known)
	require.Equal(t, start+wal.LSN(len(data)), all[len(all)-1])

	rapid.Check(t, func(t *rapid.T) {
		skipped := page * rapid.IntRange(0, len(data)/page).Draw(t, "pages")
		from := start + wal.LSN(skipped)
		ends, err := scan(t, from, data[skipped:], rapid.IntRange(1, 2*page).Draw(t, "piece"))
		require.NoError(t, err)
		require.Equal(t, slices.DeleteFunc(slices.Clone(all), func(end wal.LSN) bool { return end <= from }), ends)
	})
	_, err = wal.NewScanner(start + 8)
	require.ErrorIs(t, err, wal.ErrInvalid)
}

// Damage may end the log early, but never yields a record that wasn't written.
func FuzzScanner(f *testing.F) {
	start, data, _ := sample(f)
	all, err := scan(f, start, data, len(data))
	require.NoError(f, err)
	for _, at := range []uint16{0, 8, 40, 48, 60, 70, page, page + 2, page + 16, 2*page + 100} {
		f.Add(at, []byte{0xff, 0xff, 0xff, 0xff}, uint16(100))
	}
	f.Fuzz(func(t *testing.T, at uint16, damage []byte, pieceBytes uint16) {
		damaged := slices.Clone(data)
		offset := int(at) % len(data)
		copy(damaged[offset:], damage)
		ends, err := scan(t, start, damaged, int(pieceBytes)+1)
		if err != nil {
			require.ErrorIs(t, err, wal.ErrInvalid)
		}
		// The first page's header alone says where the first record starts.
		if offset >= 24 && len(ends) > 0 {
			require.Equal(t, all[:len(ends)], ends)
		}
	})
}

// A checksum stops random damage early, so this gives any body a sound frame.
func FuzzRecordBodies(f *testing.F) {
	const (
		start                              = wal.LSN(wal.SegmentBytes)
		pageHeaderBytes, recordHeaderBytes = 40, 24
		transactions, messages             = 1, 21
	)
	f.Add(true, byte(0), []byte("\xff\x20\x00\x00\x00\x00\x01"+string(make([]byte, 19))+"tag\x00body"))
	f.Add(false, byte(0x80), []byte("\xfc1234\xfe1234timestam\x03\x00\x00\x00database\xff\xff\xff\xff1234"))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, isMessage bool, info byte, body []byte) {
		body = body[:min(len(body), page/2)]
		data, native := make([]byte, page), binary.NativeEndian
		native.PutUint16(data, 0xD118)
		native.PutUint64(data[8:], uint64(start))
		record := data[pageHeaderBytes:]
		native.PutUint32(record, uint32(recordHeaderBytes+len(body)))
		if record[16], record[17] = info, transactions; isMessage {
			record[17] = messages
		}
		copy(record[recordHeaderBytes:], body)
		native.PutUint32(record[20:], crc32.Checksum(slices.Concat(body, record[:20]), crc32.MakeTable(crc32.Castagnoli)))
		require.NoError(t, os.WriteFile(filepath.Join(dir, wal.SegmentName(wal.FoundingEpoch, start)), data, 0o600))

		end, err := wal.Dir(dir).End()
		require.NoError(t, err)
		require.NoError(t, wal.Dir(dir).Messages(t.Context(), end.Epoch, start, end.LSN, "tag", func(message wal.Message) {
			require.True(t, isMessage)
			require.Contains(t, string(body), "tag\x00"+string(message.Content))
		}))
	})
}
