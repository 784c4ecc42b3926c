package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestTheAnswersOfAHotRowAreKeptWithLaterTags(t *testing.T) {
	n := startNode(t, 32)
	n.awaitSteady()
	since := n.must(query("SELECT 1")).Durable
	holder := n.begin(block)
	holder.do(wire.Stay, increment(1))
	var writers []*txn
	for range 200 {
		writers = append(writers, n.begin(func(open *wire.Open) { open.Scope = wire.OneKey }).send(wire.Commit, increment(1)))
	}
	holder.do(wire.Rollback)
	var answers [][]byte
	for _, x := range writers {
		answers = append(answers, x.expect(wire.Done).Data)
	}
	resolve := func(x *txn) wire.Answer { return n.call(wire.Call{Resolve: &wire.Resolve{Tag: x.tag, Since: since}}) }
	owed := 0
	for _, x := range writers {
		found := resolve(x)
		require.Equal(t, wire.Applied, found.Fate)
		if len(found.Output) == 0 {
			owed++
		}
	}
	require.Positive(t, owed, "the last writers had a queue before them, and nobody after")

	n.must(increment(2))
	for i, x := range writers {
		require.Equal(t, answers[i], resolve(x).Output)
	}
	require.Equal(t, "200", n.counter(1))
}
