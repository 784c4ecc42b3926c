// Package datadir reads a data directory from its files alone, and readies it for a start of PostgreSQL.
package datadir

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/wal"
)

// Live names the data directory on which PostgreSQL runs. It only ever appears by a rename, whole and synced.
const Live = "data"

// backupLabel lies in copied or rewound data, until PostgreSQL starts on it.
const backupLabel = "backup_label"

// Dir is one data directory, which need not exist. What only reads it may be called at any time.
type Dir struct {
	ws   *workspace.Workspace
	name string
}

// In names an entry of a workspace.
func In(ws *workspace.Workspace, name string) Dir { return Dir{ws, name} }

// Exists errs towards yes.
func (d Dir) Exists() bool { return d.ws.Exists(d.name) }

// Pages reads its tables and indexes.
func (d Dir) Pages() relfile.Dir { return relfile.Dir(d.Path("")) }

// WALDir is its pg_wal.
func (d Dir) WALDir() string { return d.ws.Path(d.walName()) }

func (d Dir) walName() string { return filepath.Join(d.name, "pg_wal") }

// HasBackupLabel says that it was copied or rewound, and that PostgreSQL has not started on it since.
func (d Dir) HasBackupLabel() bool { return d.ws.Exists(filepath.Join(d.name, backupLabel)) }

// PrepareRecovery comes before each start of PostgreSQL.
func (d Dir) PrepareRecovery(ctx context.Context) error {
	if err := d.quarantineTail(); err != nil {
		return err
	}
	if err := d.repairTimelines(); err != nil {
		return err
	}
	if err := d.pruneTimelines(ctx); err != nil {
		d.ws.Log().Warn("cannot free the files of old timelines", "err", err)
	}
	return errors.Join(d.dropFuturePrepared(), d.dropTornPrepared(), d.ensureHorizon())
}

// Path is where this process finds a file of the data directory.
func (d Dir) Path(name string) string { return d.ws.Path(d.name, name) }

// PrivateFile names a file that goes wherever this data goes. No copy or backup brings it along, and a rewind removes it.
func PrivateFile(name string) string { return "global/pgsql_tmp." + name }

// WriteFile durably replaces a PrivateFile.
func (d Dir) WriteFile(name string, content []byte) error {
	path := filepath.Join(d.name, name)
	if err := d.ws.WriteDurably(path+".new", string(content)); err != nil {
		_ = os.Remove(d.ws.Path(path + ".new")) // the disk may be full
		return err
	}
	return d.ws.Rename(path+".new", path)
}

// backupLocation reads a field of the label of copied or rewound data.
func (d Dir) backupLocation(field string) (wal.LSN, error) {
	label, err := os.ReadFile(d.ws.Path(d.name, backupLabel))
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(label), field+": ")
	return wal.ParseLSN(rest)
}

// BackupCheckpoint is the checkpoint from which copied or rewound data replays.
func (d Dir) BackupCheckpoint() (wal.LSN, error) {
	return d.backupLocation("CHECKPOINT LOCATION")
}

// BackupStart is where the WAL of copied or rewound data begins.
func (d Dir) BackupStart() (wal.LSN, error) { return d.backupLocation("START WAL LOCATION") }

// doubtFile lies in data whose pages may know of WAL that its log has lost. No copy
// brings along a file whose name begins like this.
const doubtFile = "global/pgsql_tmp.doubted"

// Doubt says that the data must give way to a copy.
func (d Dir) Doubt() error { return d.ws.WriteDurably(filepath.Join(d.name, doubtFile), "") }

// DoubtPending doubts the data until DropDoubt, or until Doubt makes that final.
func (d Dir) DoubtPending(note []byte) error { return d.WriteFile(doubtFile, note) }

// PendingDoubt is that note, or empty.
func (d Dir) PendingDoubt() []byte {
	note, _ := os.ReadFile(d.Path(doubtFile)) // a doubt that can't be read is final
	return note
}

// DropDoubt ends a pending one.
func (d Dir) DropDoubt() error {
	return errors.Join(os.Remove(d.Path(doubtFile)), workspace.Sync(filepath.Dir(d.Path(doubtFile))))
}

// Doubted says that this data has a doubt of either kind.
func (d Dir) Doubted() bool { return d.ws.Exists(filepath.Join(d.name, doubtFile)) }

// TidyFile lies in data that has no page where the shard rightly has a blank one. An earlier release could leave
// such pages (see package verify), and no WAL shows that. A copy or a rewind brings the file along.
const TidyFile = "zoneproof.tidy"

// Tidy says that the data has a TidyFile.
func (d Dir) Tidy() bool { return d.ws.Exists(filepath.Join(d.name, TidyFile)) }

// NoteTidy says that all three seats have the same pages. It may be called while PostgreSQL runs.
func (d Dir) NoteTidy() error { return d.ws.WriteDurably(filepath.Join(d.name, TidyFile), "") }
