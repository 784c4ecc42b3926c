package archive

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/terse"
	"zoneproof/internal/wal"
)

// dateJoins returns a head's Added as of now. It takes an earlier one, and the time at which that was true.
// It comes before the chunks, since no date may be later than the one that those will give the join's prepare.
func (t *term) dateJoins(ctx context.Context, known []time.Time, then time.Time) (added []time.Time, _ error) {
	// A node takes part in a join only once its topology lists the shard.
	listed := max(t.Added(), len(known))
	if listed > 0 && t.joins.Shards < t.Shards+listed {
		err := t.withConn(ctx, func(conn *pgconn.PgConn) (err error) {
			t.joins, err = schema.ReadJoins(ctx, conn)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for shard := t.Shards; shard < t.joins.Shards || shard == t.joins.Shards && t.joins.Prepared && len(added) < listed; shard++ {
		switch date, recorded := t.joins.Dates[shard]; {
		case len(added) < len(known):
			added = append(added, known[len(added)])
		case recorded:
			added = append(added, t.marks.bound(wal.LSN(date.LSN), earlier(date.Time, t.atMost())))
		default:
			added = append(added, then)
		}
	}
	return added, nil
}

func earlier(a, b time.Time) time.Time { return terse.Choose(a.Before(b), a, b) }
