package postgres

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"zoneproof/internal/wal"
)

// keptTimelines is how many failovers a seat may miss and still follow without a
// fresh copy. Planned ones wait for it.
const keptTimelines = 32

// keptHistories is how many epochs keep a history file, those with no record included.
// A failover lists pg_wal several times over, so its size counts.
const keptHistories = 256

func oldestKept(current wal.Epoch) wal.Epoch { return max(current, keptHistories) - keptHistories }

// firstHistory is the oldest history file that PostgreSQL starts with. It counts up
// from the timeline that pg_control names.
func firstHistory(control control, end wal.Position) wal.Epoch {
	return min(oldestKept(end.Epoch), control.checkpoint.Epoch)
}

// ForgetEpochs removes the history files from long before an epoch that this standby
// is replaying. The next Start makes those that it needs again, so it must not overlap one.
func (s *Server) ForgetEpochs(ctx context.Context, replaying wal.Epoch) error {
	return s.instance.removeHistories(ctx, oldestKept(replaying))
}

func (i *Instance) removeHistories(ctx context.Context, before wal.Epoch) error {
	if before <= wal.FoundingEpoch {
		return nil
	}
	entries, err := os.ReadDir(i.WALDir())
	for _, entry := range entries {
		name := entry.Name()
		if err != nil || ctx.Err() != nil || name >= wal.HistoryName(before) {
			break
		}
		if filepath.Ext(name) == ".history" {
			err = i.remove(filepath.Join(walDir, name))
		}
	}
	return err
}

// pruneTimelines frees what long-past epochs have left, which PostgreSQL keeps by
// position or for ever. Each left a segment that the next timeline copied up to
// the fork, and a history file that every later one repeats. Only a replica that
// is still on such a timeline would read either.
func (i *Instance) pruneTimelines(ctx context.Context) error {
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
	return errors.Join(err, i.removeHistories(ctx, firstHistory(control, end)))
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
