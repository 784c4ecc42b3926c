package session

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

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
	} else if err := s.broadcastNow(modesPrefix + spellModes(modes)); err != nil {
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
		tx.explicit, tx.opening, tx.modes, tx.chained = true, modes, modes, modes
	}
	return tag, err
}
