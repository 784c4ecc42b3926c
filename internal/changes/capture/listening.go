package capture

import (
	"context"
	"errors"
	"fmt"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// notifiersSQL lists the transactions that have notified. Each keeps this lock until queries see its commit.
const notifiersSQL = `SELECT array_agg(virtualtransaction) FROM pg_locks WHERE locktype = 'relation' AND mode = 'RowExclusiveLock'
	AND relation = 'zoneproof.notifications'::regclass`

// sendPresent says where a new listener begins.
func (t *term) sendPresent(ctx context.Context, out *outlet) error {
	if t.duty.Primary == nil {
		return errors.New("only the primary knows what has been committed")
	}
	durable, err := duty.Wait(ctx, t.duty.Primary)
	if err == nil {
		err = t.awaitShown(ctx, changes.Reached(durable))
	}
	if err != nil {
		return err
	}
	return errors.Join(out.send(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(durable)}, nil)), out.flush())
}

// awaitShown returns once queries see each commit up to a past position that has notified, since a commit is in the WAL before that.
// A lock doesn't tell such a transaction from one that stays open. The decoder does, and passes none that doesn't show (see Notify).
func (t *term) awaitShown(ctx context.Context, through changes.Position) error {
	const longestPause = 50 * time.Millisecond
	among := ""
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		row, err := t.session.row(ctx, notifiersSQL+among)
		if err != nil || row[0] == "" {
			return err
		}
		among = " AND virtualtransaction = ANY ('" + row[0] + "')"
		if tip, _ := t.log.Tip(); !tip.Through.Before(through) && t.decoder.Load() != nil {
			return nil
		}
		if chans.SleepUnless(ctx, pause, t.done); ctx.Err() != nil || chans.Closed(t.done) {
			return errNotLive
		}
	}
}

// locate finds a listener's position in the log.
func (t *term) locate(ctx context.Context, after changes.Position) (changes.Position, error) {
	if after != changes.SinceJoin {
		return after, nil
	}
	row, err := t.session.row(ctx, fmt.Sprint("SELECT lsn FROM zoneproof.joins WHERE shard = ", t.Shard))
	if err != nil || row == nil {
		return after, errors.Join(errors.New("this seat doesn't show its shard's join yet"), err)
	}
	joined, err := wal.ParseLSN(row[0])
	return changes.Reached(joined), err
}
