// Package postgres runs the one stock PostgreSQL of a node: it creates, starts,
// promotes, rewinds and copies it. It holds no election logic.
// Its folder is a workspace. What needs no running PostgreSQL is in datadir, relfile, quarantine and verify.
//
// PostgreSQL has no TCP port. It listens on a socket in a private folder, and
// as a standby it asks a second socket there for WAL, so all that enters or
// leaves it passes through the node.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/quarantine"
	"zoneproof/internal/postgres/retention"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/postgres/workspace"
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

// What lies under Config.Dir. Only dataDir, which appears by a rename, whole and synced, and a Copy
// that was cut short outlast an Open.
const (
	dataDir      = datadir.Live
	runDir       = workspace.RunDir // sockets and configuration
	buildingDir  = "building"       // Create or Copy at work
	copyDir      = "copy"           // a finished Copy
	replacedDir  = "replaced"       // the old data during Adopt
	rewindingDir = "rewinding"      // the data during Rewind
	discardedDir = "discarded"      // the data during Discard

	walDir     = dataDir + "/pg_wal"
	configFile = runDir + "/postgresql.conf"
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
	// Data is the directory on which PostgreSQL runs.
	Data       datadir.Dir
	Quarantine quarantine.Store
	Retention  *retention.Retention
	// Deferral is the one since PostgreSQL last ran, or nil.
	Deferral *verify.Deferral
	// Checkpoints, if set, tells of those in the log. That spares most promotions a wait for the disk.
	Checkpoints func() wal.Checkpoints
	// LeaderLacksSlot, if set, reports whether the primary is known to be unable to continue the change log. A rewind then keeps this seat's Slot.
	LeaderLacksSlot func(context.Context) bool

	verifier *verify.Verifier
	ws       *workspace.Workspace
	settings map[string]string
	server   *Server // the last one started
	// allowedExtensions are those that the database's owner may create, beside the trusted ones.
	allowedExtensions []string
	symptoms

	// A limit stays as the data has it, if that lies between least and most.
	least, most datadir.Limits
	wanted      datadir.Limits
	roomier     datadir.Limits // see roomForLocks
	slotLimit   wal.LSN
}

// Open takes charge of a folder. It ends any PostgreSQL left from the last run
// (rule 8), and finishes or removes whatever that run was building.
func Open(config Config) (*Instance, error) {
	ws, err := workspace.Open(config.Bin, config.Dir, config.Log)
	if err != nil {
		return nil, err
	}
	i := &Instance{Data: datadir.In(ws, dataDir), Quarantine: quarantine.In(ws), verifier: verify.New(ws), ws: ws}
	if i.settings, err = allSettings(ws, config.Settings); err == nil {
		err = errors.Join(i.configureLimits(config), i.takeSlotLimit(), i.takeRetention(), i.takeAllowedExtensions())
	}
	if err == nil {
		err = i.tidy()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.Dir, err), ws.Close())
	}
	if err := i.allowExtensions(); err != nil { // as on a full disk, where the seat must still vote
		ws.Log().Warn("only PostgreSQL's trusted extensions can be created until this node restarts", "err", err)
	}
	return i, nil
}

func (i *Instance) tidy() error {
	if err := errors.Join(i.finishSwap(), i.abandonRewind()); err != nil {
		return err
	}
	leftovers := []string{runDir, copyDir, discardedDir}
	if !i.HasUnfinishedCopy() {
		leftovers = append(leftovers, buildingDir)
	}
	if err := i.ws.Remove(leftovers...); err != nil {
		return err
	}
	if err := os.Mkdir(i.ws.Path(runDir), 0o700); err != nil {
		return err
	}
	return errors.Join(i.ws.HandOver(runDir), workspace.Sync(i.ws.Path("..")))
}

// Close kills PostgreSQL if it is running, and releases the folder.
func (i *Instance) Close() error {
	i.Deferral.Stop()
	if i.server != nil {
		i.server.Kill()
	}
	return i.ws.Close()
}

// Discard deletes data that never was a copy of the shard. PostgreSQL must be stopped.
func (i *Instance) Discard() error {
	if err := i.requireStopped(); err != nil {
		return err
	}
	if err := i.renameData(discardedDir); err != nil {
		return err
	}
	return i.ws.Remove(discardedDir)
}

// renameData renames the data directory, if there is one.
func (i *Instance) renameData(name string) error {
	if !i.Data.Exists() {
		return nil
	}
	if err := i.ws.Remove(name); err != nil {
		return err
	}
	return i.ws.Rename(dataDir, name)
}

func (i *Instance) wasCondemned() bool { return i.server != nil && i.server.condemned.Load() }

func (i *Instance) requireStopped() error {
	if i.Deferral.Running() {
		return errors.New("the data is being inspected")
	}
	if i.server == nil || i.wasCondemned() {
		return nil
	}
	select {
	case <-i.server.Done():
		return nil
	default:
		return errors.New("PostgreSQL is running; stop it first")
	}
}
