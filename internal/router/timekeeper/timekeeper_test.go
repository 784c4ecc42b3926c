package timekeeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// hear has a request take the second before noon.
func hear(k *Keeper, outcome wire.Outcome, ahead time.Duration) {
	k.Hear(&wire.Reply{Outcome: outcome, Time: noon.Add(ahead).UnixMicro()}, noon.Add(-time.Second), noon)
}

func TestAnEstimateLeavesTheRoutersClockOnlyIfAShardRulesThatOut(t *testing.T) {
	for ahead, want := range map[time.Duration]time.Duration{-time.Second / 2: 0, time.Hour: time.Hour, -time.Hour: time.Second - time.Hour} {
		var k Keeper
		require.WithinDuration(t, noon, k.Estimate(noon), 0)
		hear(&k, wire.Done, ahead)
		require.Equal(t, time.Minute+want, k.Estimate(noon.Add(time.Minute)).Sub(noon))
	}
}

func TestOnlyARetryLetsTimeGoBack(t *testing.T) {
	var k Keeper
	hear(&k, wire.Done, time.Hour)
	hear(&k, wire.Done, 0)
	require.Zero(t, k.Floor(), "no statement has asked the time")
	k.GiveShards()
	hear(&k, wire.Done, 0)
	hear(&k, wire.Failed, time.Hour-time.Second)
	k.Fail(true)
	hear(&k, wire.Failed, 0)
	k.Fail(false)
	require.Equal(t, time.Hour, k.Estimate(noon).Sub(noon))
	hear(&k, wire.Failed, 0)
	k.Fail(true)
	k.GiveShards()
	require.WithinDuration(t, noon, k.Estimate(noon), 0)
}

func TestAnAdoptedFloorIsDoubtedUntilAShardBearsItOut(t *testing.T) {
	var k Keeper
	k.Adopt(noon.Add(time.Hour), noon)
	hear(&k, wire.Failed, 0)
	k.Fail(false)
	require.True(t, k.Doubtful())
	hear(&k, wire.Done, time.Hour)
	require.False(t, k.Doubtful())
}
