package txn

import (
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/emulate/advisory"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// confirmLocks comes between a transaction's last statement and its commit.
func (co *Coordinator) confirmLocks() error {
	if err := co.flush(wire.Stay); err != nil || co.irrevocable {
		return err
	}
	return co.Locks.Confirm()
}

// Irrevocably runs a statement whose steps commit by themselves. It confirms the session's locks
// beforehand, since it could no longer say afterwards that nothing was applied.
func (co *Coordinator) Irrevocably(run func() error) error {
	if !co.Locks.Held() {
		return run()
	}
	if err := co.confirmLocks(); err != nil {
		return err
	}
	co.irrevocable = true
	defer func() { co.irrevocable = false }()
	if err := run(); err != nil {
		return err
	}
	return co.Commit()
}

// RunOnLocks runs a statement that takes or frees the session's advisory locks.
func (s *State) RunOnLocks(p *plan.Plan, steps []wire.Step) error {
	return s.Locks.Run(p, steps, advisory.Transaction{Locks: s.Tx.advisory, DDL: s.Tx.ddl, NewRole: s.Tx.ddl && !s.ProvesRole(s.Settings())})
}

// lockPart returns the part that holds those, or nil.
func (s *State) lockPart() *part {
	holder, _ := s.Locks.Holder().(lockHolder)
	return holder.part
}

// lockSession is an [advisory.Session].
type lockSession struct{ co *Coordinator }

func (s lockSession) Settings() *setting.Values { return s.co.Settings() }
func (s lockSession) Output() *pgmsg.Output     { return &s.co.Out }

// NewHolder counts as a writer of the hash zero, so that sessions which
// hold or await locks take no more than one key's share of the backends.
func (s lockSession) NewHolder() advisory.Holder {
	return lockHolder{s.co, &part{open: wire.Open{
		Role: s.co.role.Name, Begin: "BEGIN ISOLATION LEVEL READ COMMITTED",
		Scope: wire.OneKey,
	}}}
}

// lockHolder is an [advisory.Holder].
type lockHolder struct {
	co   *Coordinator
	part *part
}

func (h lockHolder) Owe(step wire.Step) { h.part.owed = append(h.part.owed, step) }
func (h lockHolder) Open() bool         { return h.part.stream != nil }

func (h lockHolder) Run(steps []wire.Step, to pgmsg.Sink, full func() bool) error {
	x := h.co.newExchange(h.part, steps, wire.Stay, to)
	x.request.Footprint, x.full = footprint.SessionLocks, full
	return x.run()
}

func (h lockHolder) Ask(steps ...wire.Step) (output pgmsg.Answers, _ error) {
	h.part.owed = nil
	x := h.co.newExchange(h.part, steps, wire.Stay, &output)
	x.ctx = h.co.Interrupt.life
	err := x.run()
	return output, err
}

func (h lockHolder) End() {
	_ = h.co.startRollback(h.part).finish() // a node frees the locks of a stream that is lost
}

// ExpectAdvisoryLock comes before a statement that may take one of the transaction's.
func (s *State) ExpectAdvisoryLock() error {
	if s.Locks.Held() {
		return advisory.ErrBothKinds
	}
	s.Tx.advisory = true
	return nil
}
