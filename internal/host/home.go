package host

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"zoneproof/internal/disk"
	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

const (
	placementFile   = "placement.json"
	placementFormat = 1
	logFile         = "log"
	maxLogBytes     = 64 << 20
	// movedPrefix begins the name of a data folder whose seat has moved.
	movedPrefix = "moved-"
)

// home is the folder of one process.
type home struct{ provision.Home }

func homeOf(machineDir, name string) home { return home{provision.Process{Name: name}.In(machineDir)} }

func (h home) path(file string) string { return filepath.Join(string(h.Home), file) }

// placement is what a folder was last assigned. It lets the host carry on when
// the topology no longer says.
type placement struct {
	Format  int    `json:"format"`
	Address string `json:"address"`
	// Incarnation is the one that a node's data folder belongs to.
	Incarnation uint32 `json:"incarnation,omitempty"`
	// Images are the last two that the process got going on, newest first.
	Images []string `json:"images,omitempty"`
}

func placementOf(t *topology.Topology, p topology.Process) placement {
	held := placement{Format: placementFormat, Address: p.Address}
	if p.Kind == topology.NodeKind {
		held.Incarnation = t.Shards[p.Index].Seats[p.Zone].Incarnation
	}
	return held
}

// placement also says whether the folder was ever the machine's to run. One that
// init wrote has no record yet, but has the topology that it was made for.
func (h home) placement(name, machine string) (held placement, ours bool) {
	if disk.ReadJSON(h.path(placementFile), placementFormat, &held) == nil {
		return held, true
	}
	t, err := topology.Read(filepath.Join(h.Config(), topology.File))
	if err != nil {
		return placement{}, false
	}
	listed := t.Processes()
	i := slices.IndexFunc(listed, func(p topology.Process) bool { return p.Name == name && p.Machine == machine })
	if i < 0 {
		return placement{}, false
	}
	return placementOf(t, listed[i]), true
}

func (h home) save(held placement) error {
	if err := os.MkdirAll(string(h.Home), 0o755); err != nil {
		return err
	}
	return disk.WriteJSON(h.path(placementFile), held)
}

// setAside keeps a moved seat's disk where no node will start from it.
func (h home) setAside(incarnation uint32) error {
	err := os.Rename(h.Data(), h.path(fmt.Sprint(movedPrefix, incarnation)))
	if err == nil || errors.Is(err, fs.ErrNotExist) { // an earlier try may have failed after its rename
		err = disk.SyncDir(string(h.Home))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (h home) movedDisks() []string {
	names, _ := fs.Glob(os.DirFS(string(h.Home)), movedPrefix+"*") // the pattern is valid
	for i, name := range names {
		names[i] = h.path(name)
	}
	return names
}

func (h home) openLog() (*os.File, error) {
	return os.OpenFile(h.path(logFile), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
}

// rotateLog copies a full log and empties it, since its writer keeps it open.
// A line that is written between the two is lost.
func (h home) rotateLog() error {
	if info, err := os.Stat(h.path(logFile)); err != nil || info.Size() < maxLogBytes {
		return nil
	}
	log, err := h.openLog()
	if err != nil {
		return err
	}
	older, err := os.OpenFile(h.path(logFile+".1"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = io.Copy(older, log)
		err = errors.Join(err, older.Close())
	}
	// It is emptied even with no copy, as when the disk is full.
	return errors.Join(err, log.Truncate(0), log.Close())
}
