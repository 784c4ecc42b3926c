package session

import (
	"bytes"
	"encoding/binary"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// keptState is what one PostgreSQL would keep in the session's backend, beside
// its settings and names. It is nil until the session has some.
type keptState struct {
	// cursors has every spooled cursor whose rows have not been freed.
	cursors []*cursor
	// locks is the part that holds the session's advisory locks, or nil.
	locks *part
}

func (s *session) state() *keptState {
	if s.kept == nil {
		s.kept = new(keptState)
	}
	return s.kept
}

// abandonKept ends the state of a session that is over, and waits for nothing.
func (s *session) abandonKept() {
	if s.closeCursors(); s.holdsLocks() {
		s.kept.locks.close()
	}
}

// call is one execution of a statement on the session's own state.
type call struct {
	*statement
	// values is a Bind message after its names.
	values  []byte
	maxRows uint32
	// simple says that the client needs a RowDescription too.
	simple bool
}

// keeps reports whether the router runs a statement on the session's own state.
// Route places it as any other statement.
func (s *session) keeps(p *plan.Plan, route func() error) bool {
	switch p.Kind {
	case plan.Declare:
		if p.Cursor.Hold {
			return true
		}
		err := route()
		return err != nil && asPgError(err).Code == codeUnsupported && !p.Writes
	case plan.Fetch, plan.Close:
		return s.spooled(p.Name) != nil
	}
	return true
}

// runKeptSimple runs a simple query's statement, if keeps holds.
func (s *session) runKeptSimple(scope plan.Scope, p *plan.Plan, simple *plan.Statement) (kept bool, err error) {
	if !s.keeps(p, func() error { _, err := simple.Route(p, s.fleet.Topology()); return err }) {
		return false, nil
	}
	if err := s.checkBlock(p); err != nil {
		return true, err
	}
	st := &statement{sql: simple.SQL, scope: scope, plan: p}
	return true, shifted(s.runKept(call{statement: st, values: bindValues(nil, nil), simple: true}), simple.Offset)
}

// bindKept makes a portal for runKept, if keeps holds.
func (s *session) bindKept(name string, st *statement, values []byte) (kept bool, err error) {
	if err := s.refresh(st); err != nil {
		return true, err
	}
	if !s.keeps(st.plan, func() error { _, err := s.locateBound(st, values); return err }) {
		return false, nil
	}
	if err := s.describeStatement(st); err != nil {
		return true, err
	}
	if _, err := s.readParams(st, values); err != nil {
		return true, err
	}
	if st.plan.Kind == plan.Execute {
		prepared, bound, err := s.executed(st.plan, s.resultFormats)
		if err != nil {
			return true, err
		}
		st, values = prepared, bound
		if !st.plan.ConcernsSession() {
			return true, s.bindStatement(name, st, values)
		}
	}
	p := &portal{plan: st.plan, deferred: &deferred{statement: st, values: bytes.Clone(values), kept: true}}
	if err := s.names.admitPortal(name, len(name)+p.size()); err != nil {
		return true, err
	}
	s.answer(msgBindComplete)
	s.setPortal(name, p)
	return true, nil
}

func (s *session) runKept(c call) error {
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	switch c.plan.Kind {
	case plan.Prepare:
		return s.prepare(c)
	case plan.Execute:
		return s.executePrepared(c.plan)
	case plan.Declare:
		return s.declare(c)
	case plan.Fetch:
		return s.fetch(c)
	case plan.Close:
		return s.closeCursor(c.plan)
	}
	if c.plan.Configures {
		return s.configure(c)
	}
	return s.runOnLocks(c)
}

// bindValues returns the end of a Bind message whose parameters are in text format.
func bindValues(params [][]byte, resultFormats []int16) []byte {
	values := binary.BigEndian.AppendUint16([]byte{0, 0}, uint16(len(params)))
	for _, param := range params {
		size := int32(len(param))
		if param == nil {
			size = -1
		}
		values = append(binary.BigEndian.AppendUint32(values, uint32(size)), param...)
	}
	return appendFormats(values, resultFormats)
}

// cutResultFormats splits the end of a Bind message before its last field.
func cutResultFormats(values []byte) (params []byte, formats []int16) {
	f := fields{rest: values}
	f.formats(nil)
	f.values(nil)
	end := len(values) - len(f.rest)
	return values[:end:end], f.formats(nil)
}
