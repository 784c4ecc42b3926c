package serve_test

import (
	"testing"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

func TestARequestWhoseWaitIsOverLeavesTheQueueToExamineParts(t *testing.T) {
	n := startNode(t, 4)
	writer, reader := n.begin(block), n.begin(block)
	writer.gid = wire.NewGID(1, &footprint.Everything)
	writer.do(wire.Prepare, increment(1))
	defer n.server.OccupyExamining()()
	reader.rows = footprint.Everything
	reader.rows.Tables = footprint.Tables{Catalog: reader.catalog}
	reader.rows.Tables.Marks[0] = 1
	reader.send(wire.Commit, query("SELECT sum(n) FROM t"))
	requireSilence(t, reader.inbox)
	n.call(wire.Call{Finish: &wire.Decision{GID: writer.gid, Commit: true}})
	reader.expect(wire.Done)
}
