package fleet_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
)

func TestOneSlowShardIsNotTheRoutersLag(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		delay := func(shard int, by time.Duration) {
			for _, n := range cl.nodes[shard] {
				n.delay.Store(int64(by))
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		var measuring sync.WaitGroup
		defer measuring.Wait()
		defer stop()
		measuring.Go(func() { cl.MeasureLag(ctx) })
		for round := range 16 {
			delay(round%2, 30*time.Millisecond)
			delay(1-round%2, time.Microsecond)
			time.Sleep(1500 * time.Millisecond)
			for range 30 {
				time.Sleep(100 * time.Millisecond)
				require.False(t, fleet.ClearlySlower(cl.Lag(), 0), "a lag of %s", cl.Lag())
			}
		}
		delay(0, 30*time.Millisecond)
		time.Sleep(2 * time.Second)
		require.True(t, fleet.ClearlySlower(cl.Lag(), 0), "with both shards slow, a lag of %s", cl.Lag())
	})
}

func TestARouterIsStrandedOnlyWhileThePrimaryThatItLacksIsAlive(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		requireReach := func(primaries int, stranded bool) {
			t.Helper()
			gotPrimaries, gotStranded := cl.Reach()
			require.Equal(t, []any{primaries, stranded}, []any{gotPrimaries, gotStranded})
		}
		requireReach(2, false)
		cl.nodes[0][b].kill()
		time.Sleep(time.Second)
		requireReach(1, false)
		time.Sleep(time.Second)
		requireReach(1, true)
		stale := replica(2)
		stale.Fresh = false
		cl.nodes[0][a].become(stale)
		cl.nodes[0][c].become(stale)
		time.Sleep(time.Second)
		requireReach(1, false)
	})
}

func TestOnlyATransactionThatHoldsAnotherShardIsSentDuringAHold(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		held := primary(2)
		held.Admitting, held.Handover = false, true
		cl.nodes[0][b].become(held)
		time.Sleep(10 * time.Millisecond)
		open := func(ticket *fleet.Ticket) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := cl.Primary(ctx, 0, ticket)
			return err
		}
		require.ErrorIs(t, open(&fleet.Ticket{Arrived: time.Now()}), context.DeadlineExceeded)
		joining := &fleet.Ticket{Arrived: time.Now(), Joins: true}
		require.NoError(t, open(joining))
		require.ErrorIs(t, open(joining), context.DeadlineExceeded, "once refused, it waits like any other")
	})
}
