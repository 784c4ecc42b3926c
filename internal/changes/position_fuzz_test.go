package changes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A position has one spelling, or texts would not sort as positions do.
func FuzzParsePosition(f *testing.F) {
	f.Add(Position{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := ParsePosition(text); err == nil {
			require.Equal(t, text, parsed.String())
		}
	})
}
