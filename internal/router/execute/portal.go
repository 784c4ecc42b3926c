package execute

import (
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/limited"
	"zoneproof/internal/router/pgdump"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/stepwise"
	"zoneproof/internal/wire"
)

// portal is a bound statement, or a cursor.
type portal struct {
	name   string
	serial uint64
	plan   *plan.Plan
	// statement is nil for a cursor, and once a shard has the portal. Values is its Bind message after the names.
	statement *statement
	values    []byte
	// text is the client's, if a Bind made it.
	text string
	// place is set if shards run it.
	place    txn.Place
	executor runner
	// finished says that the router has run it to its end.
	finished bool
	// owesDescription says that its Execute answers the Describe before it too.
	owesDescription bool
	// clients says that a Bind of the client made it, and binary that it is a BINARY cursor on one shard.
	clients, binary bool
	bound           binding
	// pace is set for rows that it has locked ahead of the client's reading.
	pace *limited.Pace
	// undrawn is how it was before values were drawn for it, if they may be drawn again.
	undrawn *portal
}

// simple reports whether it is a simple query's. That has no Bind or Describe, so its
// executor must send the RowDescription too.
func (p *portal) simple() bool { return p.statement != nil && p.statement.simple != nil }

// onShard reports whether one shard holds the portal, and not the router.
func (p *portal) onShard() bool {
	_, is := p.executor.(oneShard)
	return is
}

// started reports whether a portal that the router holds has gone to its shards.
func (p *portal) started() bool {
	x, pages := p.executor.(pager)
	return p.finished || pages && x.opened()
}

func (p *portal) size() (bytes int) {
	if c, ok := p.executor.(spooled); ok {
		return c.Bytes()
	}
	if p.pace != nil {
		bytes = p.pace.Bytes()
	}
	if p.onShard() {
		return bytes
	}
	if p.undrawn != nil {
		bytes += p.undrawn.size()
	}
	return bytes + len(p.values) + p.statement.size()
}

func (p *portal) closing() wire.Step {
	return wire.Step{Op: wire.ClosePortal, Portal: p.name, Flags: wire.NoSnapshot}
}

// bind makes a portal that the router will run at once.
func (s *Session) bind(name string, st *statement, values []byte) (*portal, error) {
	p := &portal{name: name, statement: st, values: values}
	return p, s.bindPortal(p)
}

func (s *Session) bindPortal(p *portal) error {
	if err := s.chooseDrawn(p); err != nil {
		return err
	}
	if err := s.names.admitPortal(p.name, len(p.name)+p.size()); err != nil {
		return err
	}
	if p.onShard() {
		if err := s.enqueueBind(p); err != nil {
			return err
		}
	} else {
		p.values = stepwise.Clone(p.values)
	}
	s.setPortal(p.name, p)
	return nil
}

// firstStep is the one that brings a portal's text to a shard: all of a simple query, or else a Bind.
func (s *placer) firstStep(p *portal) (step wire.Step, err error) {
	st, at := p.statement, &p.place
	step = wire.Step{Op: wire.Query, SQL: st.sql, Flags: at.Flags, Drawn: st.drawn}
	if !p.plan.Plain() {
		step.SQL, err = s.rewritten(p)
	}
	if p.simple() {
		step.SQL = pgdump.HideOwn(step.SQL)
		step.Sequences = p.plan.Sequences
		return step, err
	}
	if at.Timed && st.timeStrings != nil {
		step.SQL = unshared(step.SQL)
	}
	if st.asOwner != "" {
		step.SQL = st.asOwner
	}
	step.Op, step.ParamTypes, step.Portal, step.Values = wire.Bind, st.types, p.name, p.values
	return step, err
}

func (s *Session) describePortal(p *portal) error {
	if err := s.Admit(p.plan, nil); err != nil {
		return err
	}
	switch x := p.executor.(type) {
	case oneShard:
		return s.Co.Enqueue(p.again(s.Env), wire.Step{Op: wire.DescribePortal, Portal: p.name, Flags: wire.NoSnapshot}, 0)
	case spooled:
		s.Answer(pgmsg.RowDescription, x.Description().Body()...)
		return nil
	}
	if err := p.checkBinding(s.Env); err != nil {
		return err
	}
	if err := s.refreshAndDescribe(p.statement); err != nil {
		return err
	}
	p.statement.fixed = true
	row := pgmsg.WithFormats(p.statement.description.row, p.values)
	s.Answer(row.Kind(), row.Body()...)
	return nil
}

