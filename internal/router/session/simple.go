package session

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

// addQuery turns a Query message into commands.
func (s *session) addQuery(body []byte, err error) {
	s.exec.ForgetUnnamed()
	if err == nil {
		err = s.split(body)
	}
	if err != nil {
		s.add(command{kind: simpleStatement, err: err})
	}
	s.add(command{kind: endOfQuery})
}

func (s *session) split(body []byte) (err error) {
	f := pgmsg.Fields{Rest: body}
	s.text = string(f.Text())
	if err := f.End(); err != nil {
		return err
	}
	if s.statements, err = s.planner.Split(s.statements[:0], s.text); err != nil {
		return err
	}
	if len(s.statements) == 0 {
		s.Out.Message(pgmsg.EmptyQuery)
	}
	s.namesStart = len(s.statements) > 1 && s.planner.NamesStart(s.Scope(), &s.statements[0])
	for _, statement := range s.statements {
		s.add(command{kind: simpleStatement, statement: statement})
	}
	return nil
}

// query runs one statement of a simple query, which is the end of its round.
func (s *session) query(statement *plan.Statement) error {
	several, left := len(s.statements) > 1, len(s.commands)-1-s.Command()
	if several {
		s.Tx.EnterBlock()
	}
	if err := s.co.NextInQuery(several); err != nil {
		return err
	}
	if s.namesStart || left > 1 && s.co.HoldsStart() {
		if err := s.exec.LookAhead(s.statements[len(s.statements)-left:]); err != nil {
			return err
		}
	}
	return s.exec.Query(statement)
}
