package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyFreeMessagesLingerAndOnlyAmongManySlowOnes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		gap  time.Duration
		took []time.Duration
		cost Cost
		want time.Duration
	}{
		"many slow ones":   {gap: ms, took: []time.Duration{32 * ms}, cost: Free, want: ms},
		"a backlog":        {gap: ms, took: []time.Duration{time.Second}, cost: Free, want: longestLinger},
		"in a block":       {gap: ms, took: []time.Duration{32 * ms}, cost: Retry},
		"few":              {gap: 5 * ms, took: []time.Duration{time.Second}, cost: Free},
		"quick":            {gap: ms, took: []time.Duration{3 * ms}, cost: Free},
		"a few long polls": {gap: ms, took: []time.Duration{ms, ms, time.Minute}, cost: Free},
	} {
		var l Lingering
		var patience time.Duration
		for i, now := 0, time.Now(); i < 1000; i, now = i+1, now.Add(c.gap) {
			l.Took(c.took[i%len(c.took)])
			patience = l.Patience(now, c.cost)
		}
		assert.InDelta(t, c.want, patience, float64(c.want/10), name)
	}
}
