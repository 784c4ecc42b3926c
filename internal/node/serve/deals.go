package serve

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

// dealLocks answers once no later primary could grant what this one has given up.
func (s *Server) dealLocks(ctx context.Context, d *duty.Duty, call *wire.DealLocks) (*wire.Deal, error) {
	if !s.migration.migrated(d) {
		return nil, duty.ErrEnded
	}
	if call.Heard.Shards != nil {
		if err := s.outlastPrepared(ctx, d); err != nil {
			return nil, err
		}
	}
	deal, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (*wire.Deal, error) {
		return schema.DealLocks(ctx, conn, call)
	})
	if err == nil {
		_, err = vet(ctx, d)
	}
	return deal, err
}

// outlastPrepared comes before shard 0 grants a lock that another shard has freed. A statement that is already
// waiting for it here must then see all of its last holder, whose part here may not be finished (rule 19).
func (s *Server) outlastPrepared(ctx context.Context, d *duty.Duty) error {
	order, err := s.orderOf(d)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, settlingTime)
	defer cancel()
	return order.OutlastParts(ctx)
}
