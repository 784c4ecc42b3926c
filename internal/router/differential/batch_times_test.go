package differential

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/terse"
)

func testTimesOfABatch(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	c.must("CREATE TABLE stamps (k int, at timestamptz); SELECT zoneproof.shard_table('stamps', 'k')")
	keys := strings.Fields(keysApart(c).Replace("KA KB"))
	_, err := c.conn.Prepare(t.Context(), "stamp", "INSERT INTO stamps VALUES ($1, statement_timestamp()) RETURNING extract(epoch FROM at), pg_sleep($2)", nil)
	require.NoError(t, err)
	c.must("BEGIN")
	var batch pgconn.Batch
	for i, shard := range []int{0, 1, 0, 0, 1} {
		batch.ExecPrepared("stamp", [][]byte{[]byte(keys[shard]), []byte(terse.Choose(i == 2, "0.5", "0"))}, nil, nil)
	}
	results, err := c.conn.ExecBatch(t.Context(), &batch).ReadAll()
	require.NoError(t, err)
	c.must("ROLLBACK")
	var times []float64
	for _, result := range results {
		at, err := strconv.ParseFloat(string(result.Rows[0][0]), 64)
		require.NoError(t, err)
		times = append(times, at)
	}
	require.IsNonDecreasing(t, times)
}
