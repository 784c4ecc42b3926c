package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// BenchmarkRequest counts the in-test node's work too.
func BenchmarkRequest(bench *testing.B) {
	cl := newCluster(bench, 1)
	cl.start()
	defer cl.stop()
	n, held := cl.nodes[0][b], ticket()
	request := wire.Request{Open: &wire.Open{}, Steps: []wire.Step{{SQL: "SELECT 1"}}, End: wire.Commit}
	reply := wire.Reply{Data: make([]byte, 100), Outcome: wire.Done}
	bench.ReportAllocs()
	for bench.Loop() {
		*held = fleet.Ticket{Arrived: time.Now()}
		s, err := cl.Primary(bench.Context(), 0, held)
		require.NoError(bench, err)
		require.NoError(bench, s.Send(&request))
		reply.Stream = (<-n.requests).Stream
		n.conn.Send(wire.KindReply, &reply)
		_, err = s.Receive(bench.Context())
		require.NoError(bench, err)
		s.Close()
	}
}
