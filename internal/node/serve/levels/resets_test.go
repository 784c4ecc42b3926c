package levels

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/waits"
	"zoneproof/internal/wire"
)

func TestAResetOutdatesOnlyOthersEarlierDrawsForItsTables(t *testing.T) {
	var resets Resets
	var holder, other Resetter
	drawn := func(table string) *wire.Drawn {
		time.Sleep(time.Microsecond)
		return &wire.Drawn{Table: table, At: waits.Now()}
	}
	resets.Begin(&holder, []string{"a"})
	early := drawn("a")
	assert.False(t, resets.Outdates(early, &holder))
	assert.False(t, resets.Outdates(drawn("b"), &other))
	resets.End(&holder)
	assert.True(t, resets.Outdates(early, &other))
	assert.False(t, resets.Outdates(drawn("a"), &other))

	resets.Begin(&holder, []string{"a"})
	assert.True(t, resets.Outdates(drawn("a"), &other), "the holder has lost its lock")
	again := drawn("a")
	resets.End(&holder)
	assert.False(t, resets.Outdates(again, &other))
}

func TestADelayedRequestKeepsTheAgeOfItsDraws(t *testing.T) {
	const second, ahead = waits.Moment(time.Second), waits.Moment(time.Hour)
	var clock RoutersClock
	clock.Translate(&wire.Request{Sent: second}, ahead+second)
	drawn := &wire.Drawn{At: 2 * second}
	clock.Translate(&wire.Request{Sent: 3 * second, Steps: []wire.Step{{Drawn: drawn}}}, ahead+8*second)
	assert.InDelta(t, float64(ahead+2*second), float64(drawn.At), float64(10*time.Millisecond))
}
