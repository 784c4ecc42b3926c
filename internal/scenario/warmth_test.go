package scenario

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// Starting backends again would cost the new primary more than its backlog does.
func TestAReplicasBackendServesOnAfterItsPromotion(t *testing.T) {
	s := newStage(t, dev.Options{})
	reader := s.near(s.a, fromReplica)
	s.await("a read on the replica", func() bool { return reader.must("SELECT pg_is_in_recovery()") == "t" })
	s.switchover(0, s.a.Zone)
	s.cast()

	// The first answer after a promotion is the one that carries the news of it.
	writer := s.near(s.p)
	ask := func(sql string) string {
		result := writer.conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		require.NoError(t, result.Err)
		return string(result.Rows[0][0])
	}
	first, err := strconv.Atoi(ask("UPDATE t SET n = n + 1 WHERE k = 1 RETURNING zoneproof.backend_pid()"))
	require.NoError(t, err)
	require.Equal(t, "1", ask("SELECT count(*) FROM zoneproof.shards(), pg_stat_activity WHERE pid = "+strconv.Itoa(first)))
}
