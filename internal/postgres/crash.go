package postgres

import (
	"context"
	"fmt"
	"strings"
	"time"

	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// withoutVacuum keeps autovacuum from putting doubted pages in the WAL. It ignores "off" to prevent a wraparound.
var withoutVacuum = []string{"--autovacuum=off", "--autovacuum_freeze_max_age=2000000000", "--autovacuum_multixact_freeze_max_age=2000000000"}

// NoteLogged says that the seat's mark covers all the WAL that this primary had made by some time.
// After a crash, a file that was last written before then can't be ahead.
func (s *Server) NoteLogged(by time.Time) { s.logged.Store(by.UnixNano()) }

// loggedBy is that time for the last run, or long ago if that is unknown.
func (i *Instance) loggedBy() time.Time {
	if i.server == nil {
		return time.Time{}
	}
	return time.Unix(0, i.server.logged.Load())
}

// Survey is Position for a seat that is about to answer for it. known is how far the
// seat has found its WAL durable since the machine started, or zero. Its Inspection must end before PostgreSQL starts.
func (i *Instance) Survey(known wal.Position) (verify.Survey, error) {
	if i.Deferral.Running() {
		survey, err := i.verifier.Survey(known, nil)
		survey.Doubted, survey.Deferred = false, err == nil
		return survey, err
	}
	if i.requireStopped() != nil {
		return i.verifier.Survey(known, nil)
	}
	if err := i.finishSwap(); err != nil {
		return verify.Survey{}, err
	}
	return i.verifier.Survey(known, &verify.Stopped{LoggedBy: i.loggedBy(), Inspected: i.Deferral.Inspected(), HandedOver: i.wasCondemned()})
}

// Defer begins the Deferral of a survey's inspection, and readies the log for more WAL.
func (i *Instance) Defer(ctx context.Context, survey *verify.Survey) error {
	if err := survey.Inspection.Defer(); err != nil {
		return err
	}
	if err := i.Data.PrepareRecovery(ctx); err != nil {
		return err
	}
	i.Deferral = survey.Inspection.Begin()
	survey.Inspection, survey.Doubted, survey.Deferred = nil, false, true
	return nil
}

// Ahead names a table or an index in use that was ahead of this data's log, if there is one.
// It could show a change that never committed. A build that the crash has ended doesn't count.
func (s *Server) Ahead(ctx context.Context) (string, error) {
	numbers, err := s.instance.verifier.Ahead()
	if err != nil || len(numbers) == 0 {
		return "", err
	}
	conn, err := s.instance.Connect(ctx, Superuser, nil)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close(ctx) }()
	result := conn.ExecParams(ctx, `SELECT oid::regclass FROM pg_class
		WHERE pg_relation_filenode(oid) = ANY ($1) AND relpersistence = 'p'
			AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = pg_class.oid AND NOT indisready)
		ORDER BY relkind <> 'r', oid`, [][]byte{[]byte("{" + strings.Join(numbers, ",") + "}")}, nil, nil, nil).Read()
	if result.Err != nil {
		return "", fmt.Errorf("look for tables that are ahead of the log: %w", result.Err)
	}
	if len(result.Rows) == 0 {
		return "", nil
	}
	return string(result.Rows[0][0]), nil
}
