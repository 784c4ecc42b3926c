package changes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
)

func TestNoEraGivesAnothersPositions(t *testing.T) {
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	var none Eras
	lost, first := none.Begin(2000, 2000, now), none.Begin(1000, 1000, now.Add(time.Second))
	second := first.Begin(3000, 3000, time.Time{}) // a clock that has gone back

	var last Position
	for _, p := range []Position{Reached(1000), {Commit: 1000, Ordinal: 1}, Reached(3000), {Commit: 3000, Ordinal: 1}, Reached(4000)} {
		shown := second.Show(p)
		require.True(t, last.Before(shown))
		require.Equal(t, p.Commit%alignment, shown.Commit%alignment)
		last = shown

		for eras, kept := range map[*Eras]bool{&none: p.Commit < 1000, &lost: p.Commit < 1000, &first: p.Commit < 3000, &second: true} {
			found, ok := second.Find(eras.Show(p))
			require.Equal(t, kept, ok, "%s of %v", p, *eras)
			require.True(t, !ok || found == p)
		}
	}
	require.EqualValues(t, 1000, second.Shared(lost))
	require.EqualValues(t, 3000, first.Shared(second))

	earlier := second.Begin(501, 4000, time.Time{})
	require.EqualValues(t, 1000, second.End(0))
	require.EqualValues(t, 3000, second.End(first[0].Base))
	require.EqualValues(t, 501, earlier.End(first[0].Base))
	require.Greater(t, second.End(second[1].Base), last.Commit)
	require.True(t, last.Before(earlier.Show(Position{Commit: 504, Ordinal: 1})))
	for lsn, kept := range map[wal.LSN]bool{496: true, 504: false, 2000: false, 3504: false} {
		_, ok := earlier.Find(second.Show(Reached(lsn)))
		require.Equal(t, kept, ok, lsn)
	}
}
