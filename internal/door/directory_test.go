package door

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/door/protocol"
)

func TestADoorTakesTheNewestRoutersAtItsFoldersAddresses(t *testing.T) {
	kept, retired, added := Router{Name: "kept", Address: "tunnel:1"}, Router{Name: "retired"}, Router{Name: "added"}
	known := directory{given: func() protocol.Routers { return protocol.Routers{Version: 2, List: []Router{retired, kept}} }}
	known.learn(&protocol.Routers{Version: 1})
	require.Equal(t, []Router{retired, kept}, known.list())

	known.learn(&protocol.Routers{Version: 4, List: []Router{{Name: "kept", Address: "inside:1"}, added}})
	known.learn(&protocol.Routers{Version: 3, List: []Router{retired}})
	require.Equal(t, []Router{kept, added}, known.list())
	require.False(t, known.lacks(4))
	require.True(t, known.lacks(5))
}
