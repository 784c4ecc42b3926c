package proctree

import (
	"os/exec"
	"runtime"
)

// Start starts a command from a thread of its own, which prepare may first change
// for good. It returns what waits until the command's ProcessState is set.
//
// Pdeathsig fires when the thread that forked ends, and a shared thread may end
// at any time, so a command that sets it must be started this way.
func Start(cmd *exec.Cmd, prepare func() error) (wait func(), _ error) {
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		var err error
		if prepare != nil {
			err = prepare()
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState says how it ended
		}
	}()
	return func() { <-exited }, <-started
}
