package session

import (
	"context"
	"errors"
	"sync"
	"time"

	"zoneproof/internal/router/frontend"
)

// watchInterval is how often a session that waits for a shard checks that its
// client is still there. Most requests end before the first check.
const watchInterval = 100 * time.Millisecond

var errClientGone = errors.New("the client has gone")

// interrupter ends a session's waits from outside its goroutine.
type interrupter struct {
	client *frontend.Client
	// life ends when the client has gone, or the router stops or is cut off.
	life context.Context
	end  context.CancelCauseFunc

	// Only the session changes these, under mu, so it reads them freely.
	mu sync.Mutex
	// ctx ends with life, and at a CancelRequest or a timeout.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	watching bool
}

func (i *interrupter) start(ctx context.Context, client *frontend.Client) {
	i.client = client
	i.life, i.end = context.WithCancelCause(ctx)
	i.ctx, i.cancel = context.WithCancelCause(i.life)
	client.OnCancel(func() { i.cancelFor(errCanceled) })
}

// cancelFor interrupts the running statement. Any goroutine may call it.
func (i *interrupter) cancelFor(cause error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.cancel(cause)
}

func (i *interrupter) stop() { i.end(errClientGone) }

// forgetCancel drops a CancelRequest that came too late for its statement.
func (i *interrupter) forgetCancel() {
	if i.ctx.Err() != nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.ctx, i.cancel = context.WithCancelCause(i.life)
	}
}

// watch ends life if the client disconnects before unwatch. Nobody reads the
// connection meanwhile, which saves a goroutine and a hand-off for each request.
func (i *interrupter) watch() {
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
	case i.client.Gone():
		i.end(errClientGone)
	default:
		i.timer.Reset(watchInterval)
	}
}

func (i *interrupter) unwatch() {
	if i.watching {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.watching = false
		i.timer.Stop()
	}
}
