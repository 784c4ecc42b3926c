package schema_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/owners"
	"zoneproof/internal/postgres"
	"zoneproof/internal/topology"
	"zoneproof/internal/wal"
)

func handOver(known *owners.Map, step owners.Step) string {
	text, _ := json.Marshal(known.Holdings())
	return fmt.Sprintf("SELECT zoneproof.hand_over('%s', %d, %d, %d, %d)", text, step.Slice.First, step.Slice.Last, step.From, step.To)
}

// step runs this shard's part of one that moves no rows.
func (b *backend) step(known *owners.Map, slice owners.Range, to int) *owners.Map {
	b.t.Helper()
	step, after, err := known.Step(slice, to)
	require.NoError(b.t, err)
	require.Equal(b.t, fmt.Sprint(step.Tenure), b.value(handOver(known, step)))
	stored, err := schema.ReadMap(b.t.Context(), b.node)
	require.NoError(b.t, err)
	require.Equal(b.t, after.Holdings(), stored.Holdings())
	return after
}

func TestAShardStoresTheMapThatItsStepsLeave(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 3)
	root, founding := s.backend(t, postgres.Superuser), owners.Founding(s.topology)
	_, elsewhere, err := founding.Step(owners.Only(0), 2)
	require.NoError(t, err)
	m := root.step(elsewhere, owners.Range{First: math.MaxUint64 - 5, Last: math.MaxUint64}, 1)
	for _, owned := range m.Ranges(1) {
		m = root.step(m, owned, 0)
	}
	m = root.step(m, owners.Only(0), 1)

	requireState(t, "40001", root.exec(handOver(founding, owners.Step{Slice: owners.Only(7), From: 0, To: 1})))
	for _, step := range []owners.Step{{Slice: owners.Range{Last: 1}, From: 1, To: 2}, {From: 1, To: 1}, {From: 1, To: 3}, {Slice: owners.Only(7), From: 0, To: 2}} {
		requireState(t, "22023", root.exec(handOver(m, step)))
	}
	requireState(t, denied, s.backend(t, owner).exec(handOver(m, owners.Step{From: 1, To: 0})))
	_, err = schema.LoadKey(t.Context(), s.node)
	require.NoError(t, err)
}

func TestTheGuardFollowsAStepInsideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 2)
	b, root, m := s.backend(t, owner), s.backend(t, postgres.Superuser), owners.Founding(s.topology)
	b.commit(ddl("CREATE TABLE t (k bigint)"), shardTable("t", "k"))
	insert := func(key int64) string { return fmt.Sprintf("INSERT INTO t VALUES (%d)", key) }
	own, moving := s.keyOn(0), s.keyOn(1)
	slice := owners.Only(topology.HashInteger(moving))
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "READ COMMITTED"} {
		b.must("BEGIN ISOLATION LEVEL "+level, insert(own), insert(own))
		m = root.step(m, slice, 0)
		b.must(insert(moving))
		m = root.step(m, slice, 1)
		requireRefusal(t, "belongs to shard 1", b.exec(insert(moving)))
		b.must("ROLLBACK")
	}
	m = root.step(m, slice, 0)
	require.Equal(t, "0", b.value(fmt.Sprintf("SELECT zoneproof.shard_of(%d::bigint)", moving)))

	// A shard that has every hash computes none, until it gives one away.
	for _, owned := range m.Ranges(1) {
		m = root.step(m, owned, 0)
	}
	require.Equal(t, "t", b.value("SELECT zoneproof.owns_every_hash()"))
	b.must("BEGIN", insert(own), insert(moving))
	root.step(m, slice, 1)
	requireRefusal(t, "belongs to shard 1", b.exec(insert(moving)))
}

func TestARestoreAmidAStepKeepsNoOtherShardsEntriesAndTrustsNone(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 2)
	root := s.backend(t, postgres.Superuser)
	s.backend(t, owner).commit(ddl("CREATE TABLE t (k bigint, v bigint)"), shardTable("t", "k"), ddl("SELECT zoneproof.start_global_index('t', 'v')"))
	supports, err := schema.NewSupports(t.Context(), s.node)
	require.NoError(t, err)
	see := func(table string, columns []byte) {
		file, err := strconv.ParseUint(root.value("SELECT pg_relation_filenode('zoneproof."+table+"')"), 10, 32)
		require.NoError(t, err)
		require.NoError(t, supports.See(wal.Row{File: uint32(file), Columns: columns}, true))
	}
	see("tenures", []byte{1})
	for _, hash := range []byte{0x01, 0xff} {
		see("entries", append(binary.NativeEndian.AppendUint32(nil, 1), 9<<1|1, hash, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0))
	}
	require.NoError(t, supports.Add(t.Context(), s.node))
	require.Equal(t, `\x \x0100000000000000`, root.value("SELECT string_agg(hash::text, ' ' ORDER BY hash) FROM zoneproof.entries"))
}
