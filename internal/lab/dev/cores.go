package dev

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"

	"zoneproof/internal/cpu"
	"zoneproof/internal/provision"
)

// Machine is some cores that stand for a separate machine.
type Machine struct {
	Cores unix.CPUSet
	// StolenFile, if set, is the value of [cpu.StolenVariable] there.
	StolenFile string
}

// GiveCores has each process start on its machine, unless that is nil. Call it before Boot.
func (s *Supervisor) GiveCores(machineOf func(provision.Process) *Machine) { s.machineOf = machineOf }

// onMachine returns what moves the thread that starts a member to its machine's cores, or nil if it has none.
func (s *Supervisor) onMachine(m member, cmd *exec.Cmd) (prepare func() error) {
	if s.machineOf == nil {
		return nil
	}
	machine := s.machineOf(m.Process)
	if machine == nil {
		return nil
	}
	cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", machine.Cores.Count()), cpu.StolenVariable+"="+machine.StolenFile)
	return func() error { return unix.SchedSetaffinity(0, &machine.Cores) }
}
