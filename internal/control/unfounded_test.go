package control_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

func TestAShardWhoseFilesWereLostIsFoundedAfterAReissue(t *testing.T) {
	t.Parallel()
	s := controltest.Start(t, controltest.Options{Shards: 2})
	// As after a loss of etcd, the topology lists a shard whose files are nowhere.
	listed := s.Await("the shard is listed", func(status *api.Status) bool {
		_, _ = s.Client.Change(t.Context(), api.AddShardCommand, api.AddShard{Shard: 2}) // refused while a host is slow, and once it is done
		return len(status.Topology.Shards) == 3
	}).Topology
	run := func(program string, args ...string) error {
		if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	file, reissued, authority := filepath.Join(t.TempDir(), topology.File), filepath.Join(t.TempDir(), "new"), filepath.Join(s.Dir, provision.AuthorityDir)
	require.NoError(t, listed.Write(file))
	require.NoError(t, run(s.Binary, "reissue", "--topology", file, "--authority", authority, "--dir", reissued))
	require.NoError(t, run("cp", "-r", reissued+"/.", s.Dir))

	err := run(s.Binary, "control", "shard", "add", "--use-spare-room", "--config", filepath.Join(s.Dir, provision.OperatorDir), "--authority", authority, "--url", s.URLs[0], "--max-hold", "5s")
	knownbug.Expect(t, "lost-etcd-leaves-an-unfounded-shard", err, "shard 2: the shard has no primary")
}
