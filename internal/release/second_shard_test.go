package release

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// That release knew of no growth from one shard.
func TestAnOldClusterOfOneShardGrows(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	u, current := newUpgrade(t, binaryOf(t, release031.commit)), devtest.Binary(t)
	u.up(loneShard, "--services=false")
	u.connect(0)
	for _, sql := range []string{
		"CREATE TABLE halls (id serial PRIMARY KEY)", "SELECT zoneproof.reference_table('halls')", "INSERT INTO halls DEFAULT VALUES",
		"CREATE TABLE claims (k int, id bigserial, hall int DEFAULT 1 REFERENCES halls, owner int, code int UNIQUE, made bigint DEFAULT txid_current())",
		"SELECT zoneproof.shard_table('claims', 'k')", "SELECT zoneproof.global_index('claims', 'owner')",
		"INSERT INTO claims (k, owner, code) SELECT k, k, k FROM generate_series(1, 40) k",
	} {
		u.query(sql)
	}
	refusal, err := exec.CommandContext(t.Context(), current, "dev", "add-shard", "--dir", u.dir).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(refusal), "finish the upgrade")

	u.down()
	u.install(current)
	u.up(loneShard, "--services=false")
	run(t, u.binary, "dev", "add-shard", "--dir", u.dir, "--max-hold", "5s")
	run(t, u.binary, "split", "--url", u.urls[0], "--shard", "0", "--to", "1", "--max-hold", "5s")
	u.connect(1)
	u.insist("INSERT INTO halls VALUES (2)")
	u.insist("INSERT INTO claims (k, hall) SELECT generate_series(1, 40), 2")
	require.Equal(t, []string{"80 2"}, u.query("SELECT concat_ws(' ', count(DISTINCT id), count(DISTINCT made)) FROM claims"))
	for key := 1; key <= 6; key++ {
		require.Len(t, u.query("SELECT k FROM claims WHERE owner = $1", key), 1)
		_, err = u.conn.Exec(t.Context(), "INSERT INTO claims (k, code) VALUES (1, $1)", key)
		require.ErrorContains(t, err, "23505")
	}
}
