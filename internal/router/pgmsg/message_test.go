package pgmsg

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzMessages checks that any bytes from a node split into whole messages.
func FuzzMessages(f *testing.F) {
	f.Add([]byte(TextColumns("a")))
	f.Add([]byte{'T', 0, 0, 0, 6, 0, 9, 'C', 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		joined := []byte{}
		for m := range Messages(data) {
			joined = AppendMessage(joined, m.Kind(), m.Body()...)
			for _, c := range Columns(m) {
				require.Len(t, c, ColumnBytes)
			}
		}
		require.Equal(t, string(data[:len(joined)]), string(joined))
	})
}
