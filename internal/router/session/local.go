package session

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// ownColumn names the one text column of a statement that the router answers
// with a row. It is empty for any other statement.
func ownColumn(p *plan.Plan) string {
	switch {
	case p.Kind == plan.Show && setting.IsOwn(p.Name):
		return p.Name
	case p.Kind == plan.Set && p.Tag == "SELECT":
		return "set_config"
	case p.Kind == plan.Status:
		return "status"
	case p.Kind == plan.Switchover:
		return "switchover"
	case p.Kind == plan.Vouch:
		return "vouch"
	case p.Kind == plan.RestartChanges:
		return "restart_changes"
	case p.Kind == plan.Streams:
		return "streams"
	}
	return ""
}

// runLocal runs a statement that the router answers itself.
func (s *session) runLocal(p *plan.Plan, sql string, simple bool) error {
	if p.Kind == plan.Commit || p.Kind == plan.Rollback {
		if !s.batch.pending() {
			s.untimeStatement() // as in PostgreSQL, a commit takes as long as it takes
		}
		tag, err := s.finish(p)
		if err == nil {
			s.out.tag(tag)
		}
		return err
	}
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	if column := ownColumn(p); column != "" {
		return s.answerRow(p, column, simple)
	}
	if p.Kind == plan.Empty {
		s.out.message(msgEmptyQuery)
		return nil
	}
	if err := s.apply(p, sql); err != nil {
		return err
	}
	s.out.tag(p.Tag)
	return nil
}

func (s *session) apply(p *plan.Plan, sql string) error {
	switch p.Kind {
	case plan.Begin:
		return s.begin(p)
	case plan.Savepoint:
		return s.savepoint(p.Name)
	case plan.Release:
		return s.release(p.Name)
	case plan.RollbackTo:
		return s.rollBackTo(p.Name)
	case plan.SetTransaction:
		s.warnOutsideBlock("SET TRANSACTION")
		return s.setModes(p.Modes)
	case plan.SetConstraints:
		s.warnOutsideBlock("SET CONSTRAINTS")
		return s.broadcastNow(sql)
	case plan.SetCharacteristics:
		return s.setCharacteristics(p.Modes)
	case plan.Set, plan.Reset:
		if p.Local {
			s.warnOutsideBlock("SET LOCAL")
		}
		if p.Kind == plan.Reset {
			return s.reset(p.Name, p.Local)
		}
		return s.set(p.Name, p.Value, p.Local)
	case plan.ResetAll:
		return s.resetAll()
	case plan.Close:
		s.names.dropPortals(0)
		s.closeCursors()
		return s.owe(quietStep("CLOSE ALL"), maxOwed)
	case plan.Deallocate:
		return s.deallocate(p.Name)
	case plan.Discard:
		return s.discard(p.Name, sql)
	}
	return unsupported("this statement is not supported", "See the list of supported statements in the documentation.")
}

func (s *session) warnOutsideBlock(statement string) {
	if !s.tx.inBlock() {
		s.out.warn(asPgError(needsBlock(statement)))
	}
}

func (s *session) answerRow(p *plan.Plan, column string, simple bool) error {
	value, err := s.ownValue(p)
	if err != nil {
		return err
	}
	if simple {
		s.out.pass(textColumns(column))
	}
	s.out.send(&pgproto3.DataRow{Values: [][]byte{append([]byte{}, value...)}})
	if p.Kind == plan.Show {
		s.out.tag("SHOW")
	} else {
		s.out.tag("SELECT 1")
	}
	return nil
}

func (s *session) ownValue(p *plan.Plan) (string, error) {
	switch p.Kind {
	case plan.Show:
		return s.show(p.Name), setting.CheckOwn(p.Name)
	case plan.Streams:
		return s.feeds.Streams()
	case plan.Set:
		err := s.set(p.Name, p.Value, p.Local)
		return s.show(p.Name), err
	}
	s.out.flushIfDue()
	s.interrupt.watch()
	ctx, role := s.interrupt.ctx, s.client.Role
	switch p.Kind {
	case plan.Switchover:
		return admin.Switchover(ctx, s.fleet, role, p.Shard, p.Zone)
	case plan.RestartChanges:
		return admin.RestartChanges(ctx, s.fleet, role, p.Shard)
	case plan.Vouch:
		return admin.Vouch(ctx, s.fleet, role, p.Shard, p.Zone)
	}
	return admin.Status(ctx, s.fleet, role)
}

func (s *session) deallocate(name string) error {
	if name == "" {
		s.names.dropStatements()
		return nil
	}
	_, err := s.names.statement([]byte(name))
	s.setStatement(name, nil)
	return err
}

func (s *session) discard(what, sql string) error {
	if what == "sequences" {
		return s.owe(quietStep(sql), maxOwed)
	}
	if what != "all" {
		return nil // a session has no plans, temporary tables or channels of its own
	}
	if s.tx.inBlock() {
		return newError(codeActiveTransaction, "DISCARD ALL cannot run inside a transaction block")
	}
	s.names.dropStatements()
	s.closeCursors()
	s.freeLocks()
	if err := s.resetAll(); err != nil {
		return err
	}
	return s.commit()
}
