package session

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
)

// configure runs a lone set_config that has parameters or an alias.
func (s *session) configure(c call) error {
	if err := s.refreshAndDescribe(c.statement); err != nil {
		return err
	}
	if c.simple && len(c.description.params) > 0 {
		return newError("42P02", "a simple query has no parameters")
	}
	params, err := s.readParams(c.statement, c.values)
	if err != nil {
		return err
	}
	change, err := c.plan.Configured(params)
	if err != nil {
		return err
	}
	value, err := s.applyConfig(change)
	if err == nil {
		if c.simple {
			s.out.pass(c.description.row)
		}
		s.out.send(&pgproto3.DataRow{Values: [][]byte{append([]byte{}, value...)}})
		s.out.tag("SELECT 1")
	}
	return err
}

// applyConfig returns the setting's new value.
func (s *session) applyConfig(change *plan.Plan) (string, error) {
	if change.Kind == plan.Set {
		return s.ownValue(change)
	}
	if err := s.reset(change.Name, change.Local); err != nil || setting.IsOwn(change.Name) {
		return s.show(change.Name), err
	}
	p, err := s.informant(cursorPlan) // only PostgreSQL knows the default
	if err != nil {
		return "", err
	}
	output, err := s.query(p, setting.CurrentSQL(change.Name))
	return string(output.first()), err
}
