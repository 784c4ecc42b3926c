package fleet

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// MaxWait is how long after its arrival a request may wait for a primary.
	// It leaves a second of rule 13's ten for running it and answering.
	MaxWait = 9 * time.Second
	// maxDoubt is how long after its arrival a commit's fate is looked for.
	maxDoubt = 9500 * time.Millisecond
	// promisedWait is rule 13's limit.
	promisedWait = 10 * time.Second
	// This long into an outage, a shard's new requests fail at once.
	// Waiting, they would fill the applications' pools and stop other shards.
	outageLimit = 2 * time.Second
	retryLimit  = 250 * time.Millisecond

	// BufferBytes bounds what waits in one router. Each request counts as its
	// size plus requestOverhead, so 30,000 of 7 KiB fit.
	BufferBytes     = 256 << 20
	requestOverhead = 1 << 10
)

// Both of these mean that the request was not sent.
var (
	ErrNoPrimary  = errors.New("the shard has no primary that accepts requests")
	ErrBufferFull = errors.New("too many requests are waiting for a primary")
)

// Ticket stands for one request of a client, through all its attempts. It is
// not safe for concurrent use, so a request to several shards takes a copy for each.
type Ticket struct {
	Arrived time.Time
	// Born, unless it is zero, is when the first try of its transaction began. It keeps that place in a node's queue.
	Born time.Time
	// Bytes is the memory that the request holds while it waits.
	Bytes int
	// Heard is no earlier than the last answer that the request's session had from the shard.
	Heard time.Time
	// Joins says that the request's transaction holds another shard.
	Joins bool

	// held is the start of the last planned failover's hold in which the request was sent.
	held time.Time
	// turn is the one in which the request was last given a primary, and
	// repeats counts how often it has come back within a turn.
	turn    uint64
	repeats int
	// replicas holds the link to each zone's replica that has been tried.
	replicas [topology.Zones]*nodeLink
}

// Deadline is when the request stops waiting for a primary.
func (t *Ticket) Deadline() time.Time { return t.Arrived.Add(MaxWait) }

// doubt limits the search for a commit's fate. A request that is past rule 13's
// limit already spent that time running, so it gets a new allowance.
func (t *Ticket) doubt(ctx context.Context) (context.Context, context.CancelFunc) {
	if time.Since(t.Arrived) > promisedWait {
		return context.WithTimeout(ctx, maxDoubt)
	}
	return context.WithDeadline(ctx, t.Arrived.Add(maxDoubt))
}

// buffer counts the bytes of waiting requests. When it is full the newest are
// refused. All of a shard's wake together, and its node admits them oldest
// first, by Open.Waited.
type buffer struct{ bytes atomic.Int64 }

func (b *buffer) reserve(size int64) bool {
	for {
		used := b.bytes.Load()
		if used+size > BufferBytes {
			return false
		}
		if b.bytes.CompareAndSwap(used, used+size) {
			return true
		}
	}
}

// BufferUsed is the share of BufferBytes that waiting requests take.
func (f *Fleet) BufferUsed() float64 { return float64(f.buffer.bytes.Load()) / BufferBytes }

// Primary returns a new stream on the shard's primary, and waits in the failover
// buffer if that admits none now. It fails with ErrNoPrimary, ErrBufferFull or
// the cause of ctx.
//
// To try a request again, call it with the same ticket. It then backs off unless
// the primary has changed, and gives up at the ticket's deadline.
func (f *Fleet) Primary(ctx context.Context, shard int, t *Ticket) (*Stream, error) {
	s := f.shard(shard)
	v := s.view.Load()
	if t.Joins && v.turn == 0 && !v.outage() && !t.held.Equal(v.heldAt) {
		t.held = v.heldAt // the node may still let it in, to end what waits for it
		return newStream(v.primary, v.epoch, t), nil
	}
	if v.turn == 0 || v.turn == t.turn {
		var err error
		if v, err = s.hold(ctx, v, t); err != nil {
			return nil, err
		}
	}
	t.turn = v.turn
	return newStream(v.primary, v.epoch, t), nil
}

// ExpectRetry tells all the seats that a failed transaction's retry may come to. A door
// can move a session off a lost zone before this router has given up a primary there.
func (f *Fleet) ExpectRetry(shard int, retry *wire.Retry) {
	for _, l := range f.shard(shard).view.Load().links {
		if l != nil {
			l.conn.Send(wire.KindCall, wire.Call{Retry: retry})
		}
	}
}

// hold waits for a view whose primary is worth trying.
func (s *shard) hold(ctx context.Context, v *view, t *Ticket) (*view, error) {
	if s.hopeless(v, t) {
		return nil, ErrNoPrimary
	}
	size := int64(t.Bytes + requestOverhead)
	if !s.fleet.buffer.reserve(size) {
		return nil, ErrBufferFull
	}
	s.buffered.Add(1)
	defer s.buffered.Add(-1)
	defer s.meters.failover.End(s.meters.failover.Begin())
	defer s.fleet.buffer.bytes.Add(-size)

	for {
		wait := time.Until(t.Deadline())
		if wait <= 0 {
			return nil, ErrNoPrimary
		}
		if v.turn != 0 {
			wait = min(wait, backoff(t.repeats, retryLimit))
			t.repeats++
		}
		if !chans.SleepUnless(ctx, wait, v.turned) {
			return nil, context.Cause(ctx)
		}
		if v = s.view.Load(); v.turn != 0 {
			return v, nil
		}
	}
}

// hopeless reports whether the request came too long into an outage to be held.
// A planned failover gets as long as a request can wait.
func (s *shard) hopeless(v *view, t *Ticket) bool {
	// What passed while the router was cut off says nothing about the shard.
	inContact := t.Arrived.Sub(s.fleet.contact.spell.Load().since)
	if v.outage() {
		return min(t.Arrived.Sub(v.lostAt), inContact) > outageLimit
	}
	return v.turn == 0 && min(t.Arrived.Sub(v.heldAt), inContact) > MaxWait
}

// watchOutages gives up on the streams of a primary whose gate has stalled. With no
// second zone, nobody deposes it, and it would hold them for ever. Their link has to
// end with them, or no later Resolve could be trusted.
func (f *Fleet) watchOutages(ctx context.Context) {
	for chans.Sleep(ctx, surveyInterval) {
		for _, s := range f.joined() {
			v := s.view.Load()
			if !v.outage() || time.Since(v.lostAt) < outageLimit {
				continue
			}
			for _, l := range v.links {
				if l != nil {
					l.endIfLeading()
				}
			}
		}
	}
}
