package txn

import (
	"cmp"

	"zoneproof/internal/router/listen"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

func (co *Coordinator) begin(p *plan.Plan) error {
	if co.Tx.explicit {
		co.Out.Warn(pgmsg.NewError(pgmsg.CodeActiveTransaction, "there is already a transaction in progress"))
	}
	err := co.setModes(p.Modes)
	co.Tx.explicit = co.Tx.explicit || err == nil
	return err
}

// setModes changes how parts will begin, or asks PostgreSQL if it is too late for that.
func (co *Coordinator) setModes(modes plan.Modes) error {
	tx := &co.Tx
	if modes == (plan.Modes{}) {
		return nil
	}
	if err := co.checkModes(modes); err != nil {
		return err
	}
	if len(tx.parts) > 0 && (modes.ReadOnly == "off" || modes.Isolation == serializable) {
		tx.onPrimaries = true
	}
	if len(tx.parts) == 0 && len(tx.savepoints) == 0 {
		tx.opening = overlay(tx.opening, modes)
	} else if err := co.broadcastNow(modesPrefix+spellModes(modes), 0); err != nil {
		return err
	}
	tx.modes = overlay(tx.modes, modes)
	return nil
}

// finish runs COMMIT or ROLLBACK.
func (co *Coordinator) finish(p *plan.Plan) (err error) {
	tx := &co.Tx
	commits := p.Kind == plan.Commit && !tx.failed
	if !commits || !tx.explicit {
		if err := co.flush(wire.Stay); err != nil {
			return err
		}
	}
	if !tx.explicit {
		if p.Chain {
			return pgmsg.NeedsBlock(tx.EndingTag(p) + " AND CHAIN")
		}
		co.Out.Warn(pgmsg.NewError(pgmsg.CodeNoTransaction, "there is no transaction in progress"))
	}
	modes := co.modes()
	if !commits && tx.Rescuable() { // PostgreSQL rolls the savepoints back first
		modes = co.withDefaults(tx.savepoints[0].modes)
	}
	if commits {
		co.carried.finishing(p)
		err = co.Commit()
	} else {
		err = co.rollBackParts()
		co.endTransaction(false)
	}
	if err == nil && p.Chain {
		tx.explicit, tx.opening, tx.modes, tx.chained = true, modes, modes, modes
	}
	return err
}

// EndingTag is the tag that a COMMIT or a ROLLBACK would get now.
func (tx *transaction) EndingTag(p *plan.Plan) string {
	if p.Kind == plan.Commit && !tx.failed {
		return "COMMIT"
	}
	return "ROLLBACK"
}

// Apply runs a statement that controls the transaction or changes settings. It leaves the tag to its caller.
func (co *Coordinator) Apply(p *plan.Plan, sql string) error {
	switch p.Kind {
	case plan.Begin:
		return co.begin(p)
	case plan.Commit, plan.Rollback:
		return co.finish(p)
	case plan.Savepoint:
		return co.savepoint(p.Name)
	case plan.Release:
		return co.release(p.Name)
	case plan.RollbackTo:
		return co.rollBackTo(p.Name)
	case plan.SetTransaction:
		return co.setModes(p.Modes)
	case plan.ImportSnapshot:
		return co.importSnapshot(p.Value)
	case plan.SetConstraints:
		if err := co.BeforeDeferred(); err != nil {
			return err
		}
		return co.setConstraints(sql)
	case plan.SetCharacteristics:
		return co.Config.SetCharacteristics(p.Modes)
	case plan.Set:
		return co.Config.Set(p.Name, p.Value, p.Local)
	case plan.Reset:
		return co.Config.Reset(p.Name, p.Local)
	case plan.ResetAll:
		return co.Config.ResetAll()
	case plan.Listen, plan.Unlisten:
		co.changeChannels(listen.Change{Channel: p.Name, Listens: p.Kind == plan.Listen})
		return nil
	case plan.Discard:
		co.Locks.Free()
		co.changeChannels(listen.Change{})
		if err := cmp.Or(co.Config.ResetAll(), co.Config.ResetRole()); err != nil {
			return err
		}
		return co.Commit()
	}
	return pgmsg.Unsupported("this statement is not supported", "See the list of supported statements in the documentation.")
}
