package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// A standby that starts while a transaction has written in over 64 subtransactions can build no snapshot,
// and so takes no connections until that has ended. It receives and replays WAL all the same.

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
		FROM pg_stat_get_backend_idset() id JOIN pg_stat_activity ON pid = pg_stat_get_backend_pid(id), pg_stat_get_backend_subxact(id)
		WHERE subxact_overflowed ORDER BY xact_start LIMIT 1`)
	if err != nil || len(results[0].Rows) == 0 {
		return "", err
	}
	return string(results[0].Rows[0][0]), nil
}
