package expire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/wal"
)

func TestNoOneWrongClockRemovesTooMuch(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		// These count days from now.
		finished []int
		through  int
		want     []string
	}{
		"true clocks":           {[]int{-10, -9, -8, -3}, 0, []string{"c", "d"}},
		"a node's is ahead":     {[]int{-5, -4, -3, 30}, 30, []string{"a", "b", "c", "d"}},
		"a node's was behind":   {[]int{-5, -4, -30, -2}, 0, []string{"a", "b", "c", "d"}},
		"the command's is past": {[]int{-35, -34, -33, -32}, -30, []string{"a", "b", "c", "d"}},
		"a parent stays":        {[]int{-10, -9, -3, -2}, 0, []string{"a", "b", "c", "d"}},
	} {
		t.Run(name, func(t *testing.T) {
			place, ctx, now := t.TempDir(), t.Context(), time.Now()
			s, err := store.ForWriting(backup.Settings{Place: place}, "one")
			require.NoError(t, err)
			head := backup.Head{
				Lineage: backup.Lineage{Cluster: "one"}, Span: backup.Span("shard-0/" + backup.NameAt(now)), Shards: 1,
				End: 9 * wal.SegmentBytes, Through: now.Add(time.Duration(c.through) * day),
			}
			for i, days := range c.finished {
				base := backup.Base{Name: string(rune('a' + i)), Start: wal.LSN(i) * wal.SegmentBytes, Finished: now.Add(time.Duration(days) * day)}
				if i%2 == 1 {
					base.Parent = head.Bases[i-1].Name
				}
				head.Bases = append(head.Bases, base)
				require.NoError(t, s.Put(ctx, head.Span.Base(base.Name, "part"), nil, 0))
			}
			require.NoError(t, s.PutHead(ctx, head))
			require.NoError(t, Run(ctx, backup.Source{Place: place}, 7*day, func(Outcome) {}))
			left, err := s.Names(ctx, head.Span.Base())
			require.NoError(t, err)
			require.Equal(t, c.want, left)
		})
	}
}
