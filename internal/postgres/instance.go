// Package postgres runs the one stock PostgreSQL of a node: it creates, starts,
// promotes, rewinds and copies it. It holds no election logic.
//
// PostgreSQL has no TCP port. It listens on a socket in a private folder, and
// as a standby it asks a second socket there for WAL, so all that enters or
// leaves it passes through the node.
package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/wal"
)

const (
	// Superuser is the role of the node's own connections.
	Superuser = "zoneproof_node"
	// Database is the only database.
	Database = "zoneproof"
	// Slot is the change stream's logical slot. A rewind or a copy takes the primary's.
	Slot = "zoneproof_changes"
)

// What lies under Config.Dir. Of these only dataDir outlasts an Open, and it only ever
// appears by a rename, whole and synced.
const (
	dataDir      = "data"
	runDir       = "run"       // sockets and configuration
	buildingDir  = "building"  // Create or Copy at work
	copyDir      = "copy"      // a finished Copy
	replacedDir  = "replaced"  // the old data during Adopt
	rewindingDir = "rewinding" // the data during Rewind
	discardedDir = "discarded" // the data during Discard

	walDir     = dataDir + "/pg_wal"
	configFile = runDir + "/postgresql.conf"
	// backupLabel lies in copied or rewound data, until PostgreSQL starts on it.
	backupLabel = "backup_label"
)

// Config describes an Instance.
type Config struct {
	// Bin holds PostgreSQL's programs. Empty means FindBin.
	Bin string
	// Dir holds everything, and nothing else should be kept in it. As root, it
	// is given to the user that runs PostgreSQL.
	Dir string
	// Settings override the default settings of PostgreSQL.
	Settings map[string]string
	// Connections is the max_connections of a new shard, if Settings has none. It never
	// raises an existing shard's, since release 0.1.0 could then no longer start on its data.
	Connections int
	// Log gets PostgreSQL's log, at debug level.
	Log *slog.Logger
}

// Instance is one PostgreSQL's folder. Dial and Connect may be called at any
// time; methods that change state are called one at a time.
type Instance struct {
	ws       *Workspace
	settings map[string]string
	server   *Server // the last one started
	// misread says that this run has failed to read its data.
	misread atomic.Bool
	// corrupt are the bad pages of the finished Copy.
	corrupt []place

	// A limit stays as the data has it, if that lies between least and most.
	least, most Limits
	wanted      Limits
	slotLimit   wal.LSN
}

// Open takes charge of a folder. It ends any PostgreSQL left from the last run
// (rule 8), and finishes or removes whatever that run was building.
func Open(config Config) (*Instance, error) {
	ws, err := OpenWorkspace(config.Bin, config.Dir, config.Log)
	if err != nil {
		return nil, err
	}
	i := &Instance{ws: ws}
	if i.settings, err = ws.settings(config.Settings); err == nil {
		err = errors.Join(i.configureLimits(config), i.takeSlotLimit())
	}
	if err == nil {
		err = i.tidy()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.Dir, err), ws.Close())
	}
	return i, nil
}

func (i *Instance) tidy() error {
	if err := errors.Join(i.finishSwap(), i.abandonRewind()); err != nil {
		return err
	}
	if err := i.remove(runDir, buildingDir, copyDir, discardedDir); err != nil {
		return err
	}
	if err := os.Mkdir(i.ws.Path(runDir), 0o700); err != nil {
		return err
	}
	return errors.Join(i.ws.handOver(runDir), syncPath(i.ws.Path("..")))
}

// Close kills PostgreSQL if it is running, and releases the folder.
func (i *Instance) Close() error {
	if i.server != nil {
		i.server.Kill()
	}
	return i.ws.Close()
}

// HasData reports whether there is a data directory to Start.
func (i *Instance) HasData() bool { return i.exists(dataDir) }

// WALDir is the data directory's pg_wal.
func (i *Instance) WALDir() string { return i.ws.Path(walDir) }

// Discard deletes data that never was a copy of the shard. PostgreSQL must be stopped.
func (i *Instance) Discard() error {
	if err := i.requireStopped(); err != nil {
		return err
	}
	if err := i.renameData(discardedDir); err != nil {
		return err
	}
	return i.remove(discardedDir)
}

// renameData renames the data directory, if there is one.
func (i *Instance) renameData(name string) error {
	if !i.HasData() {
		return nil
	}
	if err := i.remove(name); err != nil {
		return err
	}
	return i.rename(dataDir, name)
}

func (i *Instance) requireStopped() error {
	if i.server == nil {
		return nil
	}
	select {
	case <-i.server.Done():
		return nil
	default:
		return errors.New("PostgreSQL is running; stop it first")
	}
}

// exists errs towards yes: a failing disk must not pass for an empty one.
func (i *Instance) exists(name string) bool {
	_, err := os.Lstat(i.ws.Path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (i *Instance) remove(names ...string) error {
	for _, name := range names {
		if err := os.RemoveAll(i.ws.Path(name)); err != nil {
			return err
		}
	}
	return nil
}

// rename durably renames an entry of the instance's folder.
func (i *Instance) rename(from, to string) error {
	if err := os.Rename(i.ws.Path(from), i.ws.Path(to)); err != nil {
		return err
	}
	err := syncPath(i.ws.Path(filepath.Dir(to)))
	if filepath.Dir(from) != filepath.Dir(to) {
		err = errors.Join(err, syncPath(i.ws.Path(filepath.Dir(from))))
	}
	return err
}

// publish syncs a tree and then renames it. Syncing many files at once lets
// them share the file system's journal commits; PostgreSQL's tools go one by one.
func (i *Instance) publish(from, to string) error {
	const syncers = 16
	var group errgroup.Group
	paths := make(chan string)
	for range syncers {
		group.Go(func() (err error) {
			// Go keeps a thread for good, unless it is locked to a goroutine that
			// ends. Hundreds of nodes would use up a machine's process ids.
			runtime.LockOSThread()
			for path := range paths {
				err = cmp.Or(err, syncPath(path))
			}
			return err
		})
	}
	err := filepath.WalkDir(i.ws.Path(from), func(path string, _ fs.DirEntry, err error) error {
		paths <- path
		return err
	})
	close(paths)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return i.rename(from, to)
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
