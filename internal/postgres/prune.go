package postgres

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// keptTimelines is how many failovers a seat may miss and still follow without a
// fresh copy. Planned ones wait for it.
const keptTimelines = 32

// pruneTimelines frees what long-past epochs have left, which PostgreSQL keeps by
// position or for ever. Each left a segment that the next timeline copied up to
// the fork, and a history file that every later one repeats. Only a replica that
// is still on such a timeline would read either.
func (i *Instance) pruneTimelines() error {
	control, end, err := i.readDisk()
	if err != nil {
		return err
	}
	history, err := wal.Dir(i.WALDir()).History(end.Epoch)
	if err != nil {
		return err
	}
	for _, fork := range history[:max(len(history)-keptTimelines, 0)] {
		if fork.Epoch >= control.checkpoint.Epoch {
			break
		}
		err = errors.Join(err, i.remove(filepath.Join(walDir, wal.SegmentName(fork.Epoch, fork.LSN))), i.emptyHistory(fork.Epoch))
	}
	return err
}

// emptyHistory leaves the file, for the reasons of fillHistories.
func (i *Instance) emptyHistory(epoch wal.Epoch) error {
	name := filepath.Join(walDir, wal.HistoryName(epoch))
	switch file, err := os.Lstat(i.ws.Path(name)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil || file.Size() == 0:
		return err
	}
	return i.ws.WriteFile(name, "")
}
