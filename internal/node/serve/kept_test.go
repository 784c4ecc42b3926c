package serve_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestATagKeepsAllOfTheResultThatItsRouterMayLack(t *testing.T) {
	n := startNode(t, 2)
	since := n.seat.Durable()
	update := func(bytes int) *txn {
		return n.begin().send(wire.Commit, flagged(wire.Writes, query(fmt.Sprintf("UPDATE t SET n = n + 1 RETURNING repeat('x', %d)", bytes))))
	}
	kept := func(x *txn) []byte { return n.call(wire.Call{Resolve: &wire.Resolve{Tag: x.tag, Since: since}}).Output }
	x := update(3000)
	require.Equal(t, x.expect(wire.Done).Data, kept(x))

	x = update(20_000)
	first := within(t, x.inbox)
	requireSilence(t, x.inbox)
	require.Equal(t, "1", n.counter(1), "it commits only once the router has the first part")
	x.conn.Send(wire.KindCredit, wire.Credit{Stream: x.id, Bytes: len(first.Data)})
	rest := x.expect(wire.Done)
	require.Equal(t, "C", rest.kinds)
	require.Equal(t, rest.Data, kept(x))
}
