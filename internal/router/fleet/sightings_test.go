package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// leadChecked makes a node the primary, and returns the sightings that it is given. It holds them if durable is not zero.
func (n *node) leadChecked(epoch wal.Epoch, nonce uint64, durable wal.LSN) <-chan wire.Sighting {
	status, checked := primary(epoch), make(chan wire.Sighting, 8)
	status.Nonce = nonce
	n.answerWith(func(call wire.Call) *wire.Answer {
		if call.CheckLog == nil {
			return serveCatalog(1)(call)
		}
		if checked <- *call.CheckLog; durable == 0 {
			return nil
		}
		return &wire.Answer{Holds: &call.CheckLog.Term, Sighting: wire.Sighting{Term: status.Term(), Durable: durable}}
	})
	n.become(status)
	return checked
}

func TestEachPrimaryIsGivenWhatTheLastSoundOneConfirmed(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		seats := cl.nodes[0]
		require.Zero(t, <-seats[b].leadChecked(2, 11, 100))
		_, request := cl.send(wire.Commit)
		seats[b].reply(wire.Reply{Stream: request.Stream, Outcome: wire.Done, Durable: 150})
		seats[b].change(func() { // of its next epoch, ahead of the status
			seats[b].conn.Send(wire.KindAnswer, wire.Answer{Durable: 900, Sighting: wire.Sighting{Term: wire.Term{Epoch: 3, Nonce: 12}, Durable: 900}})
		})
		confirmed := wire.Sighting{Term: wire.Term{Epoch: 2, Nonce: 11}, Durable: 150}
		require.Equal(t, confirmed, <-seats[b].leadChecked(3, 12, 0))
		checked := seats[c].leadChecked(4, 13, 0)
		require.Equal(t, confirmed, <-checked, "a primary that lacks it doesn't replace it")

		cl.stop()
		cl.start()
		time.Sleep(time.Second)
		require.Equal(t, confirmed, <-checked, "nor does a restart lose it")
		require.Equal(t, confirmed, <-seats[a].leadChecked(5, 14, 200))
		require.EqualValues(t, 200, (<-seats[b].leadChecked(6, 15, 300)).Durable)

		seats[c].become(primary(7))
		require.Zero(t, <-seats[a].leadChecked(8, 16, 400), "an earlier release has led since")
	})
}
