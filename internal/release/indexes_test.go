package release

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func (u *upgrade) makeIndex() {
	u.query("CREATE TABLE claims (k int, owner int)")
	u.query("SELECT zoneproof.shard_table('claims', 'k')")
	u.query("SELECT zoneproof.global_index('claims', 'owner')")
}

func (u *upgrade) refuses(router int, sql string) {
	u.connect(router)
	_, err := u.conn.Exec(u.t.Context(), sql)
	e, _ := errors.AsType[*pgconn.PgError](err)
	require.NotNil(u.t, e, "%s: %v", sql, err)
	require.Equal(u.t, "0A000", e.Code, "%s: %v", sql, err)
}

// requireIndexHolds needs the release to run router 0 and the primary of shard 1, but not that of
// shard 0. A write that either has a part in is refused, and lookups stay right.
func (u *upgrade) requireIndexHolds() {
	on := func(shard int) string {
		return u.query("SELECT min(k) FROM generate_series(1, 99) k WHERE zoneproof.shard_of(k) = " + strconv.Itoa(shard))[0]
	}
	current, old := on(0), on(1)
	claim := func(key, owner string) string { return fmt.Sprintf("INSERT INTO claims VALUES (%s, %s)", key, owner) }
	u.refuses(0, claim(current, current))
	u.refuses(1, claim(old, current))
	u.refuses(1, claim(current, old))
	u.query(claim(current, current))
	for router := range routers {
		u.connect(router)
		require.Equal(u.t, []string{"1"}, u.query("SELECT count(*) FROM claims WHERE owner = "+current))
		require.Equal(u.t, []string{"0"}, u.query("SELECT count(*) FROM claims WHERE owner = "+old))
	}
}
