package setting

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDuration(f *testing.F) {
	for _, seed := range []string{"0", "1.5 s", "24d", "99999999999999999999d", "."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, ok := parseDuration(text); ok {
			again, ok := parseDuration(formatDuration(parsed))
			require.True(t, ok)
			require.Equal(t, parsed, again)
		}
	})
}
