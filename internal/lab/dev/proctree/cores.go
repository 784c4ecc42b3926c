package proctree

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Confine lets the roots and their descendants run only on some cores. What they
// start later inherits that.
func Confine(roots []ID, cores *unix.CPUSet) error {
	t, err := scan()
	if err != nil {
		return err
	}
	for _, id := range t.family(alive(roots)) {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", id.PID)) // empty if it has ended
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			if err := unix.SchedSetaffinity(thread, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the cores of process %d: %w", id.PID, err)
			}
		}
	}
	return nil
}
