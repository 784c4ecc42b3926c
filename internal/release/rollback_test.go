package release

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

func TestAShardJoinsAfterARollback(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	released := binaryOf(t, previous().commit)
	u := newUpgrade(t, devtest.Binary(t))
	u.up()
	u.connect(0)
	u.makeIndexAndCopies()
	u.query("ALTER TABLE claims ADD code text UNIQUE")
	u.query("INSERT INTO claims SELECT k, k, k, k FROM generate_series(1, 10) k")
	for _, zone := range []string{"a", "b", "c"} {
		u.restart(zone, released)
	}
	u.awaitWhole()
	output, err := exec.CommandContext(t.Context(), u.binary, "dev", "add-shard", "--dir", u.dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	u.connect(0)
	u.query("ALTER TABLE claims ADD note text")
	u.query("INSERT INTO foyers VALUES (1)")
	require.Len(t, u.query("SELECT id FROM foyers, zoneproof.shards()"), shards+1)
	require.Len(t, u.query("SELECT k FROM claims WHERE code = '7'"), 1)
	u.query("SET zoneproof.read_from = 'replica'")
	require.Len(t, u.query("SELECT k FROM claims WHERE payer = 7"), 1)
}
