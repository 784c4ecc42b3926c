package differential

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// patientSession is in a schema, and may keep others waiting.
func (s servers) patientSession(t *testing.T, schema string) client {
	c := connect(t, s.URL(0))
	c.must("SET search_path = " + schema + "; SET zoneproof.idle_lock_timeout = 0")
	return c
}

// Undoing the first try of an ON CONFLICT frees its table, so a LOCK that has waited comes before the second.
func testRivalThatLeaves(t *testing.T, s servers) {
	const schema = "leaving_rival"
	holder, inserter, emptier, watcher := s.patientSession(t, schema), s.patientSession(t, schema), s.patientSession(t, schema), s.patientSession(t, schema)
	keys := threeKeys(holder)
	holder.must(`CREATE SCHEMA leaving_rival; CREATE TABLE sold (id int PRIMARY KEY, k int); SELECT zoneproof.shard_table('sold', 'k');
		CREATE TABLE wishes (id int, k int); SELECT zoneproof.shard_table('wishes', 'k')`)
	holder.must(keys.Replace("INSERT INTO wishes VALUES (1, KB), (2, KC)"))
	for _, source := range []string{"VALUES (1, KA), (2, KA)", "SELECT id, KA FROM wishes"} {
		holder.must(keys.Replace("DELETE FROM sold; INSERT INTO sold VALUES (1, KB)"))
		holder.must(keys.Replace("BEGIN; INSERT INTO sold VALUES (2, KA)"))
		inserted := inserter.waiting(watcher, keys.Replace("INSERT INTO sold "+source+" ON CONFLICT DO NOTHING"))
		emptied := emptier.waiting(watcher, "BEGIN; LOCK sold IN SHARE ROW EXCLUSIVE MODE; DELETE FROM sold; COMMIT")
		require.Eventually(t, func() bool {
			return len(watcher.must("SELECT 1 FROM pg_locks, zoneproof.shards() WHERE NOT granted AND locktype = 'relation'")) > 0
		}, time.Minute, 10*time.Millisecond)
		holder.must("ROLLBACK")
		require.Empty(t, <-inserted+<-emptied)
		assert.Contains(t, []string{"0", "2"}, watcher.must("SELECT count(*) FROM sold")[0][0], source)
	}
}

// The insert has stored its row by the time that it waits for the rival's lock.
func testLockedRival(t *testing.T, s servers) {
	const schema = "locked_rival"
	holder, inserter, watcher := s.patientSession(t, schema), s.patientSession(t, schema), s.patientSession(t, schema)
	keys := threeKeys(holder)
	holder.must("CREATE SCHEMA locked_rival; CREATE TABLE sold (id int PRIMARY KEY, k int); SELECT zoneproof.shard_table('sold', 'k')")
	holder.must(keys.Replace("INSERT INTO sold VALUES (1, KA)"))
	holder.must("BEGIN; SELECT FROM sold WHERE id = 1 FOR UPDATE")
	insert, inserted := keys.Replace("INSERT INTO sold VALUES (1, KB) ON CONFLICT DO NOTHING"), make(chan error, 1)
	go func() { inserted <- inserter.conn.Exec(t.Context(), insert).Close() }()
	require.Eventually(t, func() bool {
		return len(inserted) > 0 || len(watcher.must("SELECT 1 FROM pg_locks, zoneproof.shards() WHERE NOT granted AND locktype = 'transactionid'")) > 0
	}, time.Minute, 10*time.Millisecond)
	err := holder.conn.Exec(t.Context(), insert).Close()
	holder.must("ROLLBACK")
	knownbug.Expect(t, "insert-waits-for-a-locked-rival", errors.Join(err, <-inserted), "40P01")
}
