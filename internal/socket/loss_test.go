package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALossThatThePeerNeverDeniesShortensTheTimers(t *testing.T) {
	var link timers
	var shortened []bool
	now, at := time.Now(), func(when time.Time) func() time.Time { return func() time.Time { return when } }
	for _, lost := range []uint32{0, 1, 0, 1, 1, 2} {
		now = now.Add(lookInterval)
		for !link.short && !link.suspected && link.writes < lookWrites-1 {
			require.False(t, link.shorten(at(now), nil), "it looks only after several writes")
		}
		shortened = append(shortened, link.shorten(at(now), func() (uint32, uint32) { return 100, lost }))
		require.False(t, link.shorten(at(now.Add(time.Millisecond)), nil), "it looks only now and then")
	}
	require.Equal(t, []bool{false, false, false, false, true, false}, shortened)
}
