package decode_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/changes"
	"zoneproof/internal/postgres/pgtest"
)

// labels gives each run of like lines once.
func labels(lines []changes.Change) (all []string) {
	for _, line := range lines {
		label := fmt.Sprint(line.Tenure, " ", line.Op)
		if line.Moved != nil {
			label += fmt.Sprint(" ", *line.Moved)
		}
		if line.Last {
			label += "."
		}
		if len(all) == 0 || all[len(all)-1] != label {
			all = append(all, label)
		}
	}
	return all
}

func TestLinesHaveTheirTenureWhereverDecodingResumes(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TABLE t (k int PRIMARY KEY, pad text DEFAULT repeat('x', 1000))"), ddl("CREATE TABLE d (k int PRIMARY KEY DEFERRABLE)"))
	start := s.tip
	step := func(row, changes string) {
		pgtest.Query(t, s.node, "BEGIN; SET LOCAL search_path = public; INSERT INTO zoneproof.tenures VALUES ("+row+", 0, 0); "+changes+"; PREPARE TRANSACTION 'step'")
		require.NoError(t, s.try("UPDATE t SET pad = '' WHERE k = 0")) // which begins after the step, and commits before it
		pgtest.Query(t, s.node, "COMMIT PREPARED 'step'")
	}
	require.NoError(t, s.try("INSERT INTO t VALUES (0), (1)"))
	step("4, 0, 3, 1", "DELETE FROM t WHERE k = 1")
	pgtest.Query(t, s.node, "BEGIN; INSERT INTO zoneproof.tenures VALUES (5, 4, 3, 1, 0, 0); ROLLBACK")
	step("6, 4, 2, 3", "INSERT INTO d VALUES (1); INSERT INTO t SELECT generate_series(1, 150)")
	step("7, 6, 3, 2", "")
	require.NoError(t, s.try("DELETE FROM d"))

	durable := s.flushed()
	blocks := s.decode(start, durable)
	require.Equal(t, []string{
		"0 insert", "0 insert.", "0 update.", "0 move {3 1 4}", "0 delete {3 1 4}.", "4 update.",
		"4 move {2 3 6}", "6 insert {2 3 6}", "6 insert {2 3 6}.", "6 update.", "6 move {3 2 7}.", "7 delete.",
	}, labels(parse(t, text(blocks))))
	for i, block := range blocks[:len(blocks)-1] {
		require.Equal(t, string(text(blocks[i+1:])), string(text(s.decode(block.Tip(), durable))), "after block %d", i)
		for _, line := range parse(t, block.Body()) {
			require.Equal(t, changes.HeadOf(block.Body()).Moved, line.Moved, "a step has blocks of its own")
		}
	}

	pgtest.Query(t, s.node, "SET event_triggers = off; SELECT zoneproof.define_constant('this_shard', 3), zoneproof.define_constant('shard_count', 4)")
	lines, _, err := s.snapshot()
	require.NoError(t, err)
	require.Equal(t, []string{"7 move {2 3 6}", "7 schema", "7 insert", "7 schema."}, labels(lines))
}
