package proctree

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ID names a process in a way that a later one with the same number can't match.
type ID struct {
	PID int `json:"pid"`
	// Started is in clock ticks since the boot.
	Started uint64 `json:"started"`
}

// State is what a process is doing.
type State int

// The states of a process.
const (
	Gone State = iota
	Running
	Paused
)

type entry struct {
	ID
	parent int
	state  byte // as ps shows it
}

// Identify returns the ID of a process that has not been waited for.
func Identify(pid int) ID {
	e, _ := read(pid)
	return e.ID
}

// State looks the process up.
func (id ID) State() State {
	switch id.letter() {
	case 0, 'Z', 'X':
		return Gone
	case 'T', 't':
		return Paused
	default:
		return Running
	}
}

func (id ID) letter() byte {
	if e, _ := read(id.PID); e.ID == id {
		return e.state
	}
	return 0
}

// read parses /proc/PID/stat, whose second field may hold any character.
func read(pid int) (entry, bool) {
	const stateField, parentField, startField = 0, 1, 19 // counted from the third
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if err != nil || len(fields) <= startField {
		return entry{}, false
	}
	parent, _ := strconv.Atoi(fields[parentField])
	started, _ := strconv.ParseUint(fields[startField], 10, 64)
	return entry{ID: ID{PID: pid, Started: started}, parent: parent, state: fields[stateField][0]}, true
}

func pids() ([]int, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	var all []int
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			all = append(all, pid)
		}
	}
	return all, nil
}

// table records who has which children.
type table struct {
	seen     map[int]bool
	children map[int][]ID
}

func scan() (*table, error) {
	t := &table{seen: map[int]bool{}, children: map[int][]ID{}}
	return t, t.refresh()
}

// refresh adds the processes that are new, at a small part of a scan's cost.
func (t *table) refresh() error {
	all, err := pids()
	for _, pid := range all {
		if t.seen[pid] {
			continue
		}
		if e, found := read(pid); found {
			t.seen[pid], t.children[e.parent] = true, append(t.children[e.parent], e.ID)
		}
	}
	return err
}

// family lists the roots and their descendants, parents first.
func (t *table) family(roots []ID) []ID {
	all := append([]ID(nil), roots...)
	for i := 0; i < len(all); i++ {
		all = append(all, t.children[all[i].PID]...)
	}
	return all
}

// Children lists the direct children of the parents.
func Children(parents []ID) ([]ID, error) {
	t, err := scan()
	var children []ID
	for _, parent := range alive(parents) {
		children = append(children, t.children[parent.PID]...)
	}
	return children, err
}

// Find lists the processes whose command line and working folder match. The
// folder is empty if this process may not see it.
func Find(match func(args []string, folder string) bool) ([]ID, error) {
	all, err := pids()
	var found []ID
	for _, pid := range all {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // empty if it has ended
		folder, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		if len(line) > 0 && match(strings.Split(string(line), "\x00"), folder) {
			found = append(found, Identify(pid))
		}
	}
	return found, err
}