// execute runs a portal that an earlier command has bound.
func (s *Session) execute(p *portal, maxRows uint32) error {
	if err := s.Admit(p.plan, nil); err != nil {
		return err
	}
	err := s.run(p, maxRows)
	// In a pipeline, the statements after a transaction's first are in a block.
	if err == nil && p.plan.Kind != plan.Commit && p.plan.Kind != plan.Rollback && p.plan.Kind != plan.Maintenance {
		s.Tx.EnterBlock()
	}
	return err
}

// run runs a portal.
func (s *Session) run(p *portal, maxRows uint32) (err error) {
	if s.constraints.Concerns(p.plan) {
		err = s.constraints.Run(s.Env, p.plan, func() error { return s.runPastKeys(p, maxRows) })
	} else {
		s.constraints.Note(s.Env, p.plan)
		err = s.runPastKeys(p, maxRows)
	}
	if p.undrawn != nil && txn.IsStale(err) {
		s.drawAgain(p)
	}
	return err
}

// runPastKeys is for a setval. That holds at once, so its transaction neither goes on nor frees a lock while some router has keys from before it.
func (s *Session) runPastKeys(p *portal, maxRows uint32) error {
	if err := s.Co.AnnounceResets(p.plan); err != nil {
		return err
	}
	if !p.plan.HasAny(effect.SetsHomeSequence, effect.SetsSequence) || s.Alone() && !p.plan.Has(effect.TransactionLock) {
		return s.handOver(p, maxRows)
	}
	defer s.Co.OutlastKeys()
	if err := s.handOver(p, maxRows); err != nil {
		return err
	}
	return s.Co.Flush()
}

// handOver hands a portal to its executor.
func (s *Session) handOver(p *portal, maxRows uint32) error {
	if err := s.checkBlock(p.plan); err != nil {
		return err
	}
	if p.finished {
		return s.runFinished(p)
	}
	s.Tx.Need(p.place.Needs)
	p.place.Flags = p.place.Flags&^wire.NoShardedRows | s.AuditPortal(&p.place)
	if err := s.checkPace(p, maxRows); err != nil {
		return err
	}
	if c := p.plan.Copy(); c != nil && c.SkipsPolicies && !s.RowSecurityOff() { // a COPY meets its policies as it runs
		return errRebound
	}
	if x, is := p.executor.(local); is {
		return x.run(s, p, maxRows)
	}
	if p.onShard() { // it may join the batch, which places its errors
		return p.executor.run(s, p, maxRows)
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	if err := p.checkBinding(s.Env); err != nil {
		return err
	}
	under := s.Catalog()
	if err := s.ConfirmError(under, s.reroute(p)); err != nil {
		return err
	}
	if p.owesDescription {
		return s.describeAndRun(p, maxRows)
	}
	if c := p.plan.Copy(); c != nil && c.From && p.name != "" && s.Tx.UnnamedOpen() {
		s.setPortal("", &portal{plan: executor.CursorPlan, statement: new(statement), executor: once(refuseReplaced)})
	}
	return p.statement.inQuery(p.executor.run(s, p, maxRows))
}

// refuseReplaced stands in for the unnamed portal after a COPY FROM, which needs that name on its shards.
func refuseReplaced(*Session, *portal, uint32) error {
	return pgmsg.Unsupported("reading the unnamed portal after a COPY FROM in a named one is not supported", "Give the portal that stays open a name.")
}

func (s *Session) runFinished(p *portal) error {
	switch {
	case p.plan.Kind == plan.Empty:
		s.Answer(pgmsg.EmptyQuery)
	case p.plan.Tag == "SELECT":
		s.Answer(pgmsg.CommandComplete, []byte("SELECT 0\x00")...)
	default:
		return pgmsg.NewError(pgmsg.CodePortalState, "portal %q cannot be run", p.name)
	}
	return nil
}

// closeLater closes a portal before its shards' next statements.
func (s *placer) closeLater(p *portal) error {
	if p == nil || !p.onShard() && p.place.Shards == nil {
		return nil
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	return s.Co.Owe(p.closing())
}

// takeSnapshot starts a query on several shards at its Bind, if other statements may
// come before its Execute. PostgreSQL's portal would not see what those change.
func (s *Session) takeSnapshot(p *portal) error {
	x, pages := p.executor.(pager)
	if p.place.Shards == nil || !pages || !s.Client.OthersMayPrecede(p.name) || !p.takesSnapshotAtBind() {
		return nil
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	return x.open(s, p)
}
