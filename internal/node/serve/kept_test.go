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

func TestATagKeepsTheResultOfAQueryThatCommitsAWrite(t *testing.T) {
	n := startNode(t, 2)
	n.ddl("CREATE FUNCTION sell() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n'")
	n.awaitJudge()
	since := n.seat.Durable()
	requireKept := func(x *txn, sql string) {
		result := x.send(wire.Commit, query(sql)).expect(wire.Done)
		require.Equal(t, result.Data, n.call(wire.Call{Resolve: &wire.Resolve{Tag: x.tag, Since: since}}).Output, sql)
	}
	reading := n.begin(block)
	reading.do(wire.Stay, increment(2))
	reading.tag[0]++ // the write has emitted the first tag, so a router gives a commit with steps another
	requireKept(reading, "SELECT n FROM t WHERE k = 2")
	requireKept(n.begin(), "SELECT sell()")
}
