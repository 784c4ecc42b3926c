package fleet_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

func TestARoutersSearchesForDeadlocksShareTheirQuestions(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		var asked atomic.Int64
		cl.nodes[0][1].answerWith(func(call wire.Call) *wire.Answer {
			if call.Blocks != nil {
				asked.Add(1)
				return nil
			}
			return &wire.Answer{}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var searches sync.WaitGroup
		for range 40 {
			waiter, _ := cl.send(wire.Stay)
			searches.Go(func() { cl.AwaitDeadlock(ctx, []*fleet.Stream{waiter}, time.Second) })
		}
		time.Sleep(50 * time.Millisecond)
		require.EqualValues(t, 1, asked.Load())
		searches.Wait()
	})
}
