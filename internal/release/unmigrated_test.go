package release

import "github.com/stretchr/testify/require"

func (u *upgrade) makeNumberedTable() {
	u.query("CREATE TABLE numbered (k int, id bigserial, day text DEFAULT '2030-01-01')")
	u.query("SELECT zoneproof.shard_table('numbered', 'k')")
}

// requireOwnFunctionsSpared needs a new router, whose catalog is from a migrated shard while another is not
// migrated. On a migrated cluster it would rewrite these statements to use the new revision's SQL.
func (u *upgrade) requireOwnFunctionsSpared() {
	for round := range 20 { // the router fetches that catalog in the background, so the first rounds may not have it
		u.insist("INSERT INTO numbered (k) SELECT generate_series(1, 20) RETURNING id")
		u.insist("DELETE FROM numbered WHERE ctid IN (SELECT ctid FROM numbered LIMIT 15)")
		require.Len(u.t, u.query("SELECT day::date FROM numbered"), 5*(round+1))
	}
}
