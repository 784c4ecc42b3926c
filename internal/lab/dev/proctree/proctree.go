// Package proctree pauses, resumes and kills processes together with their
// descendants. Process groups won't do: each child of PostgreSQL leaves its own.
package proctree

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pollInterval = time.Millisecond
	stopTimeout  = time.Second
	exitTimeout  = time.Minute
)

// Pause stops the roots, one straight after the other, and then their descendants.
func Pause(roots []ID) error {
	_, err := freeze(roots)
	return err
}

// Resume undoes Pause. The roots go last, and so find their children running.
func Resume(roots []ID) error {
	t, err := scan()
	if err != nil {
		return err
	}
	family := t.family(alive(roots))
	slices.Reverse(family)
	return send(family, unix.SIGCONT)
}

// Kill ends the roots and their descendants, and waits until they are gone. All
// are stopped first, so none sees another die, and no orphan slips out of the tree.
func Kill(roots []ID) error {
	family, err := freeze(roots)
	if err := errors.Join(err, send(family, unix.SIGKILL)); err != nil {
		return err
	}
	if left := await(family, exitTimeout, func(id ID) bool { return id.State() == Gone }); len(left) > 0 {
		return fmt.Errorf("process %d is still there %s after SIGKILL", left[0].PID, exitTimeout)
	}
	return nil
}

// Terminate asks the roots alone to end, and kills whatever is left of their
// trees after the grace period.
func Terminate(roots []ID, grace time.Duration) error {
	t, err := scan()
	if err != nil {
		return err
	}
	roots = alive(roots)
	family := t.family(roots)
	err = errors.Join(send(roots, unix.SIGTERM), send(family, unix.SIGCONT))
	await(roots, grace, func(id ID) bool { return id.State() == Gone })
	return errors.Join(err, Kill(family))
}

// freeze stops the trees, and looks again until it finds no newborn.
func freeze(roots []ID) (stopped []ID, err error) {
	if roots = alive(roots); len(roots) == 0 {
		return nil, nil
	}
	t, err := scan()
	known := map[ID]bool{}
	for err == nil {
		fresh := slices.DeleteFunc(t.family(roots), func(id ID) bool { return known[id] })
		if len(fresh) == 0 {
			break
		}
		for _, id := range fresh {
			known[id] = true
		}
		stopped = append(stopped, fresh...)
		err = send(fresh, unix.SIGSTOP)
		// One that is still on a processor may be in the middle of a fork.
		await(fresh, stopTimeout, func(id ID) bool { return id.letter() != 'R' })
		err = errors.Join(err, t.refresh())
	}
	return stopped, err
}

func alive(ids []ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id ID) bool { return id.State() == Gone })
}

func send(ids []ID, signal unix.Signal) error {
	var failures error
	for _, id := range ids {
		if err := unix.Kill(id.PID, signal); err != nil && !errors.Is(err, unix.ESRCH) {
			failures = errors.Join(failures, fmt.Errorf("send %s to process %d: %w", unix.SignalName(signal), id.PID, err))
		}
	}
	return failures
}

// await waits for each process in turn, and returns those that it gave up on.
func await(ids []ID, timeout time.Duration, done func(ID) bool) []ID {
	deadline := time.Now().Add(timeout)
	for len(ids) > 0 {
		switch {
		case done(ids[0]):
			ids = ids[1:]
		case time.Now().After(deadline):
			return ids
		default:
			time.Sleep(pollInterval)
		}
	}
	return nil
}
