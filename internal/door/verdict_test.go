package door

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
	"zoneproof/internal/terse"
)

func TestSessionsLeaveALostZoneAtOnceIfTheDoorMissesItToo(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses []string
		delay     time.Duration
		fitness   protocol.Fitness
		want      [3]int64
	}{
		"its router is silent":        {witnesses: []string{"b", "c"}, delay: time.Hour, want: withoutA},
		"its router misses the other": {witnesses: []string{"b", "c"}, fitness: protocol.Fading, want: withoutA},
		"its router answers":          {witnesses: []string{"b", "c"}, want: even},
		"only one zone reports it":    {witnesses: []string{"b"}, delay: time.Hour, want: even},
	} {
		withSessions(t, "", func(routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
			require.Equal(t, even, after(time.Second), name)
			routers["a"].say(protocol.Status{Fitness: c.fitness})
			for _, zone := range c.witnesses {
				routers[zone].say(protocol.Status{Silent: "a"})
			}
			routers["a"].delay.Store(int64(c.delay))
			defer routers["a"].delay.Store(0)
			assert.Equal(t, c.want, after(6*tick), name)
		})
	}
}

const twoInEachZone = "a1 a2 b1 b2 c1 c2"

func silence(routers ...*fakeRouter) (end func()) {
	set := func(delay time.Duration) {
		for _, r := range routers {
			r.delay.Store(int64(delay))
		}
	}
	set(time.Hour)
	return func() {
		set(0)
		time.Sleep(tick) // for their readers to wake
	}
}

func TestBlocksLeaveAZoneWhoseRoutersAreAllSilentAndTryNoOtherThere(t *testing.T) {
	withRouters(t, "a", twoInEachZone, protocol.Retry, func(d *Door, routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		require.Equal(t, [3]int64{30}, after(time.Second))
		defer silence(routers["a1"], routers["a2"])()
		assert.Zero(t, after(160 * time.Millisecond)[0])
		assert.EqualValues(t, 30, lanesOpenedIn(d, "a"))
	})
}

func lanesOpenedIn(d *Door, zone string) (count protocol.LaneID) {
	for _, t := range *d.trunks.Load() {
		if t.mu.Lock(); t.Zone == zone {
			count += t.lastLane
		}
		t.mu.Unlock()
	}
	return count
}

func TestBlocksWaitLongerForOneSilentRouterOfSeveral(t *testing.T) {
	withRouters(t, "a", twoInEachZone, protocol.Retry, func(d *Door, routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		require.Equal(t, [3]int64{30}, after(time.Second))
		defer silence(routers["a1"])()
		after(160 * time.Millisecond)
		assert.Zero(t, d.counts.atRest.Load()+d.counts.atWork.Load())
	})
}

func TestNoVerdictMovesACommitThatCouldNotBeFound(t *testing.T) {
	withRouters(t, "a", twoInEachZone, protocol.Doubt, func(_ *Door, routers map[string]*fakeRouter, after func(time.Duration) [3]int64) {
		require.Equal(t, [3]int64{30}, after(time.Second))
		defer silence(routers["a1"], routers["a2"])()
		routers["b1"].say(protocol.Status{Silent: "a"})
		routers["c1"].say(protocol.Status{Silent: "a"})
		assert.Equal(t, [3]int64{30}, after(time.Second))
		assert.Zero(t, after(100 * time.Millisecond)[0])
	})
}

func TestADoorThatIsShortOfCPUExcusesOnlyAZoneThatOthersHear(t *testing.T) {
	const lateTick = 25 * time.Millisecond
	for name, c := range map[string]struct {
		others protocol.Status
		ticks  int
		want   protocol.Cost
	}{
		"the routers report it": {others: protocol.Status{Silent: "a"}, ticks: 5, want: protocol.Retry},
		"none hears it":         {ticks: 8, want: protocol.Retry},
		"they hear it":          {others: protocol.Status{Hears: [3]string{"a"}}, ticks: 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, routers := doorTo(twoInEachZone, protocol.Retry)
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			d.keepLinks(ctx, &running)
			time.Sleep(tick)
			routers["b1"].say(c.others)
			routers["c1"].say(c.others)
			defer silence(routers["a1"], routers["a2"])()
			for range c.ticks {
				time.Sleep(lateTick)
				d.survey(*d.trunks.Load(), look{passed: lateTick, strained: true})
			}
			require.Len(t, *d.trunks.Load(), len(routers))
			for _, trunk := range *d.trunks.Load() {
				assert.Equal(t, terse.Choose(trunk.Zone == "a", c.want, 0), trunk.watched.worth, "%s: %s", name, trunk.Name)
			}
		})
	}
}
