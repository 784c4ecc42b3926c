package workspace

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/chans"
)

// A process takes milliseconds of CPU to exit, so a killed primary's dozens fill a starved machine for most of a second. This file
// ends a program's work at once, and its processes later (journal/decisions/starved-primaries.md).
//
// A stopped process is in no system call. A fatal signal stays pending while it is stopped, and is
// taken before its next instruction. So one that has both can never write again, whoever continues it.

const (
	// fatalSignal dumps no core, and PostgreSQL has no use for it.
	fatalSignal = syscall.SIGVTALRM
	// stopPatience is how long a program's processes may take to stop.
	stopPatience = 250 * time.Millisecond
)

// Condemn reports whether it has made sure that neither a program nor its children will run again. They are then killed after a
// respite, one at a time, and the workspace's next program is held until they have freed their memory. Otherwise the caller must kill it.
func (w *Workspace) Condemn(p *Process, respite time.Duration) bool {
	if !p.launch() {
		return false
	}
	deadline := time.Now().Add(stopPatience)
	await := func(holds func() bool) bool {
		for !holds() {
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				return false
			}
		}
		return true
	}
	parentIsStopped := func() bool { return statusOf(p.Pid()).isStopped() }
	if p.Signal(syscall.SIGSTOP) != nil || !await(parentIsStopped) || p.Signal(fatalSignal) != nil {
		return false
	}
	// While it stays stopped it neither forks nor reaps, so these are all its children, and their ids hold.
	children := ChildrenOf(p.Pid())
	for _, child := range children {
		_ = syscall.Kill(child, syscall.SIGSTOP)
	}
	for _, child := range children {
		if !await(func() bool { s := statusOf(child); return s.isStopped() || s.hasExited() }) {
			return false
		}
		_ = syscall.Kill(child, fatalSignal)
	}
	mayRun := func(pid int) bool { s := statusOf(pid); return !s.isDoomed() && !s.hasExited() }
	if slices.ContainsFunc(children, mayRun) || !statusOf(p.Pid()).isDoomed() {
		return false
	}
	w.condemned.Store(p)
	go p.killGently(respite)
	return true
}

// killGently takes no more of the machine than one process can.
func (p *Process) killGently(respite time.Duration) {
	select {
	case <-p.done:
		return
	case <-time.After(respite):
	}
	defer p.Kill()
	for _, child := range ChildrenOf(p.Pid()) {
		pidfd, err := unix.PidfdOpen(child, 0)
		if err != nil {
			return
		}
		if slices.Contains(ChildrenOf(p.Pid()), child) { // the id may have been reused
			_ = unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0)
		}
		awaitExits([]int{pidfd}, time.Now().Add(time.Second))
	}
}

// Hurry kills the condemned program for which this one is held, if there is one. It doesn't wait.
func (p *Process) Hurry() {
	if !chans.Closed(p.launched) && p.predecessor != nil {
		p.predecessor.signalAll(syscall.SIGKILL)
	}
}

// launch ends any hold, and reports whether the program could be started.
func (p *Process) launch() bool {
	p.Hurry()
	<-p.launched
	return p.cmd.Process != nil
}

// status is the text of /proc/PID/status, or empty.
type status string

func statusOf(pid int) status {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return status(text)
}

func (s status) field(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// is says that a process's only thread is in a state.
func (s status) is(state string) bool {
	return strings.HasPrefix(s.field("State"), state) && s.field("Threads") == "1"
}

func (s status) isStopped() bool { return s.is("T") }
func (s status) hasExited() bool { return s.is("Z") }

func (s status) isDoomed() bool {
	has := func(set string) bool {
		signals, _ := strconv.ParseUint(s.field(set), 16, 64)
		return signals&(1<<(fatalSignal-1)) != 0
	}
	return s.isStopped() && has("ShdPnd") && !has("SigBlk") && !has("SigCgt") && !has("SigIgn")
}
