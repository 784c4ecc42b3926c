package execute

import (
	"strconv"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/execute/fill"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
)

// RunNested is that of an [executor.Nested].
func (s *Session) RunNested(q executor.Query, take func(client *pgmsg.Output, m pgmsg.Message) error) error {
	st, values := statementOf(q)
	return s.runNested(st, values, take)
}

// PlanNested is that of an [executor.Nested].
func (s *Session) PlanNested(q executor.Query) (executor.Planned, error) {
	st, values := statementOf(q)
	err := s.refresh(st)
	return st.planned(values), err
}

// DescribeNested is that of an [executor.Nested].
func (s *Session) DescribeNested(q executor.Query) (pgmsg.Message, error) {
	st, _ := statementOf(q)
	if err := s.refreshAndDescribe(st); err != nil {
		return nil, err
	}
	return st.description.row, nil
}

func (st *statement) planned(values []byte) executor.Planned {
	return executor.Planned{Query: executor.Query{SQL: st.sql, Types: st.types, Values: values}, Scope: st.scope, Plan: st.plan}
}

func statementOf(q executor.Query) (_ *statement, values []byte) {
	if q.Values == nil {
		q.Values = noValues
	}
	return &statement{sql: q.SQL, types: q.Types, filled: q.Filled, asOwner: q.AsOwner, under: q.Under}, q.Values
}

var errOwnersCode = pgmsg.Unsupported("a foreign key that spans shards cannot take this action in another role's table, which has code",
	"Run this as the referring table's owner, or change the referring rows first.")

// checkAsOwner follows the route of such a statement. Whatever the router wrote in its place would run as the client.
func (s *Session) checkAsOwner(p *portal, refusal error) error {
	if refusal != nil && !executor.IsRefusal(refusal) {
		return refusal
	}
	if _, merges := p.executor.(*merging); refusal != nil || merges || p.plan.Has(effect.TransactionLock) ||
		p.plan.Takes(plan.Replace) && (p.locksAhead() || p.sourcing(s.Env, nil) != plan.Unsourced || fill.Needed(s.Env, p.plan, &p.place, nil)) {
		return errOwnersCode
	}
	return nil
}

// runNested runs a statement in the client's transaction as if the client had
// sent it, but gives its output to take, which may write to the client's. No
// batch may be pending.
func (s *Session) runNested(st *statement, values []byte, take func(client *pgmsg.Output, m pgmsg.Message) error) error {
	s.Out.FlushIfDue()
	client := s.Out
	var refused error
	s.Out = pgmsg.Output{Client: client.Client, Divert: func(data []byte) bool {
		for m := range pgmsg.Messages(data) {
			if kind := m.Kind(); refused == nil && kind != pgmsg.BindComplete && kind != pgmsg.NoData {
				refused = take(&client, m)
			}
		}
		client.Spill()
		return refused == nil && !client.Broken
	}}
	s.names.serial++ // binding it may run another
	err := s.runPortal("zoneproof "+strconv.FormatUint(s.names.serial, 10), st, values)
	if !txn.IsStale(err) {
		if st.plan != nil && st.plan.MayWrite() {
			s.Act()
		}
		s.Out.Flush()
	}
	client.Broken = client.Broken || s.Out.Broken && refused == nil // the statement has ended the session
	if s.Out = client; refused != nil {
		return refused
	}
	return err
}

func (s *Session) runPortal(name string, st *statement, values []byte) error {
	p, err := s.bind(name, st, values)
	if err != nil {
		return err
	}
	defer s.setPortal(name, nil)
	if err = s.describePortal(p); err == nil {
		err = s.execute(p, 0)
	}
	if earlier := s.Co.Flush(); earlier != nil {
		return earlier
	}
	if err != nil || s.LastStatement() {
		return err
	}
	return s.closeLater(p)
}
