package dev

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"zoneproof/internal/disk"
	"zoneproof/internal/lab/dev/proctree"
)

const (
	rosterFile   = "roster.json"
	rosterFormat = 1
)

// roster is the supervisor's account of its processes. It is kept in a file so
// that status and down work without the supervisor.
type roster struct {
	Format int `json:"format"`
	// Boot tells whether the machine has restarted since, which voids the rest.
	Boot    string            `json:"boot"`
	Records map[string]record `json:"processes"`
}

type record struct {
	proctree.ID
	// Exit says how the process ended, if no command ended it.
	Exit    string        `json:"exit,omitempty"`
	Cut     bool          `json:"cut,omitempty"`
	Delay   time.Duration `json:"delay_ns,omitempty"`
	Loss    float64       `json:"loss_percent,omitempty"`
	Starved bool          `json:"starved,omitempty"`
}

func thisBoot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, all boots look alike
	return string(id)
}

// readRoster returns the records of this boot, and says whether it is a new one.
func (c *Cluster) readRoster() (records map[string]record, rebooted bool, err error) {
	var r roster
	err = disk.ReadJSON(c.ownPath(rosterFile), rosterFormat, &r)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if err != nil || r.Boot != thisBoot() {
		return nil, err == nil, err
	}
	return r.Records, false, nil
}

func (c *Cluster) writeRoster(records map[string]record) error {
	encoded, err := json.Marshal(roster{Format: rosterFormat, Boot: thisBoot(), Records: records})
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.ownPath(rosterFile), encoded, 0o600, renameio.WithTempDir(c.ownPath("")))
}
