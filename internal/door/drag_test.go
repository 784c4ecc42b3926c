package door

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
)

func TestARouterThatAnswersLateKeepsASmallerShare(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		zone        string
		a, others   time.Duration
		least, most int64
	}{
		"a little later":         {a: 12 * ms, others: 10 * ms, least: 10, most: 10},
		"twice as late":          {a: 18 * ms, others: 9 * ms, least: 3, most: 8},
		"far later":              {a: 15 * ms, least: 0, most: 2},
		"in the door's own zone": {zone: "a", a: 15 * ms, least: 0, most: 2},
		"sooner":                 {others: 15 * ms, least: 10, most: 10},
	} {
		withRouters(t, c.zone, "a b c", protocol.Free, func(d *Door, routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
			delay := func(a, others time.Duration) {
				routers["a"].delay.Store(int64(a))
				routers["b"].delay.Store(int64(others))
				routers["c"].delay.Store(int64(others))
			}
			before := after(settleTime)[0]
			delay(c.a, c.others)
			share := after(20 * time.Second)[0]
			assert.True(t, share >= c.least && share <= c.most, "%s: it has %d", name, share)
			moves := d.counts.atRest.Load()
			after(5 * time.Second)
			assert.LessOrEqual(t, d.counts.atRest.Load(), moves+1, "%s: they swing to and fro", name)
			delay(0, 0)
			require.GreaterOrEqual(t, after(shareTime + 5*time.Second)[0], before*2/3, name)
		})
	}
}
