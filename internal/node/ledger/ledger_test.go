package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/wal"
)

// A snapshot is encoded only after further changes, as when a save is slow.
func TestASavedLedgerIsAsItWasAtItsSnapshot(t *testing.T) {
	const blocks = 3 * ChunkPages
	file := wal.File{Database: 5, Number: 16384}
	rapid.Check(t, func(t *rapid.T) {
		l := newLedger(1)
		var model [blocks]Entry
		change := func() {
			for range rapid.IntRange(0, 20).Draw(t, "changes") {
				block := rapid.Uint32Range(0, blocks-1).Draw(t, "block")
				if entry := Entry(rapid.IntRange(0, 5).Draw(t, "entry")); entry > 0 {
					l.relation(file).entries.set(block, entry)
					model[block] = entry
				} else {
					l.relation(file).truncate(block)
					clear(model[block:])
				}
			}
		}
		change()
		snapshot, then := l.snapshot(wal.Position{}), model
		change()
		data, err := snapshot.encode()
		require.NoError(t, err)
		saved, err := decode(data)
		require.NoError(t, err)
		loaded := saved.ledger()
		for block := range uint32(blocks) {
			require.Equal(t, [2]Entry{then[block], model[block]}, [2]Entry{loaded.relation(file).get(block), l.relation(file).get(block)})
		}
	})
}

func FuzzDecode(f *testing.F) {
	l := newLedger(1)
	l.relation(wal.File{Number: 1}).entries.set(200, 8)
	l.commit(7, 16)
	data, err := l.snapshot(wal.Position{}).encode()
	require.NoError(f, err)
	f.Add(data[:len(data)-crc32.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := binary.BigEndian.AppendUint32(body[:len(body):len(body)], crc32.ChecksumIEEE(body))
		if s, err := decode(data); err == nil {
			s.unseed()
			s.ledger()
		}
		data[0]++
		_, err := decode(data)
		require.Error(t, err)
	})
}
