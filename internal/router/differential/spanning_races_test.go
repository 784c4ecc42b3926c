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

// As in PostgreSQL, an insert waits for a duplicate that is being changed, and not for one that is only locked.
func testLockedRival(t *testing.T, s servers) {
	const schema = "locked_rival"
	holder, inserter, watcher := s.patientSession(t, schema), s.patientSession(t, schema), s.patientSession(t, schema)
	keys := threeKeys(holder)
	holder.must("CREATE SCHEMA locked_rival; CREATE TABLE sold (id int PRIMARY KEY, k int); SELECT zoneproof.shard_table('sold', 'k')")
	holder.must(keys.Replace("INSERT INTO sold VALUES (1, KA)"))
	insert := keys.Replace("INSERT INTO sold VALUES (1, KB)")
	inserter.must("SET lock_timeout = '20s'")
	for _, hold := range []string{
		"SELECT FROM sold FOR UPDATE", "SELECT FROM sold FOR NO KEY UPDATE", "SELECT FROM sold FOR KEY SHARE; SAVEPOINT s; SELECT FROM sold FOR UPDATE",
	} {
		holder.must("BEGIN; " + hold)
		require.Equal(t, "23505", inserter.do(request{sql: insert}).Code, hold)
		inserter.must(insert + " ON CONFLICT DO NOTHING")
		holder.must("ROLLBACK")
	}
	inserter.must("RESET lock_timeout")
	for _, change := range []string{"DELETE FROM sold", "UPDATE sold SET id = 2", "SELECT FROM sold FOR UPDATE; SAVEPOINT s; DELETE FROM sold"} {
		for end, want := range map[string]string{"ROLLBACK": "23505", "COMMIT": ""} {
			holder.must("BEGIN; " + change)
			inserted := inserter.waiting(watcher, insert)
			holder.must(end)
			assert.Equal(t, want, <-inserted, change)
			holder.must(keys.Replace("DELETE FROM sold; INSERT INTO sold VALUES (1, KA)"))
		}
	}
	t.Run("that is deleted and stored anew", func(t *testing.T) {
		holder.must("BEGIN; DELETE FROM sold")
		inserted := inserter.waiting(watcher, insert+" ON CONFLICT DO NOTHING")
		err := holder.conn.Exec(t.Context(), insert).Close()
		holder.must("ROLLBACK")
		if code := <-inserted; code != "" {
			err = errors.New(code)
		}
		knownbug.Expect(t, "insert-waits-for-a-locked-rival", err, "40P01")
	})
}
