package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// PostgreSQL's views list the users' objects, and none that the cluster keeps for itself.
func testListings(t *testing.T, s servers) {
	w := s.twins(t, "listings")
	w.create(`CREATE SCHEMA listings; CREATE TABLE halls (id int PRIMARY KEY);
		CREATE TABLE shows (k serial PRIMARY KEY, code int UNIQUE, name text, hall int)`, "shows")
	w.cluster.must("SELECT zoneproof.reference_table('halls')")
	w.create("ALTER TABLE shows ADD FOREIGN KEY (hall) REFERENCES halls; CREATE TABLE casts (k int, code int REFERENCES shows (code))", "casts")
	views := w.stock.must(`SELECT format('%I.%I', schemaname, viewname) FROM pg_views WHERE schemaname = 'information_schema' AND viewname !~ '^_|^transforms$'
		OR viewname ~ '^pg_(tables|views|indexes|sequences|stat(io)?_user_(tables|indexes))$'`)
	for _, view := range views {
		const named = `, jsonb_each_text(to_jsonb(v)) WHERE value ~ '^~?zone[p]roof' AND key !~ 'catalog|grant|owner|role' LIMIT 1`
		assert.Empty(t, w.cluster.must("SELECT key, value FROM "+view[0]+" v"+named), view[0])
	}
	w.same("SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'listings'",
		"SELECT table_name, constraint_name FROM information_schema.key_column_usage WHERE table_schema = 'listings'",
		"SELECT tablename FROM pg_tables WHERE schemaname = 'listings'")

	const cursors = "SELECT name, statement, is_holdable FROM pg_cursors"
	w.sameInOrder(cursors, "PREPARE cursors AS "+cursors, "EXECUTE cursors", "BEGIN", "DECLARE c CURSOR FOR TABLE pg_am", cursors, "EXECUTE cursors", "COMMIT")
}
