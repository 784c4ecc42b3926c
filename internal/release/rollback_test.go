package release

import (
	"fmt"
	"os/exec"
	"testing"

	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func TestAShardJoinsAfterARollback(t *testing.T) {
	t.Parallel()
	requireHistory(t)
	previous := binaryOf(t, releases[len(releases)-1].commit)
	u := newUpgrade(t, devtest.Binary(t))
	u.up()
	for _, zone := range []string{"a", "b", "c"} {
		u.restart(zone, previous)
	}
	u.awaitWhole()
	output, err := exec.CommandContext(t.Context(), u.binary, "dev", "add-shard", "--dir", u.dir).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.Expect(t, "no-shard-joins-after-a-rollback", err, "revision")
}
