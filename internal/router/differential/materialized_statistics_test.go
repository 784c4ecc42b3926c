package differential

import "testing"

// A materialized view is filled on shard 0, whose own figures are not the cluster's.
func testViewsOfOneShardsFigures(t *testing.T, s servers) {
	c := connect(t, s.URL(0))
	if len(c.must("SELECT * FROM zoneproof.shards()")) == 1 { // which has the cluster's figures, but not its sessions
		c.refused("CREATE MATERIALIZED VIEW locks AS SELECT count(*) FROM pg_locks")
		return
	}
	c.must("CREATE SCHEMA figures; SET search_path = figures; CREATE TABLE counted (k int, id bigserial); SELECT zoneproof.shard_table('counted', 'k')")
	c.must("CREATE VIEW estimates AS SELECT reltuples FROM pg_class")
	for _, query := range lines(`
		SELECT reltuples FROM pg_class WHERE relname = 'counted'
		SELECT last_value FROM pg_sequences
		SELECT last_value FROM counted_id_seq
		SELECT count(*) FROM pg_locks
		SELECT n_live_tup FROM pg_stat_user_tables
		SELECT pg_database_size(current_database())
		TABLE estimates`) {
		c.refused("CREATE MATERIALIZED VIEW fullness AS " + query)
		c.must("CREATE MATERIALIZED VIEW fullness AS " + query + " WITH NO DATA")
		c.must("REFRESH MATERIALIZED VIEW fullness WITH NO DATA")
		c.refused("REFRESH MATERIALIZED VIEW fullness", "DO 'BEGIN REFRESH MATERIALIZED VIEW fullness; END'")
		c.must("DROP MATERIALIZED VIEW fullness")
	}
	c.must("CREATE MATERIALIZED VIEW names AS SELECT relname, sequencename FROM pg_class LEFT JOIN pg_sequences ON sequencename = relname")
}
