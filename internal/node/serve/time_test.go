package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

func TestAStreamThatAClockKeptFromBeginningWritesNothing(t *testing.T) {
	n := startNode(t, 1)
	x := n.begin(func(o *wire.Open) { o.NotBefore = time.Now().Add(time.Hour).UnixMicro() })
	x.send(wire.Stay, query("SELECT 1")).expectError("40001")
	x.routing.Use |= owners.Whichever
	x.send(wire.Commit, increment(1)).expect(wire.Aborted)
	require.Equal(t, "0", n.counter(1))
}
