package foresee

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
)

func TestAJoinNamesTriggersThatReadTheirOwnClock(t *testing.T) {
	const shared = "coalesce(nullif(pg_catalog.current_setting('zoneproof.now', true), '')::pg_catalog.timestamptz, pg_catalog.now())"
	refusals := func(key, time string) []string {
		return Refusals(&catalog.Catalog{
			Relations: []catalog.Relation{{
				Schema: "public", Name: "accounts", Kind: catalog.Table, Columns: []string{"k", "at"}, Key: key, KeyType: catalog.IntegerKey,
				Hooks: []catalog.Hook{{On: catalog.Update, Trigger: catalog.Name{Schema: "public", Name: "touch"}}},
			}},
			Functions: []catalog.Function{{Schema: "public", Name: "touch", Language: "plpgsql", Opaque: true, Body: "BEGIN NEW.at := " + time + "; RETURN NEW; END"}},
		}, nil)
	}
	require.Equal(t, []string{"the trigger function public.touch: it reads its own shard's time, until you create it again"}, refusals("k", "CURRENT_TIMESTAMP"))
	require.Empty(t, refusals("k", shared))
	require.Empty(t, refusals("", "CURRENT_TIMESTAMP"), "only shard 0 has its rows")
}

func TestAJoinNamesMaterializedViewsOfOneShardsFigures(t *testing.T) {
	for sql, named := range map[string]bool{
		"SELECT relname FROM pg_class": false, "SELECT reltuples FROM pg_class": true, "SELECT n_live_tup FROM pg_stat_user_tables": true,
		"SELECT n_distinct FROM pg_stats": true, "SELECT last_value FROM pg_sequences": true,
	} {
		lines := Refusals(&catalog.Catalog{}, []Stored{{Name: "figures", SQL: sql, Materialized: true}})
		require.Equal(t, named, len(lines) > 0, sql)
	}
}
