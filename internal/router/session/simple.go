package session

import (
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// addQuery turns a Query message into commands.
func (s *session) addQuery(body []byte, err error) {
	s.setStatement("", nil)
	s.setPortal("", nil)
	if err == nil {
		err = s.split(body)
	}
	if err != nil {
		s.add(command{kind: simpleStatement, err: err})
	}
	s.add(command{kind: endOfQuery})
}

func (s *session) split(body []byte) (err error) {
	f := fields{rest: body}
	sql := string(f.text())
	if err := f.end(); err != nil {
		return err
	}
	if s.statements, err = s.planner.Split(s.statements[:0], sql); err != nil {
		return err
	}
	if len(s.statements) == 0 {
		s.out.message(msgEmptyQuery)
	}
	for _, statement := range s.statements {
		s.add(command{kind: simpleStatement, statement: statement})
	}
	return nil
}

func (s *session) runSimple(statement *plan.Statement) error {
	s.tx.block = s.tx.block || len(s.statements) > 1
	scope := s.scope()
	p, err := s.planner.Plan(scope, statement)
	if err = s.admit(p, err); err != nil {
		return err
	}
	if p.ConcernsSession() {
		if kept, err := s.runKeptSimple(scope, p, statement); kept {
			return err
		}
	}
	if p.Kind == plan.Changes {
		return s.runChanges(p, statement, plan.Params{})
	}
	if !runsOnShards(p) {
		return s.runLocal(p, statement.SQL, true)
	}
	route, err := statement.Route(p, s.fleet.Topology())
	at, err := s.locateOrMerge(scope, p, route, err)
	if s.needsFilling(p, &at, err) {
		return shifted(s.fillSimple(scope, p, statement.SQL, err), statement.Offset)
	}
	if err != nil {
		return err
	}
	if err := s.checkBlock(p); err != nil {
		return err
	}
	if err := s.checkSimple(scope, p, &at, statement.SQL); err != nil {
		return err
	}
	if at.merged {
		return shifted(s.mergeSimple(scope, p, at, statement), statement.Offset)
	}
	step := wire.Step{Op: wire.Query, Flags: at.flags}
	if step.SQL, err = s.onOneClock(p, &at, statement.SQL); err != nil {
		return err
	}
	if at.shards != nil {
		return shifted(s.spread(p, &at, []wire.Step{step}), statement.Offset)
	}
	return s.enqueueStatement(p, &at, step, statement.Offset)
}

// admit takes the planner's result, and refuses what the session's state doesn't allow.
func (s *session) admit(p *plan.Plan, err error) error {
	const syntaxError = "42601"
	switch {
	case err != nil && (!s.tx.failed || asPgError(err).Code == syntaxError):
		return err
	case err != nil:
		return errFailed
	}
	switch p.Kind {
	case plan.Empty, plan.Commit, plan.Rollback, plan.RollbackTo:
		return nil
	case plan.Status, plan.Switchover, plan.Vouch, plan.RestartChanges:
	default:
		if s.client.AdminOnly {
			return newError(codeCannotConnect, "this connection is only for status, switchover, vouch and restart_changes")
		}
	}
	if s.tx.failed {
		return errFailed
	}
	return s.checkRole()
}

// checkBlock refuses what PostgreSQL would refuse outside a block. A node can't,
// since it may run any transaction in a block of its own.
func (s *session) checkBlock(p *plan.Plan) error {
	if p.Fetches && s.hasSpooled() {
		return errFetchInCode
	}
	if p.TransactionLock {
		if s.holdsLocks() {
			return errLocksOfBothKinds
		}
		s.tx.advisory = true
	}
	switch {
	case s.tx.inBlock():
	case p.Kind == plan.Lock:
		return needsBlock("LOCK TABLE")
	case p.Kind == plan.Declare && !p.Cursor.Hold:
		return needsBlock("DECLARE CURSOR")
	}
	return nil
}

// enqueueStatement adds the step that runs a statement, and tracks its cursor.
func (s *session) enqueueStatement(p *plan.Plan, at *place, step wire.Step, offset int) error {
	if p.Kind == plan.Declare {
		if err := s.names.admitPortal(p.Name, len(p.Name)); err != nil {
			return err
		}
	}
	if err := s.enqueue(at, step, offset); err != nil {
		return err
	}
	switch p.Kind {
	case plan.Declare:
		s.setPortal(p.Name, &portal{place: *at, plan: cursorPlan})
	case plan.Close:
		s.setPortal(p.Name, nil)
	}
	return s.readBack(at.shard, p.Settings)
}

// cursorPlan is for an Execute message that names a cursor.
var cursorPlan = &plan.Plan{Kind: plan.Query}
