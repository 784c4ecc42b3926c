package tenure

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/topology"
)

func TestAVouchedShardThatKnowsOfNoStepAwaitsTheOthersMaps(t *testing.T) {
	history := &owners.History{Map: owners.Founding(&topology.Topology{Shards: []topology.Shard{{}, {Start: 1 << 63}}}), Doubted: true, Waits: true}
	request := &owners.Routing{Shards: 2, Rows: owners.EveryRow}
	require.Equal(t, Doubted, Judge(history, request, 0, true))
	require.Equal(t, Sound, Judge(history, new(owners.Routing), 0, true), "it rests on no map")

	history.Waits = false
	require.Equal(t, Sound, Judge(history, request, 0, true))
	request.Tenure = 1
	require.Equal(t, Doubted, Judge(history, request, 0, true), "its router knows of a step that it has lost")
}
