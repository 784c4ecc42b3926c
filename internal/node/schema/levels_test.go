package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/levels"
	"zoneproof/internal/wire"
)

func TestAPartFollowsOnlyLevelsThatStillCount(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 2)
	b, setter := s.backend(t, owner), s.backend(t, owner)
	b.commit(ddl("CREATE TABLE t (k bigint, id serial)"), shardTable("t", "k"))
	const name, next = `"public"."t_id_seq"`, "SELECT nextval('t_id_seq')"
	catchUp := func(to wire.Level) (reached []wire.Level, busy bool) {
		parts, busy, err := s.key.CatchUpAll(t.Context(), s.node, []wire.Level{to, {Sequence: "dropped"}})
		require.NoError(t, err)
		return schema.LevelsOf(parts), busy
	}
	require.Equal(t, "2", b.value(next))
	reached, _ := catchUp(wire.Level{Sequence: name, Position: 999}) // of an earlier sequence with that name
	old := reached[0]
	require.EqualValues(t, 2, old.Position)

	old.Position = 5001
	b.must(s.key.CatchUp(old))
	require.Equal(t, "5002", b.value(next))
	old.Position = 5011
	b.must("BEGIN READ ONLY", s.key.CatchUp(old), "ROLLBACK")
	require.Error(t, b.try(schema.Key{}.CatchUp(old)))
	require.Error(t, b.try(schema.Key{}.ReadParts([]schema.Part{{Level: old}})))

	// No level undoes a setval, before its commit or after.
	setter.must("BEGIN", "SELECT zoneproof.setval('t_id_seq', 10, true)")
	b.must(s.key.CatchUp(old))
	_, busy := catchUp(old)
	require.True(t, busy)
	require.Equal(t, "12", b.value(next))
	setter.must("COMMIT")
	b.must(s.key.CatchUp(old))
	reached, _ = catchUp(old)
	require.Equal(t, []wire.Level{{Sequence: name, Since: old.Since, Resets: 1, Position: 12}}, reached)

	// Nor after its rollback. Meanwhile the part follows the levels that come after it, and says that it is pending.
	old, after := reached[0], wire.Level{Sequence: name, Since: old.Since, Resets: 2, Position: 6, Pending: true}
	setter.must("BEGIN", "SELECT zoneproof.setval('t_id_seq', 2, true)")
	reached, _ = catchUp(after)
	require.Equal(t, []wire.Level{after}, reached)
	setter.must("ROLLBACK")
	b.must(s.key.CatchUp(old))
	reached, _ = catchUp(old)
	after.Pending = false
	require.Equal(t, []wire.Level{after}, reached)

	// It joins the others if it has missed one, but not while that may still come.
	later := wire.Level{Sequence: name, Since: old.Since, Resets: 3, Position: 20, Pending: true}
	reached, _ = catchUp(later)
	require.Equal(t, []wire.Level{after}, reached)
	later.Pending = false
	reached, _ = catchUp(later)
	require.Equal(t, []wire.Level{later}, reached)

	// The other shards must not follow a part that a vouch has stopped, and no level starts it again.
	require.NoError(t, schema.StopSequences(t.Context(), s.node))
	later.Position = 101
	reached, _ = catchUp(later)
	require.Empty(t, reached)
	requireState(t, "2200H", b.try(next))
}

func TestAnOldSnapshotFollowsNoLevelFromBeforeASetval(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 2)
	b, setter := s.backend(t, owner), s.backend(t, owner)
	b.commit(ddl("CREATE TABLE t (k bigint, id serial)"), shardTable("t", "k"))
	const name, next = `"public"."t_id_seq"`, "SELECT nextval('t_id_seq')"
	for _, isolation := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		b.must("SELECT zoneproof.setval('t_id_seq', 2, true)")
		reached, _, err := s.key.CatchUpAll(t.Context(), s.node, []wire.Level{wire.NoLevel(name)})
		require.NoError(t, err)
		level := reached[0].Level
		level.Position = 101

		b.must("BEGIN ISOLATION LEVEL "+isolation, s.key.CatchUp(level))
		require.Equal(t, "102", b.value(next))
		setter.must("SELECT zoneproof.setval('t_id_seq', 10, true)")
		b.must(s.key.CatchUp(level))
		require.Equal(t, "12", b.value(next), isolation)
		level.Resets++
		b.must(s.key.CatchUp(level))
		require.Equal(t, "102", b.value(next), "but it follows one from after")
		b.must("COMMIT")
	}
}

func TestAKnownPartIsKeptLevelWithNoQuery(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 2)
	b := s.backend(t, owner)
	b.commit(ddl("CREATE TABLE t (k bigint, up smallserial, down int GENERATED ALWAYS AS IDENTITY (INCREMENT -3))"), shardTable("t", "k"))
	names := []string{`"public"."t_up_seq"`, `"public"."t_down_seq"`}
	const next = "SELECT nextval('t_up_seq') || ' ' || nextval('t_down_seq')"
	var known levels.Parts
	read := func() []wire.Level {
		last := []schema.Part{known.Of(names[0]), known.Of(names[1])}
		call := s.key.ReadParts(last)
		result := b.conn.ExecParams(t.Context(), call.SQL, call.Params, nil, []int16{1}, nil).Read()
		require.NoError(t, result.Err)
		parts := schema.ParseParts(last, result.Rows[0][0])
		known.Learn(parts)
		return schema.LevelsOf(parts)
	}
	catchUp := func(calls int, to []wire.Level, up, down int64) {
		t.Helper()
		to[0].Position, to[1].Position = up, ^down
		planned := known.CatchUp(s.key, to)
		require.Len(t, planned, calls)
		for _, call := range planned {
			b.must("BEGIN READ ONLY", call, "ROLLBACK", call)
		}
	}
	require.Empty(t, read())
	require.Equal(t, "2 -4", b.value(next))
	first := read()
	catchUp(0, first, 3, -9)
	catchUp(1, first, 4, -10)
	require.Equal(t, "6 -16", b.value(next))
	catchUp(1, first, 101, -97)
	require.Equal(t, "102 -100", b.value(next))
	catchUp(2, first, 5001, -5005)
	require.Equal(t, "5002 -5008", b.value(next))
	first[0].Position, first[1].Position = 5002, ^-5008
	require.Equal(t, first, read())
	require.Error(t, b.try(schema.Key{}.CloseGaps([]schema.Gap{{Part: known.Of(names[0]), To: first[0]}})))

	// The node has yet to hear of this setval, which leaves the part inside the gap.
	b.must("SELECT zoneproof.setval('t_up_seq', 5004, true)")
	catchUp(1, first, 5101, -5008)
	require.Equal(t, "5006 -5014", b.value(next))
	second := read()
	require.Equal(t, wire.Level{Sequence: names[0], Since: first[0].Since, Resets: 1, Position: 5006}, second[0])
	catchUp(0, first, 5101, -5008)

	catchUp(1, second, 32765, -5008)
	require.Len(t, read(), 2)
	require.Equal(t, "32766 -5020", b.value(next))
	require.Len(t, read(), 1, "a part that is used up tells no level")
}
