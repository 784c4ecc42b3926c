package proctree

import (
	"crypto/rand"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forker starts a tree that, like PostgreSQL, keeps forking children that leave
// its session. It returns the root, and a way to list the tree regardless of parents.
func forker(t *testing.T) (root ID, all func() []ID) {
	label := rand.Text()
	cmd := exec.Command("sh", "-c", `trap '' TERM; while :; do setsid sh -c 'sleep 5; :' "$0" & sleep 0.01; done`, label)
	require.NoError(t, cmd.Start())
	root = Identify(cmd.Process.Pid)
	t.Cleanup(func() {
		require.NoError(t, Kill([]ID{root}))
		require.Error(t, cmd.Wait())
	})
	all = func() []ID {
		found, err := Find(func(args []string, _ string) bool { return slices.Contains(args, label) })
		require.NoError(t, err)
		return alive(found)
	}
	require.Eventually(t, func() bool { return len(all()) > 5 }, time.Minute, time.Millisecond)
	return root, all
}

func TestPauseAndResumeReachEveryDescendant(t *testing.T) {
	root, all := forker(t)
	require.NoError(t, Pause([]ID{root}))
	family := all()
	for _, id := range family {
		// A shell waits uninterruptibly for a child that was stopped within vfork.
		require.Contains(t, "TD", string(id.letter()))
	}
	time.Sleep(50 * time.Millisecond)
	require.Equal(t, family, all())

	require.NoError(t, Resume([]ID{root}))
	for _, id := range all() {
		require.NotEqual(t, Paused, id.State())
	}
}

func TestKillLeavesNoOrphan(t *testing.T) {
	for range 5 {
		root, all := forker(t)
		require.NoError(t, Kill([]ID{root}))
		require.Empty(t, all())
	}
}

func TestTerminateKillsWhatIgnoresIt(t *testing.T) {
	root, all := forker(t)
	require.NoError(t, Terminate([]ID{root}, 50*time.Millisecond))
	require.Empty(t, all())
}

func TestAReusedNumberIsLeftAlone(t *testing.T) {
	root, _ := forker(t)
	earlier := ID{PID: root.PID, Started: root.Started - 1}
	require.Equal(t, Gone, earlier.State())
	require.NoError(t, Kill([]ID{earlier, {}}))
	require.Equal(t, Running, root.State())
}
