package router_test

import (
	"cmp"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func TestASessionOutlivesTheObjectThatItsSettingNames(t *testing.T) {
	t.Parallel()
	conn, err := pgconn.Connect(t.Context(), devtest.Start(t, dev.Options{Shards: 2}).Steady().URL(0))
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	run := func(sql string) error { return conn.Exec(t.Context(), sql).Close() }
	for _, sql := range []string{
		"CREATE TABLE t (k bigint); SELECT zoneproof.shard_table('t', 'k')",
		"CREATE TEXT SEARCH CONFIGURATION brief (COPY = english)",
		"SET default_text_search_config = brief",
		"DROP TEXT SEARCH CONFIGURATION brief",
	} {
		require.NoError(t, run(sql), sql)
	}
	// With one more setting, no backend has the session's already.
	knownbug.Expect(t, "setting-names-a-dropped-object", cmp.Or(run("SET work_mem = '5MB'"), run("SELECT FROM t")), "22023")
}
