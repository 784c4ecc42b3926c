package session

import (
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/pgmsg"
)

var errTerminated = &pgconn.PgError{Severity: "FATAL", Code: "57P01", Message: "terminating connection due to administrator command"}

// clientLine is a [presence.Line].
type clientLine struct {
	*frontend.Client
	session *session
}

func (l clientLine) End(cause *pgconn.PgError) {
	l.session.Interrupt.CancelFor(cause) // a commit that wins the race stands
	if l.session.terminated.CompareAndSwap(nil, cause) {
		l.Interrupt()
	}
}

// enlist shows the session in pg_stat_activity, and lets others cancel or end it.
func (s *session) enlist(registry *activity.Registry, client *frontend.Client) (remove func()) {
	line := clientLine{client, s}
	row := &activity.Session{
		PID: client.PID, Login: client.Role, Address: client.Address(), Server: client.Server(),
		Cancel:    func() { s.Interrupt.CancelFor(pgmsg.ErrCanceled) },
		Terminate: func() { line.End(errTerminated) },
	}
	if client.Lane != nil {
		row.FirstPID = client.Lane.FirstPID()
	}
	s.Enlist(row, line)
	client.OnCancel(row.Cancel)
	return registry.Add(row)
}

// sayIfTerminated comes when the session has stopped serving.
func (s *session) sayIfTerminated() {
	if cause := s.terminated.Load(); cause != nil {
		s.takeRound()
		defer s.dropRound()
		s.Out.Terminate(cause)
	}
}
