package serve_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve"
	"zoneproof/internal/wire"
)

func TestAPanicEndsOnlyItsOwnTransaction(t *testing.T) {
	n := startNode(t, 4, func(c *serve.Config) { c.Oversized = func(int) bool { panic("a bug") } })
	bystander := n.begin(block)
	bystander.do(wire.Stay, increment(2))
	n.begin(block).send(wire.Stay, increment(1), repeated(wire.MaxMessageBytes)).expectError("XX000")
	require.Equal(t, []string{"1"}, n.must(increment(1)).rows)
	bystander.do(wire.Commit)
}

func TestAPanicEndsOnlyItsOwnCall(t *testing.T) {
	n := startNode(t, 4, func(c *serve.Config) { c.RestartChanges = func(context.Context) error { panic("a bug") } })
	bystander := n.begin(block)
	bystander.do(wire.Stay, increment(2))
	require.True(t, n.call(wire.Call{RestartChanges: &wire.RestartChanges{}}).Unavailable)
	bystander.do(wire.Commit)
}
