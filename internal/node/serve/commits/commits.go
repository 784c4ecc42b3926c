// Package commits orders a primary's share of the commits across shards against the
// requests that could see them (rules 19 and 20). It does no I/O.
//
// A primary has one Order for its epoch, and each transaction a Stream within that.
package commits

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Order knows the prepared parts on one primary, for one epoch.
type Order struct {
	// Places has a lock of its own, which may be taken under mu.
	Places *Places
	// pending is len(parts), so that a request takes no lock while there are none.
	pending atomic.Int64
	replies replyHolds
	errands errands
	// kept has a keptHold for each token.
	kept sync.Map
	// durable is the primary's position, and must not be called under mu.
	durable func() wal.LSN

	mu sync.Mutex
	// clock is the highest stamp that the primary has given or heard.
	clock   wire.Stamp
	commits wire.Commits
	// stirred is when it last began to commit a part, or its log may have had such a commit.
	stirred     time.Time
	parts       map[string]*part
	holds       map[*hold]struct{}
	runs        map[*run]struct{}
	overtakings []overtaking
	// suspended has the shares of the parts that are out of the order for now.
	suspended map[string]footprint.Share
	spans     map[string]wire.Span
	// ending has the parts that are finished, but not durably.
	ending map[string]*part
	// ungated counts each Commit until it has passed the gate, and beforeGate until it has come there.
	ungated, beforeGate census
	showing             showing
}

// part is a prepared transaction.
type part struct {
	changes footprint.Footprint
	span    wire.Span
	// share is known only to the primary that prepared it.
	share footprint.Share
	// affects is looked up only once the part holds up a request.
	affects footprint.Affected
	// counts is false if a router of 0.1.0 prepared it. Those never give a stamp, so during
	// an upgrade no statement could take a cut if their commits counted.
	counts bool
	// proposed is the least stamp that it can get. It is zero if an earlier primary prepared it.
	proposed wire.Stamp
	stamp    wire.Stamp
	// stamped is closed once it has its stamp or is finished.
	stamped, finished chan struct{}
	awaited           bool
	since             time.Time
	// follows has what it must outlast. It never changes.
	follows []overtaking
	slice   owners.Range
	isStep  bool
}

// concerns reports whether a request could see some of what the part changes.
func (p *part) concerns(uses *footprint.Footprint) bool {
	return p.changes.Overlaps(uses) && p.share.Overlaps(uses) && p.affects.Includes(&uses.Tables)
}

// New starts with the parts that earlier primaries left prepared.
func New(epoch wal.Epoch, inherited []string) *Order {
	o := &Order{clock: 1, commits: wire.Commits{Epoch: epoch}, parts: map[string]*part{}, holds: map[*hold]struct{}{}, runs: map[*run]struct{}{}, suspended: map[string]footprint.Share{}}
	o.spans, o.ending, o.stirred = map[string]wire.Span{}, map[string]*part{}, time.Now()
	o.Places, o.durable, o.showing.underWay = newPlaces(), func() wal.LSN { return 0 }, map[*Commit]struct{}{}
	o.errands.byName, o.errands.grown = map[uint64]*errand{}, make(chan struct{})
	for _, gid := range inherited {
		o.add(gid, 0)
	}
	return o
}

func (o *Order) add(gid string, proposed wire.Stamp) {
	if o.parts[gid] == nil {
		p := &part{span: o.spanOf(gid), share: o.suspended[gid], proposed: proposed, since: time.Now(), stamped: make(chan struct{}), finished: make(chan struct{})}
		p.changes, p.counts = wire.FootprintOf(gid)
		p.slice, p.isStep = wire.SliceOf(gid)
		o.parts[gid] = p
		o.Places.occupy(gid)
		o.pending.Add(1)
		o.overtake(p)
		o.replies.notePart(p, nil)
	}
}

// Prepared must come before the router hears that a part is. It proposes a stamp.
func (o *Order) Prepared(gid string) wire.Stamp {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.clock++
	o.add(gid, o.clock)
	return o.clock
}

