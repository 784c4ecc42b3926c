// Package share keeps slow shards and keys from filling an application's pool.
//
// An application has one pool for all shards, and its requests wait for a connection in
// order. If one shard is slow, its requests soon hold every connection, and the others
// wait inside the application, where no scheduler can help them. Only a refusal gives
// a connection back. But a refusal costs CPU and brings a retry, so it must help someone.
// A request is refused only if all of these hold:
//
//   - Its shard, statement or key has for a while been much slower than the others. When all
//     are slow or short of cores, the best place to wait is the application's own queue.
//   - Such requests hold more than that shard's share of its pool, and little of the rest is spare.
//   - The pool is also used for other shards or keys, which are being served.
//   - It is a pool. Clients that connect for each piece of work wait for no connection.
//
// The package has no I/O and no clock of its own.
package share

import (
	"errors"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/wal"
)

const (
	// tick is the time between two looks at the visits that are waiting.
	tick = 50 * time.Millisecond
	// memory is how long it counts that a shard had some pace, or that a pool had several uses.
	memory = 2 * time.Second
	// crowd is how many requests a router must have in slow lanes to refuse any. A few fill no pool.
	crowd = 8
	// A key that a lock has stopped can fill a pool before it is found slow, and then no request comes
	// that could be refused. Those that would fill it therefore wait for a backend only this long.
	crowdedPatience = 500 * time.Millisecond
)

// The refusals.
var (
	ErrKey   = errors.New("the key is overloaded, and its requests are filling this client's pool")
	ErrShard = errors.New("the shard is overloaded, and its requests are filling this client's pool")
)

// Request is the start of a transaction's work on one shard.
type Request struct {
	Shard int
	Kind  Kind
	// Key is zero for none. Statement tells apart transactions that begin differently, since
	// they may well want different rows.
	Key, Statement uint64
	// FanOut marks a part of a statement that also waits for other shards.
	FanOut bool
	// Joins says that the transaction has work on another shard to lose. It is never refused.
	Joins bool
	// Epoch is the shard's, or zero while it has no primary that admits requests.
	Epoch wal.Epoch
	// Full says that this primary's machine has no cores to spare.
	Full bool
}

// laneID names a shard's requests that begin with one statement, on one key or on any.
type laneID struct {
	shard          int
	kind           Kind
	statement, key uint64
}

// Referee watches all of a router's clients.
type Referee struct {
	mu sync.Mutex
	cluster
	pools pools
	// lanes has those of keys and statements, for as long as they have visits or a debt.
	lanes map[laneID]*lane
	// Of the visits, stuck ones are in slow lanes.
	visits []*Visit
	stuck  int
	ticked time.Time
}

// New makes a Referee.
func New(shards int) *Referee {
	r := &Referee{pools: pools{}, lanes: map[laneID]*lane{}}
	r.grow(shards)
	return r
}

// Join counts a connection in its pool, between transactions. Many pools leave some unused until the rest are taken.
func (r *Referee) Join(now time.Time, c *Connection, id PoolID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pools.place(now, c, id)
}

// Enter begins a visit in v, which must be none, or fails with ErrKey or ErrShard.
func (r *Referee) Enter(now time.Time, v *Visit, c *Connection, request Request) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grow(request.Shard + 1)
	if c.pool == nil {
		r.pools.place(now, c, PoolID{})
	}
	p, s := c.pool, r.shards[request.Shard]
	if s.note(now, &request); now.Sub(r.ticked) >= tick {
		r.tick(now)
	}
	p.use(now, c, r.trip())
	*v = Visit{connection: c, shard: request.Shard, kind: request.Kind}
	r.findLanes(now, v, &request)
	slow := r.slow(v)
	c.note(now, &request, slow)

	refusable := !r.holds(now, s) && !request.Joins
	if refusable && slow && r.stuck >= crowd && p.overdrawn(v.shard, len(r.shards)) && p.shared(now) && p.pressed(now) {
		p.ranOut, c.refused = now, true
		return v.refuse(now)
	}
	r.admit(now, v)
	if slow {
		r.stick(v, 1)
	}
	if key := v.lanes[ofKey]; refusable && key != nil && key.visits > crowd && p.filledBy(key.visits) && now.Sub(p.varied) < memory && p.keeps(now) {
		v.Patience = crowdedPatience
	}
	return nil
}

