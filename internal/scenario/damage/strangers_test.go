package damage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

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
	requireRefusal := func(why string) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		output, err := exec.CommandContext(ctx, devtest.Binary(t), "node", "--config", provision.Home(filepath.Dir(s.a.DataDir)).Config(),
			"--data", s.a.DataDir, "--run", t.TempDir(), "--listen", "127.0.0.1:0").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), why)
	}
	replace("postgres")
	requireRefusal("holds the data of another shard")
	replace("")
	requireRefusal("is the folder of " + stranger.Name)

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
	led, why := s.startOnFoldersOf(s.Cluster, 1)
	require.False(t, led)
	require.Contains(t, why, "holds the data of shard 1")

	other := devtest.Start(t, dev.Options{Routers: 1, Direct: true})
	var wrong error
	if led, _ := s.startOnFoldersOf(other, 0); led {
		wrong = errors.New("a seat leads with another cluster's data")
	}
	t.Run("of another cluster", func(t *testing.T) { knownbug.Expect(t, "bug-another-clusters-folder", wrong) })
}

// startOnFoldersOf gives all seats unlabelled copies of some shard's folders, and waits until one leads, or says why it won't.
func (s *shard) startOnFoldersOf(cluster *devtest.Cluster, index int) (led bool, why string) {
	source := func(node dev.Process) dev.Process { return cluster.Process(fmt.Sprintf("node:%d%s", index, node.Zone)) }
	for _, node := range s.seats() {
		s.Kill(node.Name)
		cluster.Kill(source(node).Name)
	}
	for _, node := range s.seats() {
		require.NoError(s.t, os.RemoveAll(node.DataDir))
		require.NoError(s.t, exec.Command("cp", "-a", source(node).DataDir, node.DataDir).Run())
		for _, name := range []string{"label.json", topology.File} { // with another cluster's topology, it would reach no peer
			require.NoError(s.t, os.RemoveAll(filepath.Join(node.DataDir, name)))
		}
		s.LoseMark(node.Name)
	}
	s.Start(s.p.Name, s.a.Name, s.b.Name)
	s.await("a winner leads or refuses to", func() bool {
		why = ""
		for _, node := range s.seats() {
			now := s.Process(node.Name)
			led, why = led || now.Role == wire.Primary, why+now.Why+"\n"
		}
		return led || strings.Contains(why, "give this node its own folder")
	})
	return led, why
}
