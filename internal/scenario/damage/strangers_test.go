package damage

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// requireRefusal runs A's node, which must exit.
func (s *shard) requireRefusal(why string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, devtest.Binary(s.t), "node", "--config", provision.Home(filepath.Dir(s.a.DataDir)).Config(),
		"--data", s.a.DataDir, "--run", s.t.TempDir(), "--listen", "127.0.0.1:0").CombinedOutput()
	require.Error(s.t, err)
	require.Contains(s.t, string(output), why)
}

func TestAnotherShardsFolderNeverReplacesTheShard(t *testing.T) {
	s := newShard(t, dev.Options{Shards: 2})
	for s.Primary(1).Epoch <= s.Primary(0).Epoch+1 { // its disks would win any election
		s.WaitWhole()
		_, _ = s.operator().Switchover(t.Context(), 1, "") // a busy machine may postpone it
	}
	s.WaitWhole()
	s.cast()
	stranger := s.Process("node:1" + s.a.Zone)
	for _, node := range []dev.Process{s.a, stranger} {
		s.await(node.Name+" has labelled its folder", func() bool {
			label, _ := os.ReadFile(filepath.Join(node.DataDir, "label.json"))
			return bytes.Contains(label, []byte(`"system"`))
		})
	}
	s.Kill(s.a.Name, stranger.Name)
	s.SaveDisk(s.a.Name)
	replace := func(name string) {
		require.NoError(t, os.RemoveAll(filepath.Join(s.a.DataDir, name)))
		require.NoError(t, exec.Command("cp", "-a", filepath.Join(stranger.DataDir, name), filepath.Join(s.a.DataDir, name)).Run())
	}
	replace("postgres")
	s.requireRefusal("holds the data of another shard")
	replace("")
	s.requireRefusal("is the folder of " + stranger.Name)

	t.Log("an earlier release's folder has no label, and a reboot leaves no mark")
	require.NoError(t, os.Remove(filepath.Join(s.a.DataDir, "label.json")))
	s.LoseMark(s.a.Name)
	s.Start(s.a.Name, stranger.Name)
	s.awaitWhy(s.a, "its data is of another shard")
	s.Kill(s.p.Name)
	s.Start(s.p.Name)
	require.Equal(t, coldRows, s.must(readCold))
	require.NotEqual(t, s.a.Name, s.Primary(0).Name)

	s.Kill(s.a.Name)
	s.RollBack(s.a.Name)
	s.Start(s.a.Name)
	s.requireMended()
}

// No peer can tell these folders from its own, just as one of an earlier release can't.
func TestUnlabelledFolderOfAnotherShardNeverLeads(t *testing.T) {
	s := newShard(t, dev.Options{Shards: 2})
	s.takeFoldersOf(s.Cluster, 1)
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.await("a winner refuses to lead", func() bool {
		refused := false
		for _, node := range s.seats() {
			now := s.Process(node.Name)
			require.NotEqual(t, wire.Primary, now.Role)
			refused = refused || strings.Contains(now.Why, "holds the data of shard 1")
		}
		return refused
	})

	s.takeFoldersOf(devtest.Start(t, dev.Options{Routers: 1, Direct: true}), 0)
	s.requireRefusal("is a folder of cluster")
	require.NoError(t, os.Remove(filepath.Join(s.a.DataDir, topology.File)))
	for range 2 { // the first try must not make the folder look like this cluster's
		s.requireRefusal("nothing says which cluster")
	}
}

// takeFoldersOf kills all seats, and gives them unlabelled copies of some shard's folders.
func (s *shard) takeFoldersOf(cluster *devtest.Cluster, index int) {
	source := func(node dev.Process) dev.Process { return cluster.Process(fmt.Sprintf("node:%d%s", index, node.Zone)) }
	for _, node := range s.seats() {
		s.Kill(node.Name)
		cluster.Kill(source(node).Name)
	}
	for _, node := range s.seats() {
		require.NoError(s.t, os.RemoveAll(node.DataDir))
		require.NoError(s.t, exec.Command("cp", "-a", source(node).DataDir, node.DataDir).Run())
		require.NoError(s.t, os.RemoveAll(filepath.Join(node.DataDir, "label.json")))
		s.LoseMark(node.Name)
	}
}
