package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

func TestTheOutboxListsEachRowUntilItsEntryIsStored(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	from := uint64(0)
	list := func(skip ...owners.Range) (rows []wire.Posted) {
		rows, next, err := schema.ListOutbox(t.Context(), b.node, from, skip, 10)
		require.NoError(t, err)
		from = next
		return rows
	}
	slow := b.backend(t, owner)
	slow.must("BEGIN", "SELECT zoneproof.put_in_outbox(1, zoneproof.hash(1))")
	b.must("SELECT zoneproof.put_in_outbox(1, zoneproof.hash(2))")
	quick := list()
	require.Len(t, quick, 1)
	require.Equal(t, wire.Value{Index: 1, Hash: topology.HashInteger(2)}, quick[0].Entry.Value)

	tooOld := quick[0]
	tooOld.Entry.Date--
	require.NoError(t, schema.ClearOutbox(t.Context(), b.node, []wire.Posted{tooOld}))
	require.Equal(t, quick, list())
	require.NoError(t, schema.ClearOutbox(t.Context(), b.node, quick))
	require.Empty(t, list())

	t.Log("neither an older writer nor a skipped row is passed over")
	slow.must("COMMIT")
	require.Empty(t, list(owners.Only(topology.HashInteger(1))))
	require.Len(t, list(), 1)

	t.Log("no role can post what a keeper would refuse, or take for a mark")
	b.must("SELECT zoneproof.put_in_outbox(-1, '')")
	junk := list()[1].Entry
	require.NoError(t, schema.AddEntries(t.Context(), b.node, []*wire.AddEntries{{Entries: []wire.Entry{junk}}}))
	require.Equal(t, "8", pgtest.Value(t, b.node, "SELECT length(hash) FROM zoneproof.entries"))
}
