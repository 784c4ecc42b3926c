package archive

import (
	"context"
	"errors"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// AwaitRestorable returns once a restore of the shard would have a primary's WAL up to a position, or at once if it makes no backups.
func (a *Archive) AwaitRestorable(ctx context.Context, primary duty.Primary, end wal.LSN) error {
	t := a.term.Load()
	if t == nil || t.primary != primary {
		if _, err := a.open(); errors.Is(err, errNoSettings) {
			return nil
		}
		return duty.ErrEnded
	}
	for {
		head, changed := t.stored()
		if head.End >= end && head.Moments().To != 0 {
			return nil
		}
		if !chans.Await(ctx, changed) {
			return context.Cause(ctx)
		}
	}
}
