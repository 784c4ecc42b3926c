package waits

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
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
	for _, sql := range []string{"VACUUM FULL t", "CLUSTER t USING t_pkey", "BEGIN; CLUSTER t; COMMIT", "CLUSTER"} {
		s.owner.must(sql)
		require.False(s, isValid(), sql)
	}

	// A role that may only maintain the table takes back what its rewrite did, and no finished index.
	s.owner.must("CREATE ROLE keeper LOGIN PASSWORD 'secret'; GRANT MAINTAIN ON t TO keeper; CREATE INDEX plain ON t (v)")
	s.owner.must("CREATE INDEX CONCURRENTLY finished ON t (v)")
	config, err := pgconn.ParseConfig(s.cluster.URL(0))
	require.NoError(s, err)
	config.User, config.Password = "keeper", "secret"
	keeper, err := pgconn.ConnectConfig(s.Context(), config)
	require.NoError(s, err)
	defer func() { _ = keeper.Conn().Close() }()
	for _, sql := range []string{"VACUUM FULL t", "SELECT zoneproof.withdraw_index(indexrelid, xmin) FROM pg_index"} {
		client{&s, keeper}.must(sql)
		require.False(s, isValid())
		s.expectValid("plain")
		s.expectValid("finished")
	}

	// Shard 0 alone would find the name t_v_idx taken, so a later DROP INDEX of the leftover would drop the others' good index.
	s.beneath(s.cluster.Primary(0)).must("ALTER INDEX public.partial RENAME TO t_v_idx")
	assert.Equal(s, "55000", <-s.owner.start("CREATE INDEX ON t (v)"))
	s.owner.must("DROP INDEX t_v_idx")

	// The rewrite ends on shard 0, and still waits on shard 1.
	interrupt()
	awaitBlockedToo := s.blockedOn(1)
	writer.must("BEGIN; UPDATE t SET v = 1 WHERE k = KB")
	rewritten := s.connect().start("VACUUM FULL t")
	awaitBlockedToo(1)
	assert.False(s, isValid())
	writer.must("ROLLBACK")
	require.Equal(s, "ok", <-rewritten)

	// This is all that a rewrite does if its router is lost before it can make the index invalid again.
	s.beneath(s.cluster.Primary(0)).must("VACUUM FULL public.t")
	var wrong error
	if isValid() && s.beneath(s.cluster.Primary(1)).must("SELECT to_regclass('public.partial') IS NULL")[0][0] == "t" {
		wrong = errors.New("the index is valid, and shard 1 lacks it")
	}
	s.Run("vacuum full", func(t *testing.T) { knownbug.Expect(t, "bug-partial-index-made-valid", wrong) })
	s.owner.must("CREATE INDEX CONCURRENTLY IF NOT EXISTS partial ON t (v)")
	s.expectValid("partial")
}

func (s stage) expectValid(index string) {
	s.Helper()
	for shard := range s.cluster.Options().Shards {
		valid := s.beneath(s.cluster.Primary(shard)).must("SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('public." + index + "')")
		assert.Equal(s, [][]string{{"t"}}, valid, "on shard %d", shard)
	}
}
