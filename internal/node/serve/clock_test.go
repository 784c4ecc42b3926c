package serve_test

import (
	"testing"

	"zoneproof/internal/wire"
)

func TestNoCheckReadsAnotherDateThanItsTransactions(t *testing.T) {
	n := startNode(t, 1)
	begunEarlier := flagged(wire.NoSnapshot, query(`SET LOCAL "zoneproof.now" TO '2001-01-01 23:59:59Z'`))
	n.must(begunEarlier, increment(1))
	n.ddl("ALTER TABLE t ADD born date CHECK (born <= current_date)")
	n.begin().send(wire.Commit, begunEarlier, increment(1)).expectError("40001")
}
