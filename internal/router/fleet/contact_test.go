package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADelayOnEveryLinkIsNeverTakenForSilence(t *testing.T) {
	const step = 5 * time.Millisecond
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		hold := func(delay, span time.Duration) {
			for _, n := range cl.nodes[0] {
				n.delay.Store(int64(delay))
			}
			for range span / step {
				time.Sleep(step)
				require.False(t, cl.Fading(), "at a delay of %s", delay)
			}
		}
		for _, delay := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
			for range 10 { // each begins a step later between two of the router's checks
				hold(delay, 2*time.Second)
				hold(0, time.Second+step)
			}
		}
	})
}

func TestAZoneIsHeardOnlyWhileItsNodesSpeak(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		for range 20 {
			cl.nodes[0][2].become(replica(1))
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, [3]string{2: cl.Topology().Zones[2]}, cl.Hears())
		require.NotZero(t, cl.Hears())
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, cl.Hears())
	})
}
