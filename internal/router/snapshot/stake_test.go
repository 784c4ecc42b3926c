package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn/txntest"
	"zoneproof/internal/topology"
)

func TestAFootprintHasEveryKeyThatAStatementMayChange(t *testing.T) {
	view := txntest.NewView(2)
	c := view.Catalog()
	c.Schemas = []string{"public"}
	c.Relations = append(c.Relations,
		catalog.Relation{Schema: "public", Name: "codes", Kind: catalog.Table, Columns: []string{"k"}, Key: "k", KeyType: catalog.TextKey},
		catalog.Relation{Schema: "public", Name: "watched", Kind: catalog.Table, Columns: []string{"k"}, Key: "k", KeyType: catalog.IntegerKey,
			Hooks: []catalog.Hook{{On: catalog.Select, SQL: "SELECT public.add_one()"}}})
	c.Functions = []catalog.Function{
		{Schema: "public", Name: "add_one", Opaque: true, Volatile: true, Language: "sql", Body: "UPDATE t SET v = v + 1 WHERE k = 7 RETURNING v"},
		{Schema: "public", Name: "###", Language: "sql", Body: "SELECT public.add_one()"},
	}
	var seven, code footprint.Footprint
	seven.AddKey(topology.HashInteger(7))
	code.AddKey(topology.HashKey([]byte("abc")))
	for sql, changed := range map[string]footprint.Footprint{
		"SELECT 1 ### 1":                    seven,
		"SELECT FROM watched WHERE k = 7":   seven,
		"INSERT INTO codes VALUES ('abc ')": code,
		"SELECT v FROM t WHERE k = 7":       {},
	} {
		p, err := plan.New(1<<20).Prepare(plan.Scope{Catalog: c, SearchPath: "public"}, sql)
		require.NoError(t, err)
		route, err := p.Route(view.Map(), plan.Params{})
		require.NoError(t, err)
		var k Stake
		reach := ReachOf(p, &route)
		k.Add(&reach, 0, route.Shard, nil)
		require.Equal(t, changed.Empty(), k.changes.Empty(), sql)
		require.Equal(t, !changed.Empty(), k.changes.Overlaps(&changed), sql)
	}

	var k Stake
	k.ChangeKey(topology.HashInteger(7))
	_, hash, _ := (&plan.Copy{Table: &c.Relations[1]}).ShardOf(view.Map(), []byte("abc "))
	k.ChangeKey(hash)
	require.Empty(t, k.keys.Shares(view.Map().ShardOf), "a COPY of such a key lists none")
}
