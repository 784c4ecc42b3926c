package schema_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
)

func TestARehearsalPlansTheChecksOfAWriteAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 2)
	s.backend(t, owner).commit(ddl("CREATE TABLE t (k text, id serial, v bigint)"), shardTable("t", "k"), ddl("SELECT zoneproof.start_global_index('t', 'v')"))
	require.NoError(t, s.node.Exec(t.Context(), "GRANT pg_read_all_stats TO "+pgx.Identifier{owner}.Sanitize()).Close())
	known, err := schema.ReadCatalog(t.Context(), s.node)
	require.NoError(t, err)

	b := s.backend(t, owner)
	require.Equal(t, "2", b.value("SELECT nextval('t_id_seq')"))
	b.must("SET "+schema.HasOutbox+" = on", "BEGIN READ ONLY", schema.RehearseWrites(known))
	for _, call := range s.key.RehearseLevels(`"public"."t_id_seq"`) {
		require.NoError(t, b.conn.ExecParams(t.Context(), call.SQL, call.Params, nil, []int16{1}, nil).Read().Err)
	}
	require.Equal(t, "t", b.value("SELECT zoneproof.own_pg_current_xact_id_if_assigned() IS NULL"))
	require.Equal(t, "0", b.value("SELECT count(*) FROM pg_locks WHERE relation IN ('zoneproof.steps'::regclass, 'zoneproof.outbox'::regclass)"))
	b.must("ROLLBACK")
	require.Equal(t, "4", b.value("SELECT nextval('t_id_seq')"))

	for _, part := range []string{"is_own_hash", "INTO zoneproof.outbox", "pg_logical_emit_message", "may_draw", "advisory_xact_lock_shared"} {
		require.Equal(t, "t", b.value("SELECT EXISTS (SELECT FROM pg_backend_memory_contexts WHERE name = 'CachedPlan' AND ident LIKE '%"+part+"%')"), part)
	}
}
