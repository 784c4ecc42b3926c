package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	defaultCores = 6
	// More threads than this spend their time waking each other.
	maxGeneratorCores = 8
)

// cores keeps the servers apart from this process, which holds the generator and the delay proxy.
type cores struct{ servers, generator unix.CPUSet }

// allowedCores is read at the start, before claim narrows it.
var allowedCores, errAllowedCores = func() (set unix.CPUSet, err error) {
	err = unix.SchedGetaffinity(0, &set)
	return set, err
}()

func divideCores(servers int) (c cores, _ error) {
	all := allowedCores.Count()
	if servers == 0 {
		servers = max(min(all/2, defaultCores), 1)
	}
	if errAllowedCores != nil {
		return c, fmt.Errorf("list this machine's cores: %w", errAllowedCores)
	}
	if servers >= all {
		return c, fmt.Errorf("the servers would take %d of this machine's %d cores: lower --cores, to leave the generator at least one", servers, all)
	}
	// The first core takes most interrupts, so the servers get the last.
	for core, seen := 0, 0; seen < all; core++ {
		if !allowedCores.IsSet(core) {
			continue
		}
		if seen++; seen > all-servers {
			c.servers.Set(core)
		} else if seen <= maxGeneratorCores {
			c.generator.Set(core)
		}
	}
	return c, nil
}

// claim moves this process to the generator's cores. Routers and nodes start there too, so they
// are told how many cores they will have.
func (c *cores) claim() error {
	runtime.GOMAXPROCS(max(c.generator.Count(), 2))
	if os.Getenv("GOMAXPROCS") == "" {
		if err := os.Setenv("GOMAXPROCS", strconv.Itoa(max(c.servers.Count(), 2))); err != nil {
			return err
		}
	}
	return pin(&c.generator, func() ([]int, error) { return []int{os.Getpid()}, nil })
}

// pin moves every server process to the servers' cores. What they start later inherits those.
func (t *trial) pin(ctx context.Context) error {
	if t.experiment.hasMachines() { // each has started on its own
		return nil
	}
	return t.pinTo(ctx, &t.cores.servers)
}

func (t *trial) pinTo(ctx context.Context, set *unix.CPUSet) error {
	return pin(set, func() ([]int, error) {
		processes, err := t.processes(ctx)
		return pidsOf(processes), err
	})
}

// pin moves the threads of some processes, and looks again until it finds no newborn elsewhere.
func pin(set *unix.CPUSet, list func() ([]int, error)) error {
	for moved := true; moved; {
		moved = false
		pids, err := list()
		if err != nil {
			return err
		}
		for _, thread := range threadsOf(pids) {
			var now unix.CPUSet
			err := unix.SchedGetaffinity(thread, &now)
			if err == nil && now != *set {
				moved, err = true, unix.SchedSetaffinity(thread, set)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin thread %d: %w", thread, err)
			}
		}
	}
	return nil
}

func threadsOf(pids []int) (threads []int) {
	for _, pid := range pids {
		entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // none if it has ended
		for _, entry := range entries {
			if thread, err := strconv.Atoi(entry.Name()); err == nil {
				threads = append(threads, thread)
			}
		}
	}
	return threads
}
