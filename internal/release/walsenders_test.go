package release

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev/proctree"
)

// wakeWalsendersOf covers for a bug that both releases have: now and then a primary with
// one replica stops for 10 s, since its walsender sleeps past a flush. The signal only
// ends that sleep, and a walsender of this build never gets it.
func (u *upgrade) wakeWalsendersOf(released string) {
	binary, err := os.Stat(released)
	require.NoError(u.t, err)
	isOurWalsender := func(args []string, folder string) bool {
		return strings.HasPrefix(folder, u.dir+"/") && strings.Contains(args[0], "walsender")
	}
	var waking sync.WaitGroup
	u.t.Cleanup(waking.Wait)
	waking.Go(func() {
		for chans.Sleep(u.t.Context(), 250*time.Millisecond) {
			walsenders, _ := proctree.Find(isOurWalsender) // processes come and go, and there is a next round
			for _, walsender := range walsenders {
				node, err := os.Stat(fmt.Sprintf("/proc/%d/exe", parentOf(parentOf(walsender.PID))))
				if err == nil && node.Size() == binary.Size() { // what runs is a copy
					_ = unix.Kill(walsender.PID, unix.SIGUSR1)
				}
			}
		}
	})
}

// parentOf returns zero for a process that has ended.
func parentOf(pid int) int {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.PPID
}
