package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// readBack adds the tables and the streams to the history. A commit whose outcome is
// unknown may still arrive, so it goes on until the tables are the same before and after
// the streams have been read up to a marker.
func (r *round) readBack(ctx context.Context, h *History) error {
	var marker int64
	for {
		var stored []Row
		err := r.routers.persist(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
			if stored, err = readStored(ctx, conn); err != nil || slices.Equal(stored, h.Stored) {
				return err
			}
			marker++
			_, err = conn.Exec(ctx, "INSERT INTO markers SELECT k, $2::bigint FROM unnest($1::bigint[]) k", r.anchors, marker)
			return err
		})
		if err != nil {
			return fmt.Errorf("read the tables: %w", err)
		}
		if slices.Equal(stored, h.Stored) {
			break
		}
		h.Stored = stored
		for _, c := range r.consumers {
			if err := c.readToMarker(ctx, marker); err != nil {
				return err
			}
		}
	}
	for _, c := range r.consumers {
		again := &consumer{routers: c.routers, moves: c.moves, schema: c.schema, shard: c.shard, after: c.deliveries[0].After}
		if err := again.readToMarker(ctx, c.marker); err != nil {
			return err
		}
		h.Deliveries = append(h.Deliveries, append(c.deliveries, again.deliveries...))
	}
	return nil
}
