package txn

import (
	"context"
	"errors"
	"sync"
	"time"
)

// watchInterval is how often a session that waits for a shard checks that its
// client is still there. Most requests end before the first check.
const watchInterval = 100 * time.Millisecond

// ErrClientGone ends the work of a session whose client has hung up.
var ErrClientGone = errors.New("the client has gone")

// interrupter ends a session's waits from outside its goroutine.
type interrupter struct {
	gone func() bool
	// life ends when the client has gone, or the router stops or is cut off.
	life context.Context
	end  context.CancelCauseFunc

	// Only the session changes these, under mu, so it reads them freely.
	mu sync.Mutex
	// Ctx ends with life, and at a CancelRequest or a timeout.
	Ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	watching bool
}

func (i *interrupter) start(ctx context.Context, gone func() bool) {
	i.gone = gone
	i.life, i.end = context.WithCancelCause(ctx)
	i.Ctx, i.cancel = context.WithCancelCause(i.life)
}

// CancelFor interrupts the running statement. Any goroutine may call it.
func (i *interrupter) CancelFor(cause error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.cancel(cause)
}

func (i *interrupter) Stop() { i.end(ErrClientGone) }

// ForgetCancel drops a CancelRequest that came too late for its statement.
func (i *interrupter) ForgetCancel() {
	if i.Ctx.Err() != nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.Ctx, i.cancel = context.WithCancelCause(i.life)
	}
}

// Watch ends life if the client disconnects before unwatch. Nobody reads the
// connection meanwhile, which saves a goroutine and a hand-off for each request.
func (i *interrupter) Watch() {
	if i.watching {
		return
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.watching = true
	if i.timer == nil {
		i.timer = time.AfterFunc(watchInterval, i.check)
	} else {
		i.timer.Reset(watchInterval)
	}
}

func (i *interrupter) check() {
	i.mu.Lock()
	defer i.mu.Unlock()
	switch {
	case !i.watching:
	case i.gone():
		i.end(ErrClientGone)
	default:
		i.timer.Reset(watchInterval)
	}
}

func (i *interrupter) Unwatch() {
	if i.watching {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.watching = false
		i.timer.Stop()
	}
}
