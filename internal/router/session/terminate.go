package session

import (
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/router/pgmsg"
)

var errTerminated = &pgconn.PgError{Severity: "FATAL", Code: "57P01", Message: "terminating connection due to administrator command"}

// enlist shows the session in pg_stat_activity, and lets others cancel or end it.
func (s *session) enlist(registry *activity.Registry, client *frontend.Client) (remove func()) {
	s.Activity = &activity.Session{
		PID: client.PID, Login: client.Role, Address: client.Address(),
		Cancel: func() { s.Interrupt.CancelFor(pgmsg.ErrCanceled) },
		Terminate: func() {
			s.Interrupt.CancelFor(errTerminated) // a commit that wins the race stands
			if !s.terminated.Swap(true) {
				client.Interrupt()
			}
		},
	}
	client.OnCancel(s.Activity.Cancel)
	return registry.Add(s.Activity)
}

// sayIfTerminated comes when the session has stopped serving.
func (s *session) sayIfTerminated() {
	if s.terminated.Load() {
		s.takeRound()
		defer s.dropRound()
		s.Out.Terminate(errTerminated)
	}
}
