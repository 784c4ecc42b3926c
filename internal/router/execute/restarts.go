package execute

import (
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/txn"
)

// These bound how often, and for how long, a statement starts over for a lost part.
const maxRestarts, restartWindow = 3, 2 * time.Second

// restarts lets a statement that has left no trace start over if it loses a part during its
// cut, as it would if it had made only one request.
type restarts struct {
	began time.Time
	count int
}

func (r *restarts) allow(s *Session, err error) bool {
	if _, hasCode := errors.AsType[*pgconn.PgError](err); err == nil || hasCode || txn.IsStale(err) || errors.Is(err, errMergesBusy) {
		return false
	}
	r.count++
	return s.Interrupt.Ctx.Err() == nil && !s.Out.Broken && r.count <= maxRestarts && time.Since(r.began) < restartWindow
}
