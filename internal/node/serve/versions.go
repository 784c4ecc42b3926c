package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// skipVersions counts as DDL, since it moves the version that requests are checked against.
func (s *Server) skipVersions(ctx context.Context, d *duty.Duty, skip wire.SkipVersions) error {
	s.steady.beginDDL()
	defer s.steady.endDDL()
	_, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (struct{}, error) {
		return struct{}{}, schema.SkipVersions(ctx, conn, skip)
	})
	if err != nil {
		return err
	}
	return s.pollVersion(ctx, d)
}
