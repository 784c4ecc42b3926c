package release

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/pgsql"
)

// The last part is expected to fail.
func TestOpenBugsOfWhatAnOldReleaseStored(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	u, current := newUpgrade(t, binaryOf(t, release031.commit)), devtest.Binary(t)
	u.up("--shards=2", "--services=false")
	random, seats := rand.New(rand.NewPCG(1, 1)), ""
	for range 660 {
		seats += fmt.Sprintf("seat-%d-%c,", random.IntN(1000), 'A'+random.IntN(3))
	}
	hold := "INSERT INTO holds VALUES (1, '" + seats + "')"
	for _, sql := range []string{
		"CREATE TABLE sales (k int, day int) PARTITION BY RANGE (day)", "SELECT zoneproof.shard_table('sales', 'k')",
		"CREATE TABLE calendar (today int)", "INSERT INTO calendar VALUES (100)",
		"CREATE FUNCTION today() RETURNS int STABLE RETURN (SELECT coalesce(max(today), 0) FROM calendar)",
		"CREATE TABLE recent PARTITION OF sales FOR VALUES FROM (today()) TO (200)",
		"CREATE TABLE holds (k int, seats text)", "CREATE INDEX ON holds (seats)", hold,
	} {
		u.insist(sql)
	}
	u.down()
	u.install(current)
	u.up("--shards=2", "--services=false")

	t.Run("a partition's bound", func(t *testing.T) {
		key := u.query("SELECT min(k)::text FROM generate_series(1, 99) k WHERE zoneproof.shard_of(k) = 1")[0]
		u.insist("INSERT INTO sales VALUES (" + key + ", 50)") // the catalog shows a bound of 100
		status, _ := exec.CommandContext(t.Context(), current, "status", "--url", u.urls[0]).CombinedOutput()
		require.Contains(t, string(status), "primary")
		require.Contains(t, string(status), "The bounds of the partition public.recent differ")
	})
	t.Run("an indexed value", func(t *testing.T) {
		u.insist("DELETE FROM holds")
		_, err := u.conn.Exec(t.Context(), hold)
		for deadline := time.Now().Add(time.Minute); pgsql.State(err) == "40001" && time.Now().Before(deadline); {
			_, err = u.conn.Exec(t.Context(), hold)
		}
		knownbug.Expect(t, "indexed-value-fits-no-longer", err, "54000")
	})
}
