package release

import (
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/controltest"
)

// makeReferenceTable needs every node to be upgraded, and to have heard that the others are.
func (u *upgrade) makeReferenceTable() {
	u.query("CREATE TABLE halls (id int PRIMARY KEY)")
	u.query("INSERT INTO halls VALUES (1)")
	require.Eventually(u.t, func() bool {
		_, err := u.conn.Exec(u.t.Context(), "SELECT zoneproof.reference_table('halls')")
		return err == nil
	}, controltest.Patience, 100*time.Millisecond)
}

// requireCopiesHold needs the release to run router 0 and the primary of shard 1. Neither
// can write every copy, so neither writes any.
func (u *upgrade) requireCopiesHold() {
	for router := range 2 {
		u.refuses(router, "INSERT INTO halls VALUES (2)")
		u.refuses(router, "DELETE FROM halls")
		require.Equal(u.t, []string{"1"}, u.query("SELECT id FROM halls"))
	}
	require.Equal(u.t, []string{"1", "1"}, u.query("SELECT id FROM halls, zoneproof.shards()"))
}
