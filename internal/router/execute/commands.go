package execute

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/execute/outlook"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// noValues is the end of a Bind message with no parameters, for rows in text format. It is never changed.
var noValues = pgmsg.BindValues(nil, nil)

// ForgetUnnamed drops the unnamed statement and portal, as each simple query does.
func (s *Session) ForgetUnnamed() {
	s.setStatement("", nil)
	s.setPortal("", nil)
}

// LookAhead comes before the first of a simple query's remaining statements.
func (s *Session) LookAhead(rest []plan.Statement) error { return outlook.Prepare(s.Env, rest) }

// Query runs one statement of a simple query, as an unnamed portal that ends with it.
func (s *Session) Query(q *plan.Statement) error {
	s.Activity().Run(q.SQL)
	s.Running(q.Source())
	st, p := &s.queryStatement, &s.queryPortal
	*st, *p = statement{sql: q.SQL, simple: q}, portal{statement: st, values: noValues}
	if err := s.choose(p); err != nil {
		return err
	}
	return s.run(p, 0)
}

// Parse prepares a statement. RunsNext says that its Bind and Execute follow at once.
func (s *Session) Parse(name, sql string, types []uint32, runsNext bool) error {
	st := &statement{sql: sql, types: types, fixed: name != ""}
	if name == "" {
		s.setStatement("", nil)
	}
	// Running an unnamed statement finds its errors just as well, and spares a round trip.
	read := s.describeForClient
	if name == "" && runsNext {
		read = s.replan
	}
	if err := read(st); err != nil {
		return err
	}
	s.runs.Note(st.plan, nil)
	if err := s.keepStatement(name, st); err != nil {
		return err
	}
	s.Answer(pgmsg.ParseComplete)
	return nil
}

func (s *preparer) keepStatement(name string, st *statement) error {
	st.weigh()
	if err := s.names.admitStatement(name, len(name)+st.size()); err != nil {
		return err
	}
	s.setStatement(name, st)
	return nil
}

// Bind makes a portal. Values is the Bind message after its names.
func (s *Session) Bind(name string, prepared, values []byte) error {
	st, err := s.names.statement(prepared)
	if err != nil {
		return err
	}
	s.Activity().Run(st.sql)
	s.Running(st.sql)
	p := &portal{name: name, statement: st, text: st.sql, values: values, clients: true}
	if err := s.bindPortal(p); err != nil {
		return err
	}
	s.runs.Note(p.plan, p.pace)
	if p.plan.Kind != plan.Execute { // which looks its statement up as it runs
		p.bound = binding{s.Settings(), st.scope.Catalog, s.Client.OthersMayPrecede(name)}
	}
	if err = s.takeSnapshot(p); err == nil && p.bound.apart && p.awaitsShards() {
		err = s.Co.Confirm(p.bound.catalog) // or else its Execute would fail for DDL that came before
	}
	switch {
	case txn.IsStale(err): // it will be bound again
		s.setPortal(name, nil)
	case err == nil && !p.onShard():
		s.Answer(pgmsg.BindComplete)
	}
	return err
}

// Describe describes a portal or a prepared statement.
func (s *Session) Describe(isPortal bool, name []byte) error {
	if isPortal {
		p, err := s.names.portal(name)
		if err != nil {
			return err
		}
		return s.describeClients(p)
	}
	st, err := s.names.statement(name)
	if err != nil {
		return err
	}
	if err := s.describeForClient(st); err != nil {
		return err
	}
	st.fixed = true
	params := pgmsg.Message(pgmsg.Encode(nil, &pgproto3.ParameterDescription{ParameterOIDs: st.description.params}))
	s.Answer(params.Kind(), params.Body()...)
	s.Answer(st.description.row.Kind(), st.description.row.Body()...)
	return nil
}

// Execute runs a portal, for up to maxRows rows or all for zero.
func (s *Session) Execute(name []byte, maxRows uint32) error {
	p, err := s.names.portal(name)
	if err != nil {
		return err
	}
	s.Activity().Resume()
	s.Running(p.text)
	return s.execute(p, maxRows)
}

// Close closes a portal or a prepared statement.
func (s *Session) Close(isPortal bool, name string) (err error) {
	if !isPortal {
		s.setStatement(name, nil)
		s.Answer(pgmsg.CloseComplete)
		return nil
	}
	p := s.names.portals.get(name)
	if p != nil && p.onShard() && s.PipelineOn(p.place.Shard) != nil {
		err = s.Co.Enqueue(p.again(s.Env), p.closing(), 0)
	} else if err = s.closeLater(p); err == nil {
		s.Answer(pgmsg.CloseComplete)
	}
	if err == nil {
		s.setPortal(name, nil)
	}
	return err
}
