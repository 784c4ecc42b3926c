package fleet_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestTheNextPrimaryExpectsARetryThoughTheLastIsNotYetMissed(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		told := make(chan *wire.Retry, 1)
		cl.nodes[0][c].answerWith(func(call wire.Call) *wire.Answer {
			if call.Retry != nil {
				told <- call.Retry
			}
			return nil
		})
		cl.muteZone(b, true)
		require.True(t, cl.Shard(0).Admitting)
		cl.ExpectRetry(0, &wire.Retry{Opening: 7})
		synctest.Wait()
		require.Len(t, told, 1)
		require.Equal(t, wire.Opening(7), (<-told).Opening)
	})
}
