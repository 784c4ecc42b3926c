package session

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// portal is a bound statement, or a cursor.
type portal struct {
	serial uint64
	plan   *plan.Plan
	// place is its shard, unless it is deferred.
	place    place
	deferred *deferred
}

// deferred is a portal that no shard has yet: one that the router runs itself,
// or that needs several shards.
type deferred struct {
	statement *statement
	// values is the Bind message after its names.
	values []byte
	// unread lists the shards that still have rows, once it has started in parts.
	unread   []int
	started  bool
	finished bool
	// kept marks a statement for runKept, and cursor a cursor that the router has spooled.
	kept   bool
	cursor *cursor
	// merging is set once a merged statement has started.
	merging *merging
}

func (p *portal) size() int {
	if p.deferred == nil {
		return 0
	}
	return len(p.deferred.values) + p.deferred.statement.size()
}

func (s *session) parse(body []byte) error {
	f := fields{rest: body}
	name := string(f.text())
	st := &statement{sql: string(f.text()), types: f.oids(), fixed: name != ""}
	if err := f.end(); err != nil {
		return err
	}
	if name == "" {
		s.setStatement("", nil)
	}
	if err := s.refresh(st); err != nil {
		return err
	}
	// The Bind that follows an unnamed statement finds its errors just as well,
	// and spares a round trip if the text is new every time.
	if name != "" || s.next() != msgBind {
		if err := s.describeStatement(st); err != nil {
			return err
		}
	}
	st.weigh()
	if err := s.names.admitStatement(name, len(name)+st.size()); err != nil {
		return err
	}
	s.setStatement(name, st)
	s.answer(msgParseComplete)
	return nil
}

func (s *session) bind(body []byte) error {
	f := fields{rest: body}
	name, statementName := string(f.text()), f.text()
	if f.bad {
		return f.end()
	}
	st, err := s.names.statement(statementName)
	if err != nil {
		return err
	}
	if st.plan.ConcernsSession() {
		if kept, err := s.bindKept(name, st, f.rest); kept {
			return err
		}
	}
	if err := s.bindStatement(name, st, f.rest); err != nil {
		return err
	}
	if err = s.takeSnapshot(name); isStale(err) { // it will be bound again
		s.setPortal(name, nil)
	}
	return err
}

func (s *session) bindStatement(name string, st *statement, values []byte) error {
	at, err := s.locateBound(st, values)
	if st.plan != nil && !st.filled && s.needsFilling(st.plan, &at, err) {
		if st, values, err = s.fill(st, values, err); err == nil {
			at, err = s.locateBound(st, values)
		}
	}
	if err == nil {
		err = s.checkValues(st, &at, s.params)
	}
	if err == nil {
		err = s.checkParamTypes(st, &at)
	}
	if err != nil {
		return err
	}
	p := &portal{plan: st.plan, place: at}
	if !runsOnShards(st.plan) || at.shards != nil {
		p.deferred = &deferred{statement: st, values: bytes.Clone(values)}
	}
	if err := s.names.admitPortal(name, len(name)+p.size()); err != nil {
		return err
	}
	if p.deferred != nil {
		s.answer(msgBindComplete)
	} else if err := s.enqueueBind(name, st, &at, values); err != nil {
		return err
	}
	s.setPortal(name, p)
	return nil
}

func (s *session) enqueueBind(name string, st *statement, at *place, values []byte) error {
	step, err := s.bindStep(name, st, at, values)
	if err != nil {
		return err
	}
	if step.ParamTypes, err = s.typesFor(at.shard, st.types); err != nil {
		return err
	}
	return s.enqueue(at, step, 0)
}

func (s *session) bindStep(name string, st *statement, at *place, values []byte) (wire.Step, error) {
	sql, err := s.onOneClock(st.plan, at, st.sql)
	if at.timed && st.timeStrings != nil {
		sql = unshared(sql)
	}
	return wire.Step{Op: wire.Bind, SQL: sql, ParamTypes: st.types, Portal: name, Values: values, Flags: at.flags}, err
}

// locateBound brings a statement up to date, and places it for a Bind's values.
func (s *session) locateBound(st *statement, values []byte) (at place, err error) {
	if err := s.refresh(st); err != nil {
		return at, err
	}
	if st.plan.KeyParams || !runsOnShards(st.plan) {
		if err := s.describeStatement(st); err != nil {
			return at, err
		}
	}
	params, err := s.readParams(st, values)
	if err != nil || !runsOnShards(st.plan) {
		return at, err
	}
	route, err := st.plan.Route(s.fleet.Topology(), params)
	at, err = s.locateOrMerge(st.scope, st.plan, route, err)
	if err == nil && (at.shard != 0 || at.shards != nil) && st.mayEmbedOIDs(s.resultFormats) {
		if err = s.describeStatement(st); err == nil {
			at.embedding = st.description.embeddingColumns(s.resultFormats)
		}
	}
	return at, err
}

