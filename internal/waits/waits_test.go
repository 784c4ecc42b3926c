package waits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEachWaitFallsInTheFirstBucketThatHoldsIt(t *testing.T) {
	for took, bucket := range map[time.Duration]int{0: 0, firstBound: 0, firstBound + 1: 1, time.Millisecond: 3, Bound(9) + 1: 10, time.Hour: Buckets - 1} {
		var m Meter
		m.Add(took, 3)
		assert.EqualValues(t, 3, m.Read().Counts[bucket], took)
		assert.Equal(t, 3*took, m.Read().Sum)
	}
}

func TestQuantiles(t *testing.T) {
	var m Meter
	m.Add(time.Millisecond, 98)
	m.Add(100*time.Millisecond, 2)
	assert.InDelta(t, 0.75, m.Read().Quantile(0.5).Seconds()*1000, 0.25)
	assert.InDelta(t, 96, m.Read().Quantile(0.99).Seconds()*1000, 32)
	assert.Zero(t, Reading{}.Quantile(0.99))
}

func TestAWaitCountsBeforeItEndsAndOnlyOnce(t *testing.T) {
	const pause = 5 * time.Millisecond
	var m Meter
	began := m.Begin()
	time.Sleep(pause)
	during := m.Read()
	assert.Zero(t, during.Count())
	assert.GreaterOrEqual(t, during.Spent(), pause)

	took := m.End(began)
	after := m.Read().Since(during)
	assert.EqualValues(t, 1, after.Count())
	assert.Equal(t, took, during.Spent()+after.Spent())
}

func BenchmarkWait(b *testing.B) {
	var m Meter
	for b.Loop() {
		m.End(m.Begin())
	}
}
