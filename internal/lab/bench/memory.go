package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"zoneproof/internal/topology"
)

// memoryLimits has a control group for each seat of a shard, which bounds the kernel's cache too.
// They lie beneath this process's own group, so its limit still holds. A nil one limits nothing.
type memoryLimits struct{ groups []string }

var ownMemoryGroup = regexp.MustCompile(`(?m)^\d+:memory:(.*)$`)

func newMemoryLimits(bytes int64) (*memoryLimits, error) {
	listed, err := os.ReadFile("/proc/self/cgroup")
	own := ownMemoryGroup.FindSubmatch(listed)
	if own == nil {
		return nil, errors.Join(errors.New("that takes version 1 of control groups"), err)
	}
	m := new(memoryLimits)
	for range topology.Zones {
		group, err := os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", string(own[1])), "zoneproof-bench-")
		if err == nil {
			m.groups = append(m.groups, group)
			err = os.WriteFile(filepath.Join(group, "memory.limit_in_bytes"), strconv.AppendInt(nil, bytes, 10), 0)
		}
		if err != nil {
			return nil, errors.Join(err, m.remove())
		}
	}
	return m, nil
}

// confine moves some processes, and looks again until it finds no newborn.
func (m *memoryLimits) confine(seat int, list func() []int) error {
	moved := map[int]bool{}
	for before := -1; m != nil && len(moved) > before; {
		before = len(moved)
		for _, pid := range list() {
			moved[pid] = true
			if err := os.WriteFile(filepath.Join(m.groups[seat], "cgroup.procs"), fmt.Append(nil, pid), 0); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

var someKills = regexp.MustCompile(`oom_kill [1-9]\d*`)

// requireNoKills fails if the kernel has killed a process for want of memory, which a failover may have hidden.
func (m *memoryLimits) requireNoKills() (err error) {
	if m == nil {
		return nil
	}
	for seat, group := range m.groups {
		text, unread := os.ReadFile(filepath.Join(group, "memory.oom_control"))
		if kills := someKills.Find(text); kills != nil {
			unread = fmt.Errorf("seat %d has run out of memory: %s", seat, kills)
		}
		err = errors.Join(err, unread)
	}
	return err
}

// remove comes once their processes have ended.
func (m *memoryLimits) remove() (err error) {
	if m == nil {
		return nil
	}
	for _, group := range m.groups {
		err = errors.Join(err, os.Remove(group))
	}
	return err
}
