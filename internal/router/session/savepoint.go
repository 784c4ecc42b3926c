package session

import (
	"errors"
	"slices"
	"strings"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// savepoint is the router's state when a savepoint was made.
type savepoint struct {
	name string
	// setup is the place of its own step in the transaction's setup.
	setup            int
	modes            plan.Modes
	session, current *setting.Values
	catalog          *catalog.Catalog
	portals          uint64
}

func (s *session) savepoint(name string) error {
	tx := &s.tx
	if !tx.explicit {
		return needsBlock("SAVEPOINT")
	}
	point := savepoint{
		name: name, setup: len(tx.setup), modes: tx.modes, catalog: tx.catalog,
		session: s.settings.session, current: s.settings.current, portals: s.names.serial,
	}
	if err := s.broadcast(savepointPrefix + setting.Identifier(name)); err != nil {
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
func (s *session) lastSavepoint() savepoint {
	if n := len(s.tx.savepoints); n > 0 {
		return s.tx.savepoints[n-1]
	}
	return savepoint{modes: s.tx.chained, session: s.settings.committed, current: s.settings.committed}
}

func (s *session) restore(point savepoint) {
	s.tx.modes, s.tx.catalog = point.modes, point.catalog
	s.settings.session, s.settings.current = point.session, point.current
}

func (tx *transaction) findSavepoint(statement, name string) (int, error) {
	if !tx.explicit {
		return 0, needsBlock(statement)
	}
	for i, point := range slices.Backward(tx.savepoints) {
		if point.name == name {
			return i, nil
		}
	}
	return 0, newError(codeNoSavepoint, "savepoint %q does not exist", name)
}

func (s *session) release(name string) error {
	tx := &s.tx
	i, err := tx.findSavepoint("RELEASE SAVEPOINT", name)
	if err != nil {
		return err
	}
	// Settings that were made since stay, but READ ONLY ends with its savepoint.
	tx.forget(tx.savepoints[i].setup, func(step wire.Step) bool {
		return strings.HasPrefix(step.SQL, savepointPrefix) || strings.HasPrefix(step.SQL, modesPrefix)
	})
	tx.modes, tx.savepoints = tx.savepoints[i].modes, tx.savepoints[:i]
	return s.owe(quietStep("RELEASE SAVEPOINT "+setting.Identifier(name)), maxOwed)
}

func (s *session) rollBackTo(name string) error {
	tx := &s.tx
	i, err := tx.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	if tx.void {
		return errors.New("it was lost as a whole, so only ROLLBACK can end it")
	}
	point := tx.savepoints[i]
	tx.forget(point.setup+1, func(wire.Step) bool { return true })
	tx.savepoints, tx.failed = tx.savepoints[:i+1], false
	s.restore(point)
	s.names.dropPortals(point.portals)
	return s.owe(quietStep("ROLLBACK TO SAVEPOINT "+setting.Identifier(name)), 0)
}
