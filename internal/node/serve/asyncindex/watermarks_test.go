package asyncindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

func TestWhichShardsAreBehind(t *testing.T) {
	at := func(vouch uint64, position int) []wire.ShardPosition {
		return []wire.ShardPosition{{Shard: 1, Vouch: vouch, Position: wal.LSN(position)}}
	}
	none, second, both := []int(nil), []int{1}, []int{0, 1}
	for name, test := range map[string]struct {
		change func(*Watermarks, *wire.Watermark)
		demand wire.Demand
		behind []int
	}{
		"none is":                          {behind: none},
		"a position is covered":            {demand: wire.Demand{Positions: at(7, 100)}, behind: none},
		"a position is ahead":              {demand: wire.Demand{Positions: append(at(7, 101), at(7, 1)...)}, behind: second},
		"a position follows another vouch": {demand: wire.Demand{Positions: at(8, 1)}, behind: second},
		"everything is wanted":             {demand: wire.Demand{Everything: true}, behind: both},
		"a commit was met":                 {demand: wire.Demand{Met: at(7, 100)}, behind: both},
		"that commit is old":               {func(_ *Watermarks, m *wire.Watermark) { m.Calm = true }, wire.Demand{Met: at(7, 100)}, none},
		"it may be later":                  {func(_ *Watermarks, m *wire.Watermark) { m.Calm = true }, wire.Demand{Met: at(7, 101)}, both},
		"a part is long prepared":          {change: func(_ *Watermarks, m *wire.Watermark) { m.Unsettled = stalest }, behind: second},
		"there is no receipt":              {change: func(_ *Watermarks, m *wire.Watermark) { m.After = 0 }, behind: second},
		"the receipt is another primary's": {change: func(_ *Watermarks, m *wire.Watermark) { m.After = newWatermarks().Raise(0, nil) }, behind: second},
		"the receipt is forgotten": {change: func(w *Watermarks, _ *wire.Watermark) {
			for range keptReceipts {
				w.Raise(3, nil)
			}
		}, behind: second},
		"the boot clock has gone on": {change: func(w *Watermarks, m *wire.Watermark) { w.given[m.After%keptReceipts].boot -= duty.Moment(stalest) }, behind: second},
		"the wall clock has":         {change: func(w *Watermarks, m *wire.Watermark) { w.given[m.After%keptReceipts].wall -= stalest }, behind: second},
		"the hashes have moved":      {change: func(w *Watermarks, _ *wire.Watermark) { w.Raise(4, nil) }, behind: both},
	} {
		w := newWatermarks()
		mark := wire.Watermark{Through: at(7, 100)[0], Unsettled: time.Millisecond, After: w.Raise(3, nil)}
		w.Raise(3, []wire.Watermark{{After: mark.After}})
		if test.change != nil {
			test.change(w, &mark)
		}
		w.Raise(3, []wire.Watermark{mark})
		behind, lag := w.Behind(t.Context(), &Lookup{Demand: test.demand, Shards: 2, Kept: func(since owners.Tenure) bool { return since == 3 }})
		assert.Equal(t, test.behind, behind, name)
		if behind == nil {
			assert.GreaterOrEqual(t, lag, mark.Unsettled, name)
		}
	}
}

func TestALookupWaitsForManyShardsButNotForEver(t *testing.T) {
	w := newWatermarks()
	lookup := &Lookup{Shards: fewShards + 1, Kept: func(owners.Tenure) bool { return true }}
	began := time.Now()
	behind, _ := w.Behind(t.Context(), lookup)
	assert.Len(t, behind, lookup.Shards)
	assert.GreaterOrEqual(t, time.Since(began), patience*9/10)

	w.Raise(0, []wire.Watermark{{After: w.Raise(0, nil)}})
	behind, _ = w.Behind(t.Context(), lookup)
	assert.Len(t, behind, fewShards)
}