// findLanes makes none, since the request may yet be refused.
func (r *Referee) findLanes(now time.Time, v *Visit, request *Request) {
	if v.fanOut = request.FanOut; v.fanOut {
		return
	}
	v.id, v.lanes[ofShard] = laneID{shard: v.shard, kind: v.kind, statement: request.Statement}, &r.shards[v.shard].lanes[v.kind]
	v.lanes[ofShard].forget(now)
	v.lanes[ofStatement] = r.lanes[v.id]
	if v.kind == Write && request.Key != 0 {
		v.id.key = request.Key
		v.lanes[ofKey] = r.lanes[v.id]
	}
}

// slow goes by the shard's other requests for a part of a fan-out, whose own wait may be for another shard.
func (r *Referee) slow(v *Visit) bool {
	if v.fanOut {
		return r.shards[v.shard].stuck[v.kind] > 0
	}
	return slices.ContainsFunc(v.lanes[:], func(l *lane) bool { return l != nil && l.slow() })
}

func (r *Referee) admit(now time.Time, v *Visit) {
	v.referee, v.index, r.visits = r, len(r.visits), append(r.visits, v)
	v.connection.count(now, 1)
	v.widest = ofShard
	for width, id := range v.passingLanes {
		if v.lanes[width] == nil {
			v.lanes[width] = new(lane)
			r.lanes[id] = v.lanes[width]
		}
		if v.lanes[width].visits++; v.lanes[width].visits > 1 {
			v.widest = min(v.widest, width)
		}
	}
}

// tick judges the visits that have not ended.
func (r *Referee) tick(now time.Time) {
	last := r.ticked
	r.ticked = now
	r.survey(now)
	for id, l := range r.lanes {
		l.forget(now)
		r.dropIfClear(id, l)
	}
	for _, v := range r.visits {
		if wait, allowance := v.waiting(now), r.allowance(now, v); allowance > 0 && wait > allowance {
			v.late(now, wait, allowance)
			v.connection.pool.noteLate(now, last)
			// A stall that stops the whole pool is over before anything could be refused.
			if now.Sub(v.connection.pool.served) < 2*tick {
				v.stand(now, wait)
			}
		}
		if !v.stuck && r.slow(v) {
			r.stick(v, 1)
		}
	}
}

func (r *Referee) dropIfClear(id laneID, l *lane) {
	if l.visits == 0 && l.debt == 0 {
		delete(r.lanes, id)
	}
}

// allowance is zero if a visit's wait says nothing of its lanes.
func (r *Referee) allowance(now time.Time, v *Visit) time.Duration {
	s := r.shards[v.shard]
	if v.fanOut || r.holds(now, s) {
		return 0
	}
	return v.allowance(r.usual(s, v.kind))
}

// stick counts a visit as stuck, or takes it off.
func (r *Referee) stick(v *Visit, n int) {
	v.stuck = n > 0
	r.stuck += n
	v.connection.pool.stick(v.shard, n)
	if !v.fanOut {
		r.shards[v.shard].stuck[v.kind] += n
	}
}

// Leave ends a visit, and may be repeated.
func (v *Visit) Leave(now time.Time) {
	r, c := v.referee, v.connection
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if v.waited > 0 {
		r.judge(now, v)
	}
	for width, id := range v.passingLanes {
		v.lanes[width].visits--
		r.dropIfClear(id, v.lanes[width])
	}
	if v.stuck {
		r.stick(v, -1)
	}
	last := len(r.visits) - 1
	r.visits[last].index = v.index
	r.visits[v.index], r.visits[last], r.visits = r.visits[last], nil, r.visits[:last]
	c.refused = v.Overloaded
	c.count(now, -1)
	*v = Visit{}
}

// judge takes the whole wait of a visit. A quick refusal by the shard is no sign of health.
func (r *Referee) judge(now time.Time, v *Visit) {
	if !v.fanOut && v.widest > ofKey && !v.Overloaded {
		r.shards[v.shard].paces[v.kind].observe(now, v.waited, r.medians[v.kind])
	}
	switch allowance := r.allowance(now, v); {
	case allowance == 0:
	case v.waited > allowance:
		v.late(now, v.waited, allowance)
	case !v.Overloaded:
		v.prompt(allowance)
		v.connection.pool.served = now
	}
}

// Close forgets a connection, whose visits must have ended.
func (r *Referee) Close(now time.Time, c *Connection) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pools.close(now, c)
}
