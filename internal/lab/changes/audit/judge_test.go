package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/wal"
)

const events = "public.onsale_events"

func line(commit wal.LSN, ordinal uint32, last bool, fields string) string {
	return fmt.Sprintf(`{"shard":0,"position":"%s","table":%q,%s,"snapshot":%t,"last":%t}`+"\n",
		changes.Position{Commit: commit, Ordinal: ordinal}, events, fields, commit%2 == 1, last)
}

func row(op changes.Op, id, remaining int) string {
	return fmt.Sprintf(`"op":%q,"key":{"id":%d},"after":{"id":%[2]d,"remaining":%d}`, op, id, remaining)
}

// honest is a snapshot of one row, and three transactions.
func honest() []string {
	return []string{
		line(7, 1, false, `"op":"schema","definition":{"key":["id"],"columns":[{"name":"id"},{"name":"remaining"}]}`),
		line(7, math.MaxUint32, true, row(changes.Insert, 1, 9)),
		line(16, 1, false, row(changes.Insert, 2, 5)),
		line(16, 2, false, row(changes.Insert, 3, 5)),
		line(16, 3, true, row(changes.Update, 1, 8)),
		line(24, 1, true, row(changes.Update, 1, 7)),
		line(32, 1, true, row(changes.Insert, 4, 5)),
	}
}

// verdict judges a stream, a second consumer's delivery of its last three
// transactions, and the copy against the rows that honest leaves.
func verdict(first, second []string) error {
	s := &shard{judge: newJudges(&Rules{Updates: SaleUpdates})(0)}
	for _, lines := range [][]string{first, second} {
		if err := s.judge.take(changes.Batch{Text: []byte(strings.Join(lines, "")), Through: changes.Reached(48)}); err != nil {
			return err
		}
		s.judge.resume(changes.Reached(8))
	}
	counts := tally{events: {}}
	for id, remaining := range []int{7, 5, 5, 5} {
		counts[events][Row{"id": id + 1, "remaining": remaining}.String()]++
	}
	if err := s.subtractFrom(counts, nil); err != nil {
		return err
	}
	if found := differences(events, counts[events], nil); found != nil {
		return fmt.Errorf("%s", found)
	}
	return nil
}

func TestEachKindOfWrongStreamIsFound(t *testing.T) {
	require.NoError(t, verdict(honest(), honest()[2:]))
	with := func(i, j int, lines ...string) []string { return slices.Replace(honest(), i, j, lines...) }

	for want, stream := range map[string][]string{
		"missing from the replay":       with(6, 7),
		"in the replay, but not stored": with(7, 7, line(40, 1, true, row(changes.Insert, 5, 5))),
		"lines are missing after":       with(3, 4),
		`has the wrong "last"`:          with(4, 5),
		"out of order":                  with(5, 7, honest()[6], honest()[5]),
		"no transaction turns":          with(4, 6, line(16, 3, true, row(changes.Update, 1, 7)), line(24, 1, true, row(changes.Update, 1, 8))),
		"has the key":                   with(7, 7, line(40, 1, true, row(changes.Insert, 4, 5))),
		"has no row with the key":       with(7, 7, line(40, 1, true, row(changes.Update, 6, 5))),
		"has not ended the transaction": with(6, 7, line(32, 1, false, row(changes.Insert, 4, 5))),
	} {
		require.ErrorContains(t, verdict(stream, stream[2:]), want)
	}
	for want, repeat := range map[string][]string{
		"other content":            with(6, 7, line(32, 1, true, row(changes.Insert, 4, 6))),
		"where an earlier one got": with(5, 6),
		"resumed consumer missed":  with(6, 7),
		"had passed it":            with(7, 7, line(40, 1, true, row(changes.Insert, 5, 5))),
	} {
		require.ErrorContains(t, verdict(honest(), repeat[2:]), want)
	}
}
