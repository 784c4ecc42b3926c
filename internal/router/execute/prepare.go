package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

// prepare runs SQL's PREPARE, whose names are those of the protocol's statements.
func prepare(s *Session, p *portal, _ uint32) (err error) {
	body, offset := plan.Body(p.statement.sql)
	st := &statement{sql: body, fixed: true}
	if st.types, err = declaredTypes(s, p.statement.sql); err != nil {
		return err
	}
	if err := s.describeForClient(st); err != nil {
		return pgmsg.Shifted(err, offset)
	}
	if err := s.keepStatement(p.plan.Name, st); err != nil {
		return err
	}
	s.Out.Tag(p.plan.Tag)
	return nil
}

func declaredTypes(s *Session, sql string) ([]uint32, error) {
	query, inferred := plan.DeclaredTypes(sql)
	if len(inferred) == 0 {
		return nil, nil
	}
	st := &statement{sql: query}
	if err := s.refreshAndDescribe(st); err != nil {
		if !txn.IsStale(err) {
			unplaced := *pgmsg.AsPgError(err) // the client never saw that query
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
func (s *preparer) prepared(execute *plan.Plan) (*statement, error) {
	st, err := s.names.statement([]byte(execute.Name))
	if err != nil {
		return nil, err
	}
	if st.plan.ConcernsSession() && st.plan.Kind != plan.Query {
		return nil, pgmsg.Unsupported("EXECUTE of a statement about cursors or prepared statements is not supported", "Send the statement itself.")
	}
	return st, s.refreshAndDescribe(st)
}

// chooseExecuted gives the portal of an EXECUTE the statement that it names.
func (s *Session) chooseExecuted(p *portal, resultFormats []int16) error {
	st, err := s.prepared(p.plan)
	if err != nil {
		return err
	}
	params, err := p.plan.Arguments(st.description.params)
	if err != nil {
		return p.statement.inQuery(err)
	}
	return s.substitute(p, st, pgmsg.BindValues(params, resultFormats), func(err error) error { return err })
}

// describeExecute describes an EXECUTE, whose statement need not exist yet.
func (s *preparer) describeExecute(execute *statement) error {
	d := &description{params: execute.types, row: pgmsg.AppendMessage(nil, pgmsg.NoData)}
	if s.names.statements.get(execute.plan.Name) != nil {
		st, err := s.prepared(execute.plan)
		if err != nil {
			return err
		}
		d.row = st.description.row
	}
	execute.description = d
	return nil
}
