package execute

import (
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/pgmsg"
)

// runNotify runs NOTIFY as a call of pg_notify, since only that is in the WAL.
func runNotify(s *Session, p *portal, _ uint32) error {
	call := &statement{sql: "SELECT pg_catalog.pg_notify(" + pgsql.Literal(p.plan.Name) + ", " + pgsql.Literal(p.plan.Value) + ")"}
	err := s.runNested(call, noValues, func(*pgmsg.Output, pgmsg.Message) error { return nil })
	if err == nil {
		s.Out.Tag(p.plan.Tag)
	}
	return err
}
