package seat

import (
	"context"
	"time"

	"zoneproof/internal/chans"
)

// withPatience ends a context with the cause DeadlineExceeded after some time, or after twice that
// if the work is well advanced just before then. It doesn't wait for that answer, which may need a disk.
func withPatience(ctx context.Context, patience time.Duration, advanced func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	go func() {
		if margin := patience / 16; chans.Sleep(ctx, patience-margin) && advanced() {
			timer.Reset(patience + margin)
		}
	}()
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
