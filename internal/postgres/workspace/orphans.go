package workspace

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// endProcesses kills every PostgreSQL program that bears the workspace's label
// (rule 8). The label comes from the path alone, so this works without
// postmaster.pid, and a process that only reuses an old id doesn't match.
func (w *Workspace) endProcesses() error {
	for deadline := time.Now().Add(10 * time.Second); ; {
		victims, err := killMatching(func(pid int) bool { return IsProgramWith(pid, w.label) })
		if err != nil || len(victims) == 0 {
			return err
		}
		w.log.Warn("ended PostgreSQL processes left from the last run", "count", len(victims))
		if !awaitExits(victims, deadline) {
			return fmt.Errorf("a PostgreSQL process labelled %s survives SIGKILL; check the disk under %s", w.label, w.path)
		}
	}
}

// IsProgramWith reports whether a process has a label on its command line.
func IsProgramWith(pid int, label string) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	if !slices.Contains([]string{"postgres\n", "initdb\n", "pg_rewind\n", "pg_basebackup\n"}, string(name)) {
		return false
	}
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return bytes.Contains(commandLine, []byte(label))
}

// killOrphans returns once drained closes, which is when no descendant of a
// program that has exited still holds its output pipe. Backends leave their
// process group, and may be busy or stopped, so it has to search for them.
func killOrphans(isOrphan func(pid int) bool, drained <-chan struct{}) {
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		select {
		case <-drained:
			return
		case <-time.After(pause):
			victims, _ := killMatching(isOrphan)
			awaitExits(victims, time.Now())
		}
	}
}

// descendantsOf recognizes a program's descendants by the pipe that they write to.
// In a container, root may not see another user's files, so backends are also
// known by their title.
func (w *Workspace) descendantsOf(program string, pipe *os.File) func(pid int) bool {
	pipeInfo, _ := pipe.Stat()
	return func(pid int) bool {
		stderr, err := os.Stat(fmt.Sprintf("/proc/%d/fd/2", pid))
		if err != nil {
			return program == "postgres" && IsProgramWith(pid, w.label)
		}
		return os.SameFile(stderr, pipeInfo)
	}
}

// ChildrenOf returns the ids of the children that a process has now, or none if it can't list them all.
func ChildrenOf(pid int) (children []int) {
	list, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	if err != nil {
		return nil
	}
	for field := range strings.FieldsSeq(string(list)) {
		if child, err := strconv.Atoi(field); err == nil {
			children = append(children, child)
		}
	}
	return children
}

// killMatching kills the processes that match, and returns a pidfd for each.
func killMatching(matches func(pid int) bool) (pidfds []int, _ error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || !matches(pid) {
			continue
		}
		pidfd, err := unix.PidfdOpen(pid, 0)
		if err != nil {
			continue
		}
		// The id may have been reused since the first look; the pidfd can't be.
		if matches(pid) && unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0) == nil {
			pidfds = append(pidfds, pidfd)
		} else {
			_ = unix.Close(pidfd)
		}
	}
	return pidfds, nil
}

// awaitExits closes the pidfds, and reports whether all had exited by the deadline.
func awaitExits(pidfds []int, deadline time.Time) bool {
	all := true
	for _, pidfd := range pidfds {
		exited := false
		for !exited && time.Now().Before(deadline) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 100)
			exited = ready > 0
		}
		all = all && exited
		_ = unix.Close(pidfd)
	}
	return all
}
