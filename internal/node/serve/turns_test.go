package serve

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

func TestATurnGoesByItsStatementsKey(t *testing.T) {
	turn := func(first uint64, rows owners.Rows) uint64 {
		return turnOf(&job{
			stream:  &stream{open: &wire.Open{Scope: wire.OneKey, Key: first}},
			Request: &wire.Request{Steps: []wire.Step{{SQL: "UPDATE events", Flags: wire.Writes}}, Routing: owners.Routing{Rows: rows}},
		})
	}
	event := owners.Rows{Use: owners.Named, Hashes: owners.Only(7)}
	require.Equal(t, turn(1, event), turn(2, event))
	require.NotEqual(t, turn(1, owners.Rows{}), turn(2, owners.Rows{}), "a statement with no key may want any row")
}

func TestTracedStatementsQueueTogether(t *testing.T) {
	likeness := func(sql string) [3]uint64 {
		steps := []wire.Step{{Op: wire.Bind, SQL: sql, Flags: wire.Writes}}
		j := &job{stream: &stream{open: &wire.Open{Scope: wire.OneKey}}, Request: &wire.Request{Steps: steps}}
		return [3]uint64{shapeOf(&steps[0]), turnOf(j), uint64(wire.OpeningOf(0, steps))}
	}
	for _, traced := range []string{"UPDATE %s /*trace='%s'*/", "UPDATE %s /* %s */;", "/* %[2]s */ UPDATE %[1]s", "/*%[2]s*/ UPDATE %[1]s /*%[2]s*/"} {
		events := likeness(fmt.Sprintf(traced, "events", "a"))
		require.Equal(t, events, likeness(fmt.Sprintf(traced, "events", "b")), traced)
		for i, other := range likeness(fmt.Sprintf(traced, "seats", "a")) {
			require.NotEqual(t, events[i], other, traced)
		}
	}
}
