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
const notifiersSQL = `SELECT array_agg(virtualtransaction), pg_current_snapshot() FROM pg_locks WHERE locktype = 'relation' AND mode = 'RowExclusiveLock'
	AND relation = 'zoneproof.notifications'::regclass`

// sendPresent says where a new listener begins.
func (t *term) sendPresent(ctx context.Context, out *outlet) error {
	if t.duty.Primary == nil {
		return errors.New("only the primary knows what has been committed")
	}
	durable, err := duty.Wait(ctx, t.duty.Primary)
	if err == nil {
		err = t.awaitShown(ctx, durable)
	}
	if err != nil {
		return err
	}
	return errors.Join(out.send(changes.NewBlock(changes.KindLines, changes.Tip{Through: changes.Reached(durable)}, nil)), out.flush())
}

// awaitShown returns once queries see each commit up to a past position that has notified, since a commit is in the WAL before that.
// A lock doesn't tell such a transaction from one that stays open, but the WAL does.
func (t *term) awaitShown(ctx context.Context, upTo wal.LSN) error {
	const longestPause = 50 * time.Millisecond
	among := ""
	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		row, err := t.session.row(ctx, notifiersSQL+among)
		if err != nil || row[0] == "" {
			return err
		}
		among = " AND virtualtransaction = ANY ('" + row[0] + "')"
		if through, err := t.readShown(ctx, upTo, wal.ParseSnapshot(row[1])); err != nil || through >= upTo {
			return err
		}
		if chans.SleepUnless(ctx, pause, t.done); ctx.Err() != nil || chans.Closed(t.done) {
			return errNotLive
		}
	}
}

// readShown says how far a snapshot has the commits that have notified. It reads only what no decoder or earlier call has.
func (t *term) readShown(ctx context.Context, upTo wal.LSN, snapshot wal.Snapshot) (wal.LSN, error) {
	history, err := t.wal().Dir.History(t.duty.Status.Epoch)
	if err != nil {
		return 0, err
	}
	through, err := t.duty.Primary.Shown(ctx, max(wal.LSN(t.shown.Load()), history.Fork()), upTo, snapshot)
	t.noteShown(through)
	return through, err
}

// noteShown may lose a race with a later position, which only costs reading.
func (t *term) noteShown(through wal.LSN) { t.shown.Store(max(t.shown.Load(), uint64(through))) }

// emit takes the blocks of the seat's own decoder, which passes no notification that queries can't see (see Notify).
func (t *term) emit(block changes.Block) error {
	t.noteShown(block.Tip().Through.Resume())
	return t.log.Append(block)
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
