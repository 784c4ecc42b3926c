package txn

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// savepoint is the router's state when a savepoint was made.
type savepoint struct {
	name string
	// setup is the place of its own step in the transaction's setup.
	setup    int
	modes    plan.Modes
	saved    guc.Saved
	catalog  *catalog.Catalog
	keepsDDL bool
	portals  uint64
	deferred Deferred
	// constraintModes counts those that are older.
	constraintModes int
	// channels counts the older LISTEN and UNLISTEN statements.
	channels int
	// resets counts the older ones of the token.
	resets int
	// settings counts those that this savepoint and the earlier ones keep a copy of.
	settings int
}

// maxSavedSettings bounds savepoint.settings, which take 40 bytes each.
const maxSavedSettings = 1 << 18

func (co *Coordinator) savepoint(name string) error {
	if !co.Tx.explicit {
		return pgmsg.NeedsBlock("SAVEPOINT")
	}
	return co.pushSavepoint(name)
}

// Tentatively runs part of one statement under a savepoint, to which undo returns. No pipeline may be pending.
func (co *Coordinator) Tentatively(work func(undo func() error) error) error {
	tx, i := &co.Tx, len(co.Tx.savepoints)
	// Shards find a savepoint by its name, and may still have an inner one that has failed.
	if err := co.pushSavepoint("zoneproof tentative " + strconv.Itoa(i)); err != nil {
		return err
	}
	if err := work(func() error { return co.rollBackToNth(i) }); err != nil {
		tx.savepoints = tx.savepoints[:i] // it rescues nothing. Shards keep it until they roll back further, or commit
		return err
	}
	return co.releaseNth(i)
}

func (co *Coordinator) pushSavepoint(name string) error {
	tx := &co.Tx
	point := savepoint{
		name: name, setup: len(tx.setup), modes: tx.modes, catalog: tx.catalog, keepsDDL: tx.keepsDDL, channels: len(tx.channels), resets: co.token.Save(),
		saved: co.Config.Save(), portals: co.portals.Serial(), deferred: tx.spanning.deferred, constraintModes: len(tx.spanning.modes),
	}
	last := co.lastSavepoint()
	point.settings = last.settings
	if point.saved != last.saved {
		point.settings += point.saved.Len()
	}
	if point.settings > maxSavedSettings {
		return pgmsg.PastLimit("settings that a transaction's savepoints remember", maxSavedSettings, "Release savepoints, or change no setting between them.")
	}
	if err := co.Broadcast(savepointPrefix + pgsql.Identifier(name)); err != nil {
		return err
	}
	tx.savepoints = append(tx.savepoints, point)
	return nil
}

const (
	savepointPrefix = "SAVEPOINT "
	modesPrefix     = "SET TRANSACTION"
)

// lastSavepoint is the state that an error returns to.
func (s *State) lastSavepoint() savepoint {
	if n := len(s.Tx.savepoints); n > 0 {
		return s.Tx.savepoints[n-1]
	}
	return savepoint{modes: s.Tx.chained, saved: s.Config.AtBegin()}
}

func (s *State) restore(point savepoint) {
	s.Tx.modes, s.Tx.catalog, s.Tx.keepsDDL = point.modes, point.catalog, point.keepsDDL
	s.Tx.channels = s.Tx.channels[:point.channels]
	limit := s.Settings().IdleLockTimeout
	if s.Config.Restore(point.saved); s.Settings().IdleLockTimeout != limit {
		s.ShareIdleLimit()
	}
	s.token.Restore(point.resets)
}

func (tx *transaction) findSavepoint(statement, name string) (int, error) {
	if !tx.explicit {
		return 0, pgmsg.NeedsBlock(statement)
	}
	for i, point := range slices.Backward(tx.savepoints) {
		if point.name == name {
			return i, nil
		}
	}
	return 0, pgmsg.NewError(pgmsg.CodeNoSavepoint, "savepoint %q does not exist", name)
}

func (co *Coordinator) release(name string) error {
	i, err := co.Tx.findSavepoint("RELEASE SAVEPOINT", name)
	if err != nil {
		return err
	}
	return co.releaseNth(i)
}

func (co *Coordinator) releaseNth(i int) error {
	tx, name := &co.Tx, co.Tx.savepoints[i].name
	// Settings that were made since stay, but READ ONLY ends with its savepoint.
	tx.forget(tx.savepoints[i].setup, func(step wire.Step) bool {
		return strings.HasPrefix(step.SQL, savepointPrefix) || strings.HasPrefix(step.SQL, modesPrefix)
	})
	tx.modes, tx.savepoints = tx.savepoints[i].modes, tx.savepoints[:i]
	return co.owe(wire.QuietStep("RELEASE SAVEPOINT "+pgsql.Identifier(name)), maxOwed)
}

func (co *Coordinator) rollBackTo(name string) error {
	i, err := co.Tx.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	return co.rollBackToNth(i)
}

func (co *Coordinator) rollBackToNth(i int) error {
	tx := &co.Tx
	if tx.void {
		return errors.New("it was lost as a whole, so only ROLLBACK can end it")
	}
	point := tx.savepoints[i]
	tx.forget(point.setup+1, func(wire.Step) bool { return true })
	tx.savepoints, tx.failed, tx.spanning.deferred = tx.savepoints[:i+1], false, point.deferred
	tx.spanning.modes = tx.spanning.modes[:point.constraintModes]
	co.restore(point)
	co.portals.DropAfter(point.portals)
	return co.owe(wire.QuietStep("ROLLBACK TO SAVEPOINT "+pgsql.Identifier(point.name)), 0)
}
