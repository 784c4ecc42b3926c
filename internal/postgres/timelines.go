package postgres

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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

// KnowsOf reports whether an epoch has a history file here.
func (i *Instance) KnowsOf(epoch wal.Epoch) bool {
	return i.exists(filepath.Join(walDir, wal.HistoryName(epoch)))
}

// Announce writes the history of an epoch that begins where this standby's log ends.
// Its next walreceiver then asks for that timeline at once, rather than fetch the
// file, and the rest of the old timeline only to be told that there is none.
// It calls written once PostgreSQL can read the file. No WAL of the epoch may be
// relayed until it returns.
func (i *Instance) Announce(epoch wal.Epoch, fork wal.Position, written func()) error {
	history, err := wal.Dir(i.WALDir()).History(fork.Epoch)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, end := range append(history, fork) {
		fmt.Fprintf(&text, "%d\t%s\tno recovery target specified\n", end.Epoch, end.LSN)
	}
	const draft = runDir + "/history"
	if err := errors.Join(i.fillHistories(fork.Epoch+1, epoch), i.ws.WriteFile(draft, text.String())); err != nil {
		return err
	}
	name := i.ws.Path(walDir, wal.HistoryName(epoch))
	if err := os.Rename(i.ws.Path(draft), name); err != nil {
		return err
	}
	written()
	return errors.Join(syncPath(name), syncPath(i.WALDir()))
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
	return errors.Join(err, i.fillHistories(max(firstHistory(control, end), wal.FoundingEpoch+1), last))
}
