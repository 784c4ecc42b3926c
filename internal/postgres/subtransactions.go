package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// A standby that starts while a transaction has written in over 64 subtransactions can build no snapshot,
// and so takes no connections until that has ended. It receives and replays WAL all the same.

const overflowed = `FROM pg_stat_get_backend_idset() id JOIN pg_stat_activity ON pid = pg_stat_get_backend_pid(id), pg_stat_get_backend_subxact(id)
	WHERE subxact_overflowed`

// AwaitsSnapshot reports whether that is why this standby refuses connections.
func (s *Server) AwaitsSnapshot(ctx context.Context) bool {
	const cannotConnectNow = "57P03"
	refusal, refused := errors.AsType[*pgconn.PgError](execute(ctx, s.instance.Dial, Database))
	return refused && refusal.Code == cannotConnectNow && refusal.Hint != "" // no other reason has a hint, in whatever language
}

// Overflowed describes the primary's oldest such transaction, or is empty if there is none.
func (s Source) Overflowed(ctx context.Context) (string, error) {
	results, err := query(ctx, s, Database, `SELECT format('role %I, application %L, open for %s s, process %s on the primary',
			usename, application_name, extract(epoch FROM now() - xact_start)::bigint, pid)
		`+overflowed+` ORDER BY xact_start LIMIT 1`)
	if err != nil || len(results[0].Rows) == 0 {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}

// EndOverflowed ends all the primary's such transactions, and logs those that are left, so that a standby can open.
func (s Source) EndOverflowed(ctx context.Context) (ended bool, _ error) {
	results, err := query(ctx, s, Database, "SELECT pg_terminate_backend(pid, 1000) "+overflowed+" AND usename <> current_user; SELECT pg_log_standby_snapshot()")
	return err == nil && len(results[0].Rows) > 0, err
}
