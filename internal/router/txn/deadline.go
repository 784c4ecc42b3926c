package txn

import (
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Deadline is when a timeout strikes, and with which error. The zero value never does.
type Deadline struct {
	At    time.Time
	Cause *pgconn.PgError
}

// After returns the deadline of a limit that starts now. A limit of zero has none.
func After(limit time.Duration, cause *pgconn.PgError) Deadline {
	if limit == 0 {
		return Deadline{}
	}
	return Deadline{time.Now().Add(limit), cause}
}

// Passed reports whether it has struck.
func (d Deadline) Passed() bool { return d.Cause != nil && !time.Now().Before(d.At) }

// Earlier returns the one that strikes first.
func Earlier(a, b Deadline) Deadline {
	if a.Cause == nil || b.Cause != nil && b.At.Before(a.At) {
		return b
	}
	return a
}
