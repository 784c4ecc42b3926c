package commits

import (
	"context"
	"sync"
	"sync/atomic"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Orders has the Order of the epoch that a node leads.
type Orders struct {
	current atomic.Pointer[epochOrder]
	loading sync.Mutex
}

type epochOrder struct {
	*Order
	primary duty.Primary
}

// Of returns nil if a primary has no order yet.
func (o *Orders) Of(primary duty.Primary) *Order {
	if current := o.current.Load(); current != nil && current.primary == primary {
		return current.Order
	}
	return nil
}

// Load returns a primary's order, which it first makes from the participants that it has inherited.
// Nothing is prepared or finished in an epoch before it has one. Inherit must fail if the epoch has ended.
// Log has been shown all of the earlier epochs, or is nil.
func (o *Orders) Load(primary duty.Primary, log *wal.Tap, inherit func() (gids []string, _ error)) (*Order, error) {
	if order := o.Of(primary); order != nil {
		return order, nil
	}
	o.loading.Lock()
	defer o.loading.Unlock()
	if order := o.Of(primary); order != nil {
		return order, nil
	}
	inherited, err := inherit()
	if err != nil {
		return nil, err
	}
	order := New(primary.Epoch(), inherited)
	if order.durable = primary.Durable; log != nil {
		order.stirred = order.stirred.Add(-log.Calm())
	}
	o.current.Store(&epochOrder{order, primary})
	primary.TellReplicas(order.Unsettled)
	return order, nil
}

// MayRunAtOnce reports whether Stream.Arrive and Order.Unshown have nothing to do for a stream's first request.
func (o *Orders) MayRunAtOnce(first *wire.Request) bool {
	if first.Open.Epoch == 0 {
		return true
	}
	current := o.current.Load()
	if current == nil || current.primary.Epoch() != first.Open.Epoch || first.Cut != nil || first.Footprint.SeveralKeys() {
		return false
	}
	unshown, _ := current.Unshown(&first.Footprint, first.Open.After)
	return unshown == nil && current.arrive(&first.Footprint, &first.Routing.Rows) == nil
}

// Answer calls send, which must not block, once a primary may tell what it has just learnt from PostgreSQL. Nil holds nothing back.
func (o *Order) Answer(send func()) {
	if o == nil {
		send()
	} else {
		o.replies.answer(send)
	}
}

// OutlastParts waits for those that are prepared by now. It fails only when ctx ends.
func (o *Order) OutlastParts(ctx context.Context) error {
	for wait := o.arrive(&footprint.Everything, anyRows); wait != nil; {
		if next := wait(); next == nil {
			break
		} else if !chans.Await(ctx, next) {
			return ctx.Err()
		}
	}
	return nil
}

// AwaitTurn must come before Finish. It fails only when ctx ends.
func (o *Order) AwaitTurn(ctx context.Context, decision wire.Decision) error {
	if !decision.Commit {
		return nil
	}
	return o.committing(ctx, decision.GID, decision.Stamp)
}

// Finish surrounds the commit or rollback of a participant. End calls finished once PostgreSQL has done that.
func (o *Order) Finish(gid string, end func(finished func()) error) error {
	defer o.replies.write(o.lookUpSpan(gid))()
	return end(func() { o.finished(gid) })
}
