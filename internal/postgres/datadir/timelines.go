package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// FillHistories gives each epoch before end a history file, an empty one if the
// epoch left no record here. PostgreSQL finds the newest timeline by counting
// up to the first missing file, and a walreceiver asks its primary for every
// number in turn. They need no sync: each Start makes them again.
//
// The lowest comes last, so that PostgreSQL finds all or none. One that starts
// with an empty history as the newest would wait for that timeline for ever.
func (d Dir) FillHistories(first, end wal.Epoch) error {
	for above := end; above > first; above-- {
		if name := filepath.Join(d.walName(), wal.HistoryName(above-1)); !d.ws.Exists(name) {
			if err := d.ws.WriteFile(name, ""); err != nil {
				return err
			}
		}
	}
	return nil
}

// KnowsOf reports whether an epoch has a history file here.
func (d Dir) KnowsOf(epoch wal.Epoch) bool {
	return d.ws.Exists(filepath.Join(d.walName(), wal.HistoryName(epoch)))
}

// Announce writes the history of an epoch that begins where this standby's log ends.
// Its next walreceiver then asks for that timeline at once, rather than fetch the
// file, and the rest of the old timeline only to be told that there is none.
// It calls written once PostgreSQL can read the file, and then syncs the folder. No WAL of the epoch may be
// relayed until it returns.
func (d Dir) Announce(epoch wal.Epoch, fork wal.Position, written func()) error {
	history, err := wal.Dir(d.WALDir()).History(fork.Epoch)
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, end := range append(history, fork) {
		fmt.Fprintf(&text, "%d\t%s\tno recovery target specified\n", end.Epoch, end.LSN)
	}
	const draft = workspace.RunDir + "/history"
	if err := d.ws.WriteFile(draft, text.String()); err != nil {
		return err
	}
	name := d.ws.Path(d.walName(), wal.HistoryName(epoch))
	if err := os.Rename(d.ws.Path(draft), name); err != nil {
		return err
	}
	if err := d.FillHistories(fork.Epoch+1, epoch); err != nil {
		return err
	}
	written()
	return errors.Join(workspace.Sync(name), workspace.Sync(d.WALDir()))
}

// HasBegun reports whether a promotion at an LSN has made its epoch's first segment.
func (d Dir) HasBegun(epoch wal.Epoch, at wal.LSN) bool {
	return d.ws.Exists(filepath.Join(d.walName(), wal.SegmentName(epoch, at)))
}

// filesAfter lists the segments and history files of later epochs, the latest first.
func (d Dir) filesAfter(epoch wal.Epoch) ([]string, error) {
	entries, err := os.ReadDir(d.WALDir())
	var names []string
	for _, entry := range slices.Backward(entries) {
		name := entry.Name()
		if timeline, err := strconv.ParseUint(name[:min(8, len(name))], 16, 32); err == nil && wal.Epoch(timeline) > epoch {
			names = append(names, filepath.Join(d.walName(), name))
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
func (d Dir) repairTimelines() error {
	control, end, err := d.ControlAndEnd()
	if err != nil {
		return err
	}
	last := max(end.Epoch, control.Checkpoint.Epoch, control.minRecovery.Epoch)
	barren, err := d.filesAfter(last)
	if len(barren) > 0 {
		d.ws.Log().Info("forgetting timelines with no record here", "kept", last)
		err = errors.Join(err, d.ws.Remove(barren...), workspace.Sync(d.WALDir()))
	}
	return errors.Join(err, d.FillHistories(max(firstHistory(control, end), wal.FoundingEpoch+1), last))
}
