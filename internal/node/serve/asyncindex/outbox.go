// Package asyncindex is a primary's side of asynchronous global indexes (rule 21a). An [Outbox] lists the
// entries that its rows still need, and [Watermarks] know how far every shard's have reached it.
package asyncindex

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// maxListed bounds the rows of a listing.
	maxListed = 4 * wire.MaxEntries
	// A listing waits this long for the commits that are under way, and otherwise repeats the last position.
	commitPolls, commitPoll = 10, time.Millisecond
)

// Feeds has the Feed of the epoch that a node leads.
type Feeds struct {
	mu      sync.Mutex
	current *Feed
}

// Feed is all that a primary remembers. Its successor needs none of it.
type Feed struct {
	primary    duty.Primary
	Outbox     Outbox
	Watermarks *Watermarks
}

// Of makes a primary's at the first call.
func (f *Feeds) Of(primary duty.Primary) *Feed {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.current == nil || f.current.primary != primary {
		f.current = &Feed{primary: primary, Watermarks: newWatermarks()}
	}
	return f.current
}

// Commits are those of a primary.
type Commits interface {
	Unsettled() time.Duration
	WritesUnderWay() (over func() bool)
}

// Outbox serves the feeders.
type Outbox struct {
	leasing sync.Mutex
	// feeder has the lowest rank of those whose leases last.
	feeder uint64
	until  time.Time

	listing sync.Mutex
	// oldest is the first writer that may have a row.
	oldest uint64
	// Every later snapshot has the commits up to shown, and those up to pending once over says so.
	shown, pending wal.LSN
	over           func() bool
}

// Outranked notes a feeder's call, and gives that field of its answer.
func (o *Outbox) Outranked(call *wire.ListOutbox) bool {
	o.leasing.Lock()
	defer o.leasing.Unlock()
	now := time.Now()
	if now.Before(o.until) && (call.Lease == 0 || o.feeder < call.Feeder) {
		return true
	}
	o.feeder, o.until = call.Feeder, now.Add(call.Lease)
	return false
}

// Work needs one of the node's own connections.
type Work = func(context.Context, *pgconn.PgConn) (wire.Listing, error)

// List gives the other fields, but for the shard and its vouch. A replica must then confirm the epoch. It has one Work run at a time.
func (o *Outbox) List(primary duty.Primary, commits Commits, call *wire.ListOutbox, run func(Work) (wire.Listing, error)) (wire.Listing, error) {
	o.listing.Lock()
	defer o.listing.Unlock()
	if o.over == nil {
		o.pending = primary.Durable()
		o.over = commits.WritesUnderWay()
	}
	return run(func(ctx context.Context, conn *pgconn.PgConn) (wire.Listing, error) {
		return o.list(ctx, conn, commits, call)
	})
}

func (o *Outbox) list(ctx context.Context, conn *pgconn.PgConn, commits Commits, call *wire.ListOutbox) (l wire.Listing, err error) {
	if err := schema.ClearOutbox(ctx, conn, call.Stored); err != nil {
		return l, err
	}
	for polls := 0; o.over != nil && polls < commitPolls; polls++ {
		if o.over() {
			o.shown, o.over = o.pending, nil
		} else {
			chans.Sleep(ctx, commitPoll)
		}
	}
	l.Through.Position, l.Unsettled = o.shown, commits.Unsettled()
	l.Rows, o.oldest, err = schema.ListOutbox(ctx, conn, o.oldest, call.Skip, maxListed)
	l.Whole = len(l.Rows) < maxListed
	return l, err
}
