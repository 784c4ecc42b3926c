package serve_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

// fillPlaces prepares parts until the next would have to wait.
func (n *node) fillPlaces() (parts []*txn) {
	most, err := strconv.Atoi(n.value("SHOW max_prepared_transactions"))
	require.NoError(n.t, err)
	for range most - most/60 {
		parts = append(parts, n.openPart())
		parts[len(parts)-1].do(wire.Prepare)
	}
	return parts
}

func (n *node) openPart() *txn {
	x := n.begin(block)
	x.do(wire.Stay, query("SELECT 1"))
	return x
}

func TestPreparesPastTheLimitWaitTheirTurn(t *testing.T) {
	n := startNode(t, 16)
	n.server.AwaitPlacesFor(patience)
	var late []*txn
	for range 10 {
		late = append(late, n.openPart())
	}
	parts := n.fillPlaces()
	for _, x := range late {
		x.send(wire.Prepare)
	}
	requireSilence(t, late[0].inbox)
	for _, x := range parts[:len(late)] {
		n.call(wire.Call{Finish: &wire.Decision{GID: x.gid}})
	}
	for _, x := range late {
		x.expect(wire.Done)
	}
}

func TestARefusedPrepareIsFinishedWithoutPostgreSQL(t *testing.T) {
	n := startNode(t, 16)
	refused := n.openPart()
	n.fillPlaces()
	require.Contains(t, refused.send(wire.Prepare).expect(wire.Aborted).Reason, "too many transactions across shards")
	defer n.server.OccupyOwnConnections()()
	require.False(t, n.call(wire.Call{Finish: &wire.Decision{GID: refused.gid}}).Unavailable)
}
