package session

import (
	"errors"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

const (
	// maxOwed is how far a part may fall behind the statements that the router answers.
	maxOwed = 64
	// maxSetup and maxSetupBytes bound the savepoints and SETs that a transaction remembers.
	maxSetup      = 1 << 16
	maxSetupBytes = 16 << 20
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

func needsBlock(statement string) error {
	return newError(codeNoTransaction, "%s can only be used in transaction blocks", statement)
}

func (s *session) begin(p *plan.Plan) error {
	if s.tx.explicit {
		s.out.warn(newError(codeActiveTransaction, "there is already a transaction in progress"))
	}
	err := s.setModes(p.Modes)
	s.tx.explicit = s.tx.explicit || err == nil
	return err
}

// setModes changes how parts will begin, or asks PostgreSQL if it is too late for that.
func (s *session) setModes(modes plan.Modes) error {
	tx := &s.tx
	if modes == (plan.Modes{}) {
		return nil
	}
	if len(tx.parts) == 0 && len(tx.savepoints) == 0 {
		tx.opening = overlay(tx.opening, modes)
	} else if err := s.broadcastNow("SET TRANSACTION" + spellModes(modes)); err != nil {
		return err
	}
	tx.modes = overlay(tx.modes, modes)
	return nil
}

// finish runs COMMIT or ROLLBACK, and returns its tag.
func (s *session) finish(p *plan.Plan) (tag string, err error) {
	tx := &s.tx
	commits := p.Kind == plan.Commit && !tx.failed
	if !commits || !tx.explicit {
		if err := s.flush(wire.Stay); err != nil {
			return "", err
		}
	}
	if tag = "ROLLBACK"; commits {
		tag = "COMMIT"
	}
	if !tx.explicit {
		if p.Chain {
			return "", needsBlock(tag + " AND CHAIN")
		}
		s.out.warn(newError(codeNoTransaction, "there is no transaction in progress"))
	}
	modes := s.modes()
	if commits {
		err = s.commit()
	} else {
		err = s.rollBackParts()
		s.endTransaction(false)
	}
	if err == nil && p.Chain {
		tx.explicit, tx.opening, tx.modes = true, modes, modes
	}
	return tag, err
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

const savepointPrefix = "SAVEPOINT "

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
	// A new part needs the settings made since, but not the savepoints.
	for _, point := range slices.Backward(tx.savepoints[i:]) {
		tx.setupBytes -= len(tx.setup[point.setup].SQL)
		tx.setup = slices.Delete(tx.setup, point.setup, point.setup+1)
	}
	tx.modes.ReadOnly = tx.savepoints[i].modes.ReadOnly // as PostgreSQL does
	tx.savepoints = tx.savepoints[:i]
	return s.owe(quietStep("RELEASE SAVEPOINT "+setting.Identifier(name)), maxOwed)
}

func (s *session) rollBackTo(name string) error {
	tx := &s.tx
	if tx.void {
		return errors.New("it was lost as a whole, so only ROLLBACK can end it")
	}
	i, err := tx.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	point := tx.savepoints[i]
	for _, step := range tx.setup[point.setup+1:] {
		tx.setupBytes -= len(step.SQL)
	}
	tx.savepoints, tx.setup = tx.savepoints[:i+1], tx.setup[:point.setup+1]
	tx.failed, tx.modes, tx.catalog = false, point.modes, point.catalog
	s.settings.session, s.settings.current = point.session, point.current
	s.names.dropPortals(point.portals)
	return s.owe(quietStep("ROLLBACK TO SAVEPOINT "+setting.Identifier(name)), 0)
}

func quietStep(sql string) wire.Step {
	return wire.Step{Op: wire.Query, SQL: sql, Flags: wire.NoSnapshot}
}

// broadcast runs a statement that can't fail on every part, present or future,
// before that part's next statement.
func (s *session) broadcast(sql string) error {
	if err := s.tx.remember(sql); err != nil {
		return err
	}
	return s.owe(quietStep(sql), maxOwed)
}

// broadcastNow is broadcast for a statement that may fail. It runs on one part at least.
func (s *session) broadcastNow(sql string) error {
	if len(s.tx.parts) == 0 {
		s.join(&place{shard: s.anyShard()}, false)
	}
	steps := []wire.Step{quietStep(sql)}
	err := s.onEach(s.tx.parts, func(p *part) *exchange { return s.newExchange(p, steps, wire.Stay, nil) })
	if isStale(err) {
		s.tx.abandon() // only the part above can have been new
	}
	if err != nil {
		return err
	}
	return s.tx.remember(sql)
}

func (tx *transaction) remember(sql string) error {
	const hint = "Release savepoints, or use shorter transactions."
	switch {
	case len(tx.setup) >= maxSetup:
		return pastLimit("savepoints and SET statements in a transaction", maxSetup, hint)
	case tx.setupBytes+len(sql) > maxSetupBytes:
		return pastLimit("bytes of SET statements in a transaction", maxSetupBytes, hint)
	}
	tx.setup, tx.setupBytes = append(tx.setup, quietStep(sql)), tx.setupBytes+len(sql)
	return nil
}

// owe gives every part a step, and settles with those that then owe more than limit.
func (s *session) owe(step wire.Step, limit int) error {
	var behind []*part
	for _, p := range s.tx.parts {
		if p.owed = append(p.owed, step); len(p.owed) > limit {
			behind = append(behind, p)
		}
	}
	return s.onEach(behind, func(p *part) *exchange {
		x := s.newExchange(p, nil, wire.Stay, nil)
		x.ctx = s.interrupt.life // an interrupted step would void the transaction
		return x
	})
}
