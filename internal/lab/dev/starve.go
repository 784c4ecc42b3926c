package dev

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/dev/proctree"
)

const (
	// Starved processes get a core for each processesPerCore of them, but no more
	// than their zone's third of the machine, and share each core with loopsPerCore.
	processesPerCore, loopsPerCore = 4, 8
)

// famine is some busy loops, and the children that share their cores.
type famine struct {
	children []*child
	end      context.CancelFunc
}

// starve confines children to a few cores, and fills those with busy loops. The
// caller holds mu.
func (s *Supervisor) starve(children []*child) error {
	if err := s.relieve(children); err != nil {
		return err
	}
	cores, err := someCores((len(children)-1)/processesPerCore + 1)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(s.ctx)
	s.famines = append(s.famines, &famine{children: slices.Clone(children), end: end})
	for range cores.Count() * loopsPerCore {
		loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		// Linux shares a core between sessions first, so each needs its own.
		loop.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
		wait, err := proctree.Start(loop, func() error { return unix.SchedSetaffinity(0, cores) })
		if err != nil {
			return errors.Join(err, s.relieve(children))
		}
		s.working.Go(wait)
	}
	return proctree.Confine(ids(children), cores)
}

// relieve gives starved children all the cores again, and ends the loops that starve nobody.
func (s *Supervisor) relieve(children []*child) error {
	var relieved []*child
	s.famines = slices.DeleteFunc(s.famines, func(f *famine) bool {
		for _, c := range children {
			if i := slices.Index(f.children, c); i >= 0 {
				f.children, relieved = slices.Delete(f.children, i, i+1), append(relieved, c)
			}
		}
		if len(f.children) == 0 {
			f.end()
		}
		return len(f.children) == 0
	})
	if len(relieved) == 0 {
		return nil
	}
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil {
		return err
	}
	return proctree.Confine(ids(relieved), &all)
}

func (s *Supervisor) isStarved(c *child) bool {
	return slices.ContainsFunc(s.famines, func(f *famine) bool { return slices.Contains(f.children, c) })
}

// someCores draws from those that the cluster may use.
func someCores(wanted int) (*unix.CPUSet, error) {
	var all, some unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &all); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	for _, i := range rand.Perm(len(cores))[:min(wanted, max(len(cores)/3, 1))] {
		some.Set(cores[i])
	}
	return &some, nil
}
