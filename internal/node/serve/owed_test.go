package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/footprint"
	"zoneproof/internal/wire"
)

func TestNoCancelStrikesTheStepsThatAPartOwes(t *testing.T) {
	n := startNode(t, 4)
	savepoint := func(name string) []wire.Step { return flagged(wire.NoSnapshot|wire.Owed, query("SAVEPOINT "+name)) }
	rescue := func(name string) []wire.Step { return flagged(wire.NoSnapshot, query("ROLLBACK TO "+name)) }
	x := n.begin(block)
	x.do(wire.Stay, increment(1))

	n.value("SELECT pg_advisory_lock(1)") // it stands for a backend that is slow to reach the savepoint
	x.send(wire.Stay, query("SELECT pg_advisory_xact_lock(1)"), savepoint("slow"), query("SELECT pg_sleep(600)"))
	n.awaitLockWaiters(1)
	requireSilence(t, x.cancel(false).inbox)
	n.value("SELECT pg_advisory_unlock(1)")
	x.expectError("57014")
	x.do(wire.Stay, rescue("slow"))

	// This request is canceled while it waits in the node for a commit across shards.
	part := n.begin(block)
	part.gid = wire.NewGID(1, &footprint.Everything)
	part.do(wire.Prepare, increment(2))
	x.sendUsing([]uint64{2}, wire.Stay, append(savepoint("early"), query("TABLE t")...))
	require.Equal(t, "CE", x.cancel(false).expectError("57014").kinds)
	x.do(wire.Stay, rescue("early"))
	x.do(wire.Commit)
	require.Equal(t, "1", n.counter(1))
}
