package changes_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

func TestPositionsSortAsTheirTexts(t *testing.T) {
	positions := rapid.Custom(func(t *rapid.T) changes.Position {
		return changes.Position{Commit: wal.LSN(rapid.Uint64().Draw(t, "commit")), Ordinal: rapid.Uint32().Draw(t, "ordinal")}
	})
	rapid.Check(t, func(t *rapid.T) {
		p, q := positions.Draw(t, "p"), positions.Draw(t, "q")
		require.Equal(t, p.Compare(q), strings.Compare(p.String(), q.String()))
		parsed, err := changes.ParsePosition(p.String())
		require.NoError(t, err)
		require.Equal(t, p, parsed)
	})
	for _, text := range []string{"", "0/16B3748", "000000000187f478-00000001", "000000000187F478_00000001", "+00000000187F478-00000001"} {
		_, err := changes.ParsePosition(text)
		require.Error(t, err, text)
	}
}

func FuzzReadBlock(f *testing.F) {
	f.Add([]byte(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(8), Definitions: 3}, []byte("{}\n"))))
	f.Fuzz(func(t *testing.T, input []byte) {
		if block, err := changes.ReadBlock(bytes.NewReader(input), nil); err == nil {
			require.Equal(t, block, changes.NewBlock(block.Kind(), block.Tip(), block.Body()))
		}
	})
}
