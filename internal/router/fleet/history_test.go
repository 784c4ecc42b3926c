package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestAPrimaryThatLostWALInheritsNoPosition(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		leader, status := cl.nodes[0][b], primary(2)
		status.Durable = 900
		leader.become(status)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 900, cl.Settled(0))

		status.Epoch, status.Durable = 3, 100
		leader.become(status)
		require.Zero(t, cl.Settled(0), "a token for a new write must be kept")
		var asked wire.Resolve
		leader.answerWith(func(call wire.Call) *wire.Answer {
			if call.Resolve == nil { // a new primary of shard 0 makes the router ask for the catalog
				return serveCatalog(1)(call)
			}
			asked = *call.Resolve
			return &wire.Answer{Fate: wire.Applied}
		})
		stream, request := cl.send(wire.Commit)
		leader.reply(wire.Reply{Stream: request.Stream, Outcome: wire.InDoubt})
		stream.Resolve(t.Context(), ticket())
		require.EqualValues(t, 100, asked.Since, "the search must begin before the tag")
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 100, cl.Settled(0))
	})
}