// committing must come before a part is committed. It waits for the statements that
// are to have their snapshots first, and fails only when ctx ends.
func (o *Order) committing(ctx context.Context, gid string, stamp wire.Stamp) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.parts[gid]
	if p == nil || !p.counts {
		return nil
	}
	if stamp == 0 {
		o.commits.Unstamped++
	} else if !chans.Closed(p.stamped) {
		p.stamp, o.clock = stamp, max(o.clock, stamp)
		close(p.stamped)
	}
	if err := o.outlast(ctx, p); err != nil {
		return err
	}
	for h := o.holdBefore(p, stamp); h != nil; h = o.holdBefore(p, stamp) {
		moved := h.moved
		o.mu.Unlock()
		chans.SleepUnless(ctx, time.Until(h.deadline), moved)
		if o.mu.Lock(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	o.commits.All++
	o.stirred = time.Now()
	return nil
}

// holdBefore breaks the holds that are out of time, and returns another that a commit must wait for.
func (o *Order) holdBefore(p *part, stamp wire.Stamp) *hold {
	for h := range o.holds {
		switch {
		case h.stamp >= stamp || !h.reads.heeds(&p.span):
		case time.Now().Before(h.deadline):
			return h
		default:
			h.end()
		}
	}
	return nil
}

// finished says that a part has been committed or rolled back.
func (o *Order) finished(gid string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.suspended, gid)
	delete(o.spans, gid)
	o.Places.vacate(gid)
	if p := o.parts[gid]; p != nil {
		o.ending[gid] = p
	}
	o.remove(gid)
}

// Suspend lets requests pass a part until it is Prepared again.
func (o *Order) Suspend(gid string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.parts[gid]; p != nil {
		o.suspended[gid] = p.share
		o.remove(gid)
	}
}

func (o *Order) remove(gid string) {
	if p := o.parts[gid]; p != nil {
		if !chans.Closed(p.stamped) {
			close(p.stamped)
		}
		close(p.finished)
		o.endOvertakings(func(v overtaking) bool { return v.part == p })
		delete(o.parts, gid)
		o.pending.Add(-1)
	}
}

// Wait returns what to wait for before it is called again, or nil at the end.
type Wait func() <-chan struct{}

// arrive returns the wait for the parts that are prepared by now and that a request
// might see, or nil if there are none.
func (o *Order) arrive(uses *footprint.Footprint, rows *owners.Rows) Wait {
	if o.pending.Load() == 0 || uses.Empty() {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	var ahead []*part
	for _, p := range o.parts {
		if p.concerns(uses) && !p.spares(rows) {
			p.awaited, ahead = true, append(ahead, p)
		}
	}
	if ahead == nil {
		return nil
	}
	return func() <-chan struct{} {
		o.mu.Lock()
		defer o.mu.Unlock()
		if i := slices.IndexFunc(ahead, func(p *part) bool { return !chans.Closed(p.finished) && p.concerns(uses) }); i >= 0 {
			return ahead[i].finished
		}
		return nil
	}
}

// age says for how long the oldest part that concerns a footprint has been known.
func (o *Order) age(uses *footprint.Footprint) (age time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.parts {
		if p.concerns(uses) {
			age = max(age, time.Since(p.since))
		}
	}
	return age
}

// confine says which of its transaction's keys a part has.
func (o *Order) confine(gid string, share footprint.Share) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.parts[gid]; p != nil {
		p.share = share
	}
}

// unexamined lists the parts that share a key with a request, and whose tables are not known under its catalog.
func (o *Order) unexamined(uses *footprint.Footprint) (gids []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for gid, p := range o.parts {
		if !p.isStep && p.affects.Catalog < uses.Tables.Catalog && p.changes.Overlaps(uses) {
			gids = append(gids, gid)
		}
	}
	return gids
}

// narrow says which tables a part affects. A Wait heeds that when it is next called.
func (o *Order) narrow(gid string, affects footprint.Affected) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.parts[gid]; p != nil {
		p.affects = affects
	}
}

// Standing is that of a request which has just taken its snapshots.
func (o *Order) Standing() *wire.Standing {
	o.mu.Lock()
	defer o.mu.Unlock()
	counts := o.commits
	counts.Changes = o.replies.countChanges()
	return &wire.Standing{Commits: counts, Calm: time.Since(o.stirred)}
}

// Parts lists the prepared parts.
func (o *Order) Parts() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.parts))
}

// Awaited reports whether a part is prepared, and has held up a request.
func (o *Order) Awaited(gid string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.parts[gid]
	return p != nil && p.awaited
}
