package session

import "zoneproof/internal/router/plan"

// prepare runs SQL's PREPARE, whose names are those of the protocol's statements.
func (s *session) prepare(c call) (err error) {
	body, offset := plan.Body(c.sql)
	st := &statement{sql: body, fixed: true}
	if st.types, err = s.declaredTypes(c.sql); err != nil {
		return err
	}
	if err := s.refreshAndDescribe(st); err != nil {
		return shifted(err, offset)
	}
	st.weigh()
	name := c.plan.Name
	if err := s.names.admitStatement(name, len(name)+st.size()); err != nil {
		return err
	}
	s.setStatement(name, st)
	s.out.tag(c.plan.Tag)
	return nil
}

func (s *session) refreshAndDescribe(st *statement) error {
	if err := s.refresh(st); err != nil {
		return err
	}
	return s.describeStatement(st)
}

func (s *session) declaredTypes(sql string) ([]uint32, error) {
	query, inferred := plan.DeclaredTypes(sql)
	if len(inferred) == 0 {
		return nil, nil
	}
	st := &statement{sql: query}
	if err := s.refreshAndDescribe(st); err != nil {
		if !isStale(err) {
			unplaced := *asPgError(err) // the client never saw that query
			unplaced.Position, err = 0, &unplaced
		}
		return nil, err
	}
	types := make([]uint32, len(inferred))
	for i, oid := range st.description.params {
		if !inferred[i] {
			types[i] = oid
		}
	}
	return types, nil
}

// prepared returns the statement that an EXECUTE names, with its description.
func (s *session) prepared(execute *plan.Plan) (*statement, error) {
	st, err := s.names.statement([]byte(execute.Name))
	if err != nil {
		return nil, err
	}
	if st.plan.ConcernsSession() && st.plan.Kind != plan.Query {
		return nil, unsupported("EXECUTE of a statement about cursors or prepared statements is not supported", "Send the statement itself.")
	}
	return st, s.refreshAndDescribe(st)
}

// executed returns what to bind in the place of an EXECUTE.
func (s *session) executed(execute *plan.Plan, resultFormats []int16) (_ *statement, values []byte, _ error) {
	st, err := s.prepared(execute)
	if err != nil {
		return nil, nil, err
	}
	params, err := execute.Arguments(st.description.params)
	return st, bindValues(params, resultFormats), err
}

// describeExecute describes an EXECUTE, whose statement need not exist yet.
func (s *session) describeExecute(execute *statement) error {
	d := &description{params: execute.types, row: appendMessage(nil, msgNoData)}
	if s.names.statements[execute.plan.Name] != nil {
		st, err := s.prepared(execute.plan)
		if err != nil {
			return err
		}
		d.row = st.description.row
	}
	execute.description = d
	return nil
}

func (s *session) executePrepared(execute *plan.Plan) error {
	st, values, err := s.executed(execute, nil)
	if err != nil {
		return err
	}
	if st.plan.ConcernsSession() {
		s.out.pass(st.description.row)
		return s.runKept(call{statement: st, values: values})
	}
	return s.runNested(st, values, func(client *output, m message) error {
		client.pass(m)
		return nil
	})
}
