package session

import "zoneproof/internal/router/pgmsg"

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
	sql := string(f.Text())
	if err := f.End(); err != nil {
		return err
	}
	if s.statements, err = s.planner.Split(s.statements[:0], sql); err != nil {
		return err
	}
	if len(s.statements) == 0 {
		s.Out.Message(pgmsg.EmptyQuery)
	}
	for _, statement := range s.statements {
		s.add(command{kind: simpleStatement, statement: statement})
	}
	return nil
}
