package workspace

import (
	"context"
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

// fatalSignal dumps no core, and PostgreSQL has no use for it.
const fatalSignal = syscall.SIGVTALRM

// Condemn reports whether it has made sure, before ctx ended, that neither a program nor its children will run again. They are then killed after
// a respite, one at a time, and the workspace's next program is held until they have freed their memory. Otherwise the caller must kill it.
func (w *Workspace) Condemn(ctx context.Context, p *Process, respite time.Duration) bool {
	p.signalAll(syscall.SIGSTOP)
	if chans.Closed(p.done) || !doom(ctx, p.Pid(), p.Signal) {
		return false
	}
	// While it stays stopped it neither forks nor reaps, so these are all its children, and their ids hold.
	children := ChildrenOf(p.Pid())
	if len(children) == 0 { // a postmaster always has some, so the listing has failed
		return false
	}
	for _, child := range children {
		if !doom(ctx, child, func(signal syscall.Signal) error { return syscall.Kill(child, signal) }) {
			return false
		}
	}
	if !statusOf(p.Pid()).isDoomed() {
		return false
	}
	w.condemned.Store(p)
	go p.killGently(respite)
	return true
}

// doom reports whether a process has exited, or is stopped with the fatal signal pending.
func doom(ctx context.Context, pid int, signal func(syscall.Signal) error) bool {
	for {
		var next syscall.Signal
		switch s := statusOf(pid); {
		case s.isDoomed() || s.is("Z"):
			return true
		case s == "" || ctx.Err() != nil:
			return false
		case !s.is("T"):
			next = syscall.SIGSTOP
		case s.lists("SigBlk"): // as it is just before and after a fork
			next = syscall.SIGCONT
		case s.lists("SigCgt") || s.lists("SigIgn"):
			return false
		default:
			next = fatalSignal
		}
		if signal(next) != nil {
			return false
		}
		if next != fatalSignal {
			time.Sleep(time.Millisecond)
		}
	}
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

// is says that a process's only thread is in a state: T for stopped, or Z for exited.
func (s status) is(state string) bool {
	return strings.HasPrefix(s.field("State"), state) && s.field("Threads") == "1"
}

// lists says that a set of signals has the fatal one.
func (s status) lists(set string) bool {
	signals, _ := strconv.ParseUint(s.field(set), 16, 64)
	return signals&(1<<(fatalSignal-1)) != 0
}

func (s status) isDoomed() bool {
	return s.is("T") && s.lists("ShdPnd") && !slices.ContainsFunc([]string{"SigBlk", "SigCgt", "SigIgn"}, s.lists)
}
