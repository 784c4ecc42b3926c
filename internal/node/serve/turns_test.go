package serve

import (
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
