package pulse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStrain(t *testing.T) {
	// Each L is a late tick, and each x one that is excused.
	for ticks, want := range map[string]string{
		"......":        "......",
		".L....":        ".xx...",
		"L.L...":        "xxxx..",
		"LL....":        "xxxx..",
		"LLLLLLLLLLLLL": "xxxxx.xxxxx.x",
	} {
		var strain Strain
		got := []byte(ticks)
		for i, tick := range ticks {
			late := time.Millisecond
			if tick == 'L' {
				late = 20 * time.Millisecond
			}
			if got[i] = '.'; strain.Excuses(late) {
				got[i] = 'x'
			}
		}
		require.Equal(t, want, string(got), ticks)
	}
}
