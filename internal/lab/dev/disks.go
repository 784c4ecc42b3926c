package dev

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"zoneproof/internal/config"
	"zoneproof/internal/lab/dev/faultydisk"
	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/topology"
)

// The actions on disks and seats. The first six need Options.DiskFaults, and
// the others killed targets.
const (
	StallDisk   Action = "stall-disk"   // writes and syncs hang, until MendDisk or Kill
	SlowDisk    Action = "slow-disk"    // each sync takes 200 ms, until MendDisk or Kill
	FillDisk    Action = "fill-disk"    // they fail with ENOSPC, until MendDisk or Kill
	ExhaustDisk Action = "exhaust-disk" // only writes that need a new block do
	FailSyncs   Action = "fail-syncs"   // only syncs do, with EIO
	MendDisk    Action = "mend-disk"
	SaveDisk    Action = "save-disk" // keeps a copy of the disk, for one RollBack
	RollBack    Action = "roll-back"
	Move        Action = "move" // gives the seat a new incarnation, an empty disk and no mark
)

func (s *Supervisor) actOnDisks(action Action, children []*child) error {
	switch action {
	case StallDisk:
		return s.setDisks(children, faultydisk.Stalled)
	case SlowDisk:
		return s.setDisks(children, faultydisk.Slow)
	case FillDisk:
		return s.setDisks(children, faultydisk.Full)
	case ExhaustDisk:
		return s.setDisks(children, faultydisk.Exhausted)
	case FailSyncs:
		return s.setDisks(children, faultydisk.Failing)
	case MendDisk:
		return s.setDisks(children, faultydisk.Sound)
	case SaveDisk:
		return s.whileDown(children, saveDisk)
	case RollBack:
		return s.whileDown(children, rollBack)
	case Move:
		return s.whileDown(nodesOf(children), s.move)
	default:
		return fmt.Errorf("no action %q", action)
	}
}

// launch starts a child's command, and returns what waits for its end.
func (s *Supervisor) launch(c *child, cmd *exec.Cmd) (wait func(), err error) {
	if !s.layout.DiskFaults || c.Kind != config.Node {
		return proctree.Start(cmd, s.onMachine(c.member, cmd))
	}
	c.disk, err = faultydisk.Start(cmd, c.home.Data())
	return c.disk.Wait, err
}

func (s *Supervisor) setDisks(children []*child, condition faultydisk.Condition) error {
	if !s.layout.DiskFaults {
		return errors.New("disks can stall or fill only in a cluster that was started with --disk-faults")
	}
	for _, c := range children {
		if c.disk != nil {
			c.disk.Set(condition)
		}
	}
	return nil
}

// Syncs counts those of a node and its PostgreSQL since it last started. It needs Options.DiskFaults.
func (s *Supervisor) Syncs(node string) int {
	return s.filter(func(c *child) bool { return c.Name == node })[0].disk.Syncs()
}

func (m member) savedDisk() string { return filepath.Join(string(m.home), "saved-data") }

func saveDisk(m member) error {
	if err := os.RemoveAll(m.savedDisk()); err != nil {
		return err
	}
	// Unlike os.CopyFS, cp keeps owners and modes, on which PostgreSQL insists.
	if output, err := exec.Command("cp", "-a", m.home.Data(), m.savedDisk()).CombinedOutput(); err != nil {
		return errors.Join(fmt.Errorf("save %s's disk: %w: %s", m.Name, err, output), os.RemoveAll(m.savedDisk()))
	}
	return nil
}

func rollBack(m member) error {
	if _, err := os.Stat(m.savedDisk()); err != nil {
		return fmt.Errorf("%s has no saved disk: %s comes first", m.Name, SaveDisk)
	}
	return errors.Join(os.RemoveAll(m.home.Data()), os.Rename(m.savedDisk(), m.home.Data()))
}

// move gives the new topology to the newcomer alone, and leaves it to the
// processes to pass it on. The newcomer takes over the old node's address.
func (s *Supervisor) move(m member) error {
	path := filepath.Join(s.dir, topology.File)
	t, err := s.newestTopology()
	if err != nil {
		return err
	}
	t = t.Next()
	t.Shards[m.Index].Seats[m.Zone].Incarnation++
	return errors.Join(t.Write(path), t.Write(filepath.Join(m.home.Config(), topology.File)), empty(m.home.Data()), empty(s.runDir(m)))
}
