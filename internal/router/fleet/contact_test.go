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

func TestAnotherZonesRouterKeepsContactWhileItsNodesAreDown(t *testing.T) {
	for name, lose := range map[string]func(cl *cluster) (answers bool){
		"until it is silent too":                  func(*cluster) bool { return false },
		"until this zone's node is down":          func(cl *cluster) bool { cl.nodes[0][a].kill(); return true },
		"until this zone's node hears the others": func(cl *cluster) bool { cl.nodes[0][a].become(replica(2)); return true },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, cl *cluster) {
				contact, stale := cl.Contact(), replica(2)
				wait := func(ticks int, answers bool) {
					for range ticks {
						if time.Sleep(100 * time.Millisecond); answers {
							cl.HearRouter()
						}
					}
				}
				stale.Fresh = false
				cl.nodes[0][a].become(stale)
				cl.nodes[0][b].kill()
				cl.nodes[0][c].kill()
				wait(200, true)
				require.NoError(t, contact.Err())
				wait(6, lose(cl))
				require.Error(t, contact.Err())
			})
		})
	}
}
