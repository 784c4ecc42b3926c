package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"zoneproof/internal/wal"
)

// fillHistories gives each epoch before end a history file, an empty one if the
// epoch left no record here. PostgreSQL finds the newest timeline by counting
// up to the first missing file, and a walreceiver asks its primary for every
// number in turn. They need no sync: each Start makes them again.
func (i *Instance) fillHistories(first, end wal.Epoch) error {
	for epoch := first; epoch < end; epoch++ {
		if name := filepath.Join(walDir, wal.HistoryName(epoch)); !i.exists(name) {
			if err := i.ws.WriteFile(name, ""); err != nil {
				return err
			}
		}
	}
	return nil
}

// filesAfter lists the segments and history files of later epochs, the latest first.
func (i *Instance) filesAfter(epoch wal.Epoch) ([]string, error) {
	entries, err := os.ReadDir(i.WALDir())
	var names []string
	for _, entry := range slices.Backward(entries) {
		name := entry.Name()
		if timeline, err := strconv.ParseUint(name[:min(8, len(name))], 16, 32); err == nil && wal.Epoch(timeline) > epoch {
			names = append(names, filepath.Join(walDir, name))
		}
	}
	return names, err
}

// repairTimelines deletes the files of each epoch after the last that has a
// record here, or that the data files depend on.
//
// A standby fetches the segment of a fork again, from its start, under the new
// timeline. If that is cut short, the short file hides the full one, and
// flushed WAL is lost. And a history file alone, from a primary that died or a
// promotion that didn't finish, would send recovery up a timeline that nobody has.
func (i *Instance) repairTimelines() error {
	control, end, err := i.readDisk()
	if err != nil {
		return err
	}
	last := max(end.Epoch, control.checkpoint.Epoch, control.minRecovery.Epoch)
	barren, err := i.filesAfter(last)
	if len(barren) > 0 {
		i.ws.log.Info("forgetting timelines with no record here", "kept", last)
		err = errors.Join(err, i.remove(barren...), syncPath(i.WALDir()))
	}
	return errors.Join(err, i.fillHistories(wal.FoundingEpoch+1, last))
}
