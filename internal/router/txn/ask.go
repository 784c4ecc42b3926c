package txn

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Question is a step that the router runs for itself.
type Question struct {
	Step wire.Step
	// Catalog planned the step. If it is nil, the step is a Query whose meaning doesn't depend on one.
	Catalog *catalog.Catalog
	// Shard is the one to ask if the transaction has a part there, or else if Exactly is set.
	Shard   int
	Exactly bool
	// Outside asks Shard what has been committed, so the step must wait for none of the transaction's locks.
	Outside bool
}

// Ask returns the output of a question.
func (co *Coordinator) Ask(q Question) (pgmsg.Answers, error) {
	p, err := co.partToAsk(q.Shard)
	if err != nil {
		return nil, err
	}
	if q.Outside || q.Exactly && p.shard != q.Shard {
		p = co.outsider(q.Shard)
	}
	if q.Catalog == nil {
		return co.query(p, q.Step.SQL)
	}
	if q.Step.ParamTypes, err = co.TypesFor(p.shard, q.Step.ParamTypes); err != nil {
		return nil, err
	}
	outside := co.Tx.part(p.shard) != p // a part of the transaction may go on under an older catalog
	output, err := co.ask(p, q.Catalog.Version, q.Step)
	co.confirmed = co.confirmed || outside && err == nil
	return output, err
}

// partToAsk returns a part that can answer a question about a statement. That is
// the transaction's own if it has one, since another backend might wait for its
// locks, and wouldn't see its DDL or its cursors.
func (co *Coordinator) partToAsk(preferred int) (*part, error) {
	if len(co.Tx.parts) > 0 {
		if err := co.flush(wire.Stay); err != nil {
			return nil, err
		}
	}
	switch p := co.Tx.part(preferred); {
	case p != nil:
		return p, nil
	case len(co.Tx.parts) > 0:
		return co.Tx.parts[0], nil
	}
	return co.outsider(co.AvailableShard(0)), nil
}

// outsider returns a part for one request outside the client's transaction.
// It may write, as nextval does, just if that transaction may.
func (s *State) outsider(shard int) *part {
	p := s.newPart(shard, s.Settings())
	if readOnly := s.modes().ReadOnly; readOnly != s.Settings().Get(setting.DefaultReadOnly, "off") {
		p.open.Begin = "BEGIN" + spellModes(plan.Modes{ReadOnly: readOnly})
	}
	return p
}

// ask runs steps on an open part or an outsider, and returns their output.
func (co *Coordinator) ask(p *part, version uint64, steps ...wire.Step) (pgmsg.Answers, error) {
	end := wire.Stay
	if p.stream == nil {
		end = wire.Rollback
	}
	var output pgmsg.Answers
	x := co.newExchange(p, steps, end, &output)
	x.request.Catalog, x.request.OnlyReads = version, x.request.OnlyReads || end == wire.Rollback
	err := x.run()
	return output, err
}

// QueryOn returns the output of SQL on the transaction's part on a shard.
func (co *Coordinator) QueryOn(shard int, sql string) (pgmsg.Answers, error) {
	return co.query(co.Tx.part(shard), sql)
}

// QueryAny returns that of some steps on any backend. They are told whether that is the transaction's.
func (co *Coordinator) QueryAny(steps func(inTransaction bool) []wire.Step) (pgmsg.Answers, error) {
	p, err := co.partToAsk(0)
	if err != nil {
		return nil, err
	}
	return co.querySteps(p, steps(p.stream != nil)...)
}

// QueryApart is QueryAny for steps that should take no snapshot of the transaction's. One that has run DDL has had its first.
func (co *Coordinator) QueryApart(steps ...wire.Step) (pgmsg.Answers, error) {
	if co.Tx.ddl {
		return co.QueryAny(func(bool) []wire.Step { return steps })
	}
	return co.querySteps(co.outsider(co.AvailableShard(0)), steps...)
}

// query is ask for SQL whose meaning doesn't depend on the catalog.
func (co *Coordinator) query(p *part, sql string) (pgmsg.Answers, error) {
	return co.querySteps(p, wire.Step{Op: wire.Query, SQL: sql})
}

func (co *Coordinator) querySteps(p *part, steps ...wire.Step) (pgmsg.Answers, error) {
	for {
		output, err := co.ask(p, co.Catalog().Version, steps...)
		stale, ok := AsStale(err)
		if !ok {
			return output, err
		}
		if err := co.AwaitCatalog(stale); err != nil {
			return nil, err
		}
	}
}

// Rehearse runs a step that leaves no trace in the transaction, and returns PostgreSQL's rejection of its text or values.
func (co *Coordinator) Rehearse(under *catalog.Catalog, step wire.Step) (*pgconn.PgError, error) {
	if err := co.flush(wire.Stay); err != nil {
		return nil, err
	}
	p, err := co.partToAsk(0)
	if err != nil {
		return nil, err
	}
	if step.ParamTypes, err = co.TypesFor(p.shard, step.ParamTypes); err != nil {
		return nil, err
	}
	open := p.stream != nil
	if open {
		if _, err := co.query(p, "SAVEPOINT zoneproof_trial"); err != nil {
			return nil, err
		}
	}
	_, err = co.ask(p, under.Version, step)
	rejection, ok := errors.AsType[*pgconn.PgError](err)
	if ok && slices.Contains([]string{"22", "23", "3F", "42"}, rejection.Code[:2]) {
		err = nil
	} else if rejection = nil; err != nil && !IsStale(err) {
		return nil, err
	}
	if open && p.stream != nil {
		undo := []wire.Step{wire.QuietStep("ROLLBACK TO zoneproof_trial"), wire.QuietStep("RELEASE zoneproof_trial")}
		if err := co.newExchange(p, undo, wire.Stay, new(pgmsg.Answers)).run(); err != nil {
			return nil, err
		}
	}
	return rejection, err
}
