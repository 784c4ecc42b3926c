package changes_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
)

func TestTheLastLineIsFoundWhateverItsLength(t *testing.T) {
	for length := range 3000 {
		last := strings.Repeat("x", length) + "\n"
		require.Equal(t, last, string(changes.LastLine([]byte(last))))
		require.Equal(t, last, string(changes.LastLine([]byte("\n"+last+last))))
	}
}
