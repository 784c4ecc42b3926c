package readings

import (
	"bufio"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/cpu"
	"zoneproof/internal/postgres/workspace"
)

func TestChildrenAreListedOnlyAfterTheirParentHasRun(t *testing.T) {
	lists, used := 0, time.Second
	f := family{childrenOf: func(pid int) []int { lists++; return []int{pid + lists} }, timeUsedBy: func(int) time.Duration { return used }}
	require.Equal(t, []int{101}, f.of(100))
	require.Equal(t, []int{101}, f.of(100))
	used++
	require.Equal(t, []int{102}, f.of(100))
	require.Equal(t, []int{203}, f.of(200), "after a restart")
}

func TestEveryNewChildOfAProcessIsFound(t *testing.T) {
	shell := exec.Command("sh", "-c", "while read -r line; do sleep 600 & echo $!; done")
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	orders, err := shell.StdinPipe()
	require.NoError(t, err)
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	defer func() { _, _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL), shell.Wait() }()

	f, started := family{childrenOf: workspace.ChildrenOf, timeUsedBy: cpu.TimeUsedBy}, bufio.NewReader(output)
	for children := range 10 {
		require.Len(t, f.of(shell.Process.Pid), children)
		_, err := fmt.Fprintln(orders)
		require.NoError(t, err)
		var child int
		_, err = fmt.Fscanln(started, &child)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return slices.Contains(f.of(shell.Process.Pid), child) }, time.Minute, time.Millisecond)
	}
}
