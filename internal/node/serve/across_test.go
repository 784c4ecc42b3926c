package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

// Others could act on the commit meanwhile, and the request would see them but not it.
func TestARequestSeesACommitThatWasPreparedWhileItQueued(t *testing.T) {
	n := startNode(t, 1)
	writer := n.begin(block)
	writer.gid = wire.NewGID(1, &footprint.Everything)
	writer.do(wire.Stay, increment(1))
	reader := n.begin(block)
	n.conn.Send(wire.KindRequest, wire.Request{
		Stream: reader.id, Open: reader.open, Catalog: reader.catalog, End: wire.Commit,
		Steps: query("SELECT sum(n) FROM t"), Footprint: footprint.Everything,
	})
	requireSilence(t, reader.inbox)
	writer.do(wire.Prepare)
	requireSilence(t, reader.inbox)
	n.call(wire.Call{Finish: &wire.Decision{GID: writer.gid, Commit: true}})
	require.Equal(t, []string{"1"}, reader.expect(wire.Done).rows)
}