// readParams checks a Bind's values. The result lasts until the next call.
func (s *session) readParams(st *statement, values []byte) (plan.Params, error) {
	f, p := fields{rest: values}, &s.params
	p.Formats, p.Values, p.OIDs = f.formats(p.Formats[:0]), f.values(p.Values[:0]), nil
	s.resultFormats = f.formats(s.resultFormats[:0])
	if err := f.end(); err != nil {
		return *p, err
	}
	if len(p.Formats) > 1 && len(p.Formats) != len(p.Values) {
		return *p, newError(codeProtocol, "bind message has %d parameter formats but %d parameters", len(p.Formats), len(p.Values))
	}
	if st.description != nil {
		if p.OIDs = st.description.params; len(p.Values) != len(p.OIDs) {
			return *p, newError(codeProtocol, "bind message supplies %d parameters, but the prepared statement requires %d", len(p.Values), len(p.OIDs))
		}
	}
	return *p, nil
}

// target reads the body of a Describe or a Close.
func target(body []byte) (isPortal bool, name []byte, err error) {
	f := fields{rest: body}
	kind := f.number(1)
	name = f.text()
	f.bad = f.bad || kind != 'S' && kind != 'P'
	return kind == 'P', name, f.end()
}

func (s *session) describe(body []byte) error {
	isPortal, name, err := target(body)
	if err != nil {
		return err
	}
	if isPortal {
		return s.describePortal(name)
	}
	st, err := s.names.statement(name)
	if err != nil {
		return err
	}
	if err := s.refresh(st); err != nil {
		return err
	}
	if err := s.describeStatement(st); err != nil {
		return err
	}
	st.fixed = true
	params := message(encode(nil, &pgproto3.ParameterDescription{ParameterOIDs: st.description.params}))
	s.answer(params.kind(), params.body()...)
	s.answer(st.description.row.kind(), st.description.row.body()...)
	return nil
}

func (s *session) describePortal(name []byte) error {
	p, err := s.names.portal(name)
	if err != nil {
		return err
	}
	if err := s.admit(p.plan, nil); err != nil {
		return err
	}
	if p.deferred == nil {
		return s.enqueue(s.again(p), wire.Step{Op: wire.DescribePortal, Portal: string(name), Flags: wire.NoSnapshot}, 0)
	}
	if c := p.deferred.cursor; c != nil {
		s.answer(msgRowDescription, c.description().body()...)
		return nil
	}
	st := p.deferred.statement
	if err := s.refresh(st); err != nil {
		return err
	}
	if err := s.describeStatement(st); err != nil {
		return err
	}
	st.fixed = true
	row := withFormats(st.description.row, p.deferred.values)
	s.answer(row.kind(), row.body()...)
	return nil
}

// withFormats returns a statement's RowDescription with the formats that a Bind asked for.
func withFormats(row message, values []byte) message {
	_, formats := cutResultFormats(values)
	row = bytes.Clone(row)
	for _, c := range columns(row) {
		if len(formats) > 0 {
			c.setFormat(formats[0])
		}
		if len(formats) > 1 {
			formats = formats[1:]
		}
	}
	return row
}

// again is the place for a further step on a portal. One that has reached its
// shard holds its locks, so no later change of the catalog concerns it.
func (s *session) again(p *portal) *place {
	if s.batch.pending() && s.batch.place.shard == p.place.shard {
		p.place.catalog = s.batch.place.catalog
	} else {
		p.place.catalog = s.catalog()
	}
	return &p.place
}

func (s *session) execute(body []byte) error {
	f := fields{rest: body}
	name, maxRows := f.text(), uint32(max(int32(f.number(4)), 0))
	if err := f.end(); err != nil {
		return err
	}
	return s.executePortal(name, maxRows)
}

func (s *session) executePortal(name []byte, maxRows uint32) error {
	p, err := s.names.portal(name)
	if err != nil {
		return err
	}
	if err := s.admit(p.plan, nil); err != nil {
		return err
	}
	if err := s.checkBlock(p.plan); err != nil {
		return err
	}
	if p.deferred == nil {
		step := wire.Step{Op: wire.Execute, Portal: string(name), MaxRows: maxRows, Flags: p.place.flags}
		err = s.enqueueStatement(p.plan, s.again(p), step, 0)
	} else {
		err = s.executeDeferred(string(name), p, maxRows)
	}
	// In a pipeline, the statements after a transaction's first are in a block.
	if err == nil && p.plan.Kind != plan.Commit && p.plan.Kind != plan.Rollback && p.plan.Kind != plan.Maintenance {
		s.tx.block = true
	}
	return err
}

func (s *session) close(body []byte) error {
	isPortal, name, err := target(body)
	if err != nil {
		return err
	}
	if !isPortal {
		s.setStatement(string(name), nil)
		s.answer(msgCloseComplete)
		return nil
	}
	p, step := s.names.portals[string(name)], wire.Step{Op: wire.ClosePortal, Portal: string(name), Flags: wire.NoSnapshot}
	if p != nil && p.deferred == nil && s.batch.pending() && s.batch.place.shard == p.place.shard {
		err = s.enqueue(s.again(p), step, 0)
	} else if err = s.closeLater(p, step); err == nil {
		s.answer(msgCloseComplete)
	}
	if err == nil {
		s.setPortal(string(name), nil)
	}
	return err
}

// closeLater closes a portal before its shards' next statements.
func (s *session) closeLater(p *portal, step wire.Step) error {
	if p == nil || p.deferred != nil && p.place.shards == nil {
		return nil
	}
	if err := s.flush(wire.Stay); err != nil {
		return err
	}
	return s.owe(step, maxOwed)
}
