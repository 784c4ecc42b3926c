package executor

import (
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/txn"
)

// These bound how often, and for how long, a statement starts over for a lost part.
const maxRestarts, restartWindow = 3, 2 * time.Second

// Restarts lets a statement that has left no trace start over if it loses a participant during its
// global snapshot, as it would if it had made only one request.
type Restarts struct {
	began time.Time
	count int
}

// Begin starts the time anew.
func (r *Restarts) Begin() { r.began = time.Now() }

// Allow reports whether a statement may start over after an error.
func (r *Restarts) Allow(s *Env, err error) bool {
	if !s.MayRunAgain(s.Command()) {
		return false
	}
	if errors.Is(err, txn.ErrReplicaLost) && !s.Tx.OnPrimaries() {
		s.Tx.LeaveReplicas()
		return true
	}
	if _, hasCode := errors.AsType[*pgconn.PgError](err); err == nil || hasCode || txn.IsStale(err) || errors.Is(err, errMergesBusy) {
		return false
	}
	r.count++
	return s.Interrupt.Ctx.Err() == nil && !s.Out.Broken && r.count <= maxRestarts && time.Since(r.began) < restartWindow
}
