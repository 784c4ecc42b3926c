package waits

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// A canceled build leaves an invalid index on shard 0 alone. PostgreSQL's manual says to drop or rebuild such an index.
func testUnfinishedIndex(s stage) {
	writer, builder, awaitBlocked := s.patient(), s.connect(), s.blockedOn(0)
	interrupt := func() {
		writer.must("BEGIN; UPDATE t SET v = 1 WHERE k = KA")
		built := builder.start("CREATE INDEX CONCURRENTLY partial ON t (v)")
		awaitBlocked(1)
		require.NoError(s, builder.conn.CancelRequest(s.Context()))
		require.Equal(s, "57014", <-built)
		writer.must("ROLLBACK")
	}
	isValid := func() bool {
		return s.owner.must("SELECT indisvalid FROM pg_index WHERE indexrelid = 'partial'::regclass")[0][0] == "t"
	}

	interrupt()
	for _, sql := range []string{
		"REINDEX TABLE t", "ALTER TABLE t ALTER v TYPE bigint", "ALTER TABLE t ADD r float DEFAULT random()", "TRUNCATE t",
		"REINDEX INDEX CONCURRENTLY partial", "REINDEX SCHEMA public", "REINDEX DATABASE",
	} {
		assert.Equal(s, "55000", <-s.owner.start(sql), sql)
		require.False(s, isValid(), sql)
	}
	s.owner.must("CREATE SCHEMA apart; CREATE TABLE apart.t (k int PRIMARY KEY)")
	defer s.owner.must("DROP SCHEMA apart CASCADE")
	for _, sql := range []string{
		"REINDEX SCHEMA apart", "REINDEX INDEX CONCURRENTLY t_pkey", "REINDEX TABLE CONCURRENTLY t",
		"ALTER TABLE t ADD note text", "DROP INDEX partial", "REINDEX TABLE t",
	} {
		assert.Equal(s, "ok", <-s.owner.start(sql), sql)
	}
	assert.Equal(s, "42704", <-s.owner.start("DROP INDEX partial"))

	interrupt()
	s.owner.must("VACUUM FULL t")
	var wrong error
	if isValid() && s.beneath(s.cluster.Primary(1)).must("SELECT to_regclass('partial') IS NULL")[0][0] == "t" {
		wrong = errors.New("the index is valid, and shard 1 lacks it")
	}
	s.Run("vacuum full", func(t *testing.T) { knownbug.Expect(t, "bug-partial-index-made-valid", wrong) })
}
