package serve_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/wire"
)

func TestAFetchIsDescribedByItsOwnCursor(t *testing.T) {
	n := startNode(t, 1)
	for _, column := range []string{"first_name", "second_name", "third_name"} {
		x := n.begin(block)
		x.do(wire.Stay, query("DECLARE c CURSOR FOR SELECT 1 AS "+column))
		x.send(wire.Commit, []wire.Step{{Op: wire.Describe, SQL: "FETCH ALL FROM c", Flags: wire.NoSnapshot}})
		assert.Contains(t, string(x.expect(wire.Done).Data), column)
	}
}
