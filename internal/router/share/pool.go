package share

import (
	"math"
	"net/netip"
	"time"
)

const (
	// No pool closes a connection this soon as a rule.
	youth = 10 * time.Second
	// A pool has run out when at most one connection in empty has been spare for emptyTime, and it has opened no more.
	empty, emptyTime = 32, 100 * time.Millisecond
	// Refusals then keep one in margin spare, unless slow lanes hold no more than one in matters.
	margin, matters = 16, 8
	// Slow shards are few up to that number, or one in fewShare.
	few, fewShare = 2, 10
)

// PoolID is what the connections of one pool have in common, as far as a router can see.
type PoolID struct {
	Host              netip.Addr
	Role, Application string
	Replicas          bool
}

// pool is the part of an application's that is connected to this router.
type pool struct {
	id PoolID
	// Of its connections, busy ones are in a transaction.
	size, busy int
	// stuck counts its visits in slow lanes, and stuckOn those of each shard that has any.
	stuck   int
	stuckOn map[int]int
	// used counts the connections that have been busy since a spell began. Spare ones were not in all of the last.
	used, spare int
	spell       time.Time
	// roomy is when it last had more than a few spare, or grew. It ranOut once that was emptyTime ago.
	roomy, ranOut time.Time
	// When a connection last went from one key to another, and between a slow lane and a quick one.
	varied, mixed time.Time
	// served is when a visit last ended in good time.
	served time.Time
	// It has had a late visit at so many ticks in a row, up to the one at late. That had lasted for standing when it suffered.
	lateTicks      int
	late, suffered time.Time
	// churn counts the connections that closed in their youth, as of churned. It fades over that time.
	churn   float64
	churned time.Time
}

// Connection is one client's. The zero value is ready.
type Connection struct {
	pool   *pool
	visits int
	// since is when it joined the pool, and left when it was last busy.
	since, left time.Time
	// Some pools close a connection after any error, so one that may have been refused shows no churn.
	refused bool
	// These describe its last request.
	shard   int
	key     uint64
	wasSlow bool
}

func (p *pool) churnAt(now time.Time) float64 {
	return p.churn * math.Exp(-now.Sub(p.churned).Seconds()/youth.Seconds())
}

// keeps reports whether the connections are kept for reuse, as a real pool's are.
func (p *pool) keeps(now time.Time) bool { return 2*p.churnAt(now) < float64(p.size) }

// use counts a connection that has a request, even one that is refused. Between two transactions a connection looks idle, though
// its answer or the next BEGIN may be on the way. So it is spare only after a whole spell, which is about as long as such a trip.
func (p *pool) use(now time.Time, c *Connection, spell time.Duration) {
	if now.Sub(p.spell) > spell {
		p.spare, p.used, p.spell = p.size-p.used, p.busy, now
	}
	if c.visits == 0 && c.left.Before(p.spell) {
		p.used++
	}
	c.left = now
	if empty*p.free() > p.size {
		p.roomy = now
	} else if now.Sub(p.roomy) > emptyTime {
		p.ranOut = now
	}
}

func (p *pool) free() int { return max(min(p.spare, p.size-p.busy-1), 0) }

// pressed reports whether slow lanes keep others waiting for the pool. If they hold less than half, it must have been seen to run
// out, since it may be larger than it looks. From then on a margin is kept spare, for as long as that takes refusals.
func (p *pool) pressed(now time.Time) bool {
	if now.Sub(p.suffered) >= memory { // it was other pools that made the lanes slow
		return false
	}
	return p.filledBy(p.stuck) || now.Sub(p.ranOut) < memory && margin*p.free() <= p.size && matters*p.stuck > p.size
}

// filledBy reports whether some connections are half of the pool, and two thirds of what nothing else wants.
func (p *pool) filledBy(connections int) bool {
	return 2*connections >= p.size && connections > 2*(p.size-p.busy-1)
}

// overdrawn reports whether a shard's slow lanes have more than they may keep of a full pool. That is twice an equal
// share among all shards, or an equal share of one half among the slow ones, whichever is less. If many are slow,
// refusing them all would free little and cost much, so each may keep a crowd.
func (p *pool) overdrawn(shard, shards int) bool {
	held, slow := p.stuckOn[shard], len(p.stuckOn)
	return held*max(shards, 4*slow) >= 2*p.size && (held >= crowd || slow <= max(shards/fewShare, few))
}

// shared reports whether a connection that is given back could serve somebody else.
func (p *pool) shared(now time.Time) bool {
	return now.Sub(p.mixed) < memory && p.keeps(now)
}

// noteLate takes a visit that is late at a tick, and when the last tick was.
func (p *pool) noteLate(now, last time.Time) {
	if p.late.Equal(now) {
		return
	}
	if !p.late.Equal(last) {
		p.lateTicks = 0
	}
	if p.late, p.lateTicks = now, p.lateTicks+1; p.lateTicks >= int(standing/tick) {
		p.suffered = now
	}
}

func (p *pool) stick(shard, n int) {
	p.stuck += n
	if p.stuckOn[shard] += n; p.stuckOn[shard] == 0 {
		delete(p.stuckOn, shard)
	}
}

// note looks for signs that a connection's pool has several uses. One that keeps to a shard which turns slow shows none.
func (c *Connection) note(now time.Time, request *Request, slow bool) {
	if request.FanOut {
		return
	}
	if c.shard >= 0 && (request.Shard != c.shard || request.Key != c.key) {
		c.pool.varied = now
		if c.wasSlow != slow && (c.wasSlow || request.Shard != c.shard) {
			c.pool.mixed = now
		}
	}
	c.shard, c.key, c.wasSlow = request.Shard, request.Key, slow
}

// count adds a visit, or takes it off.
func (c *Connection) count(now time.Time, n int) {
	c.pool.busy += min(c.visits+n, 1) - min(c.visits, 1)
	c.visits, c.left = c.visits+n, now
}

type pools map[PoolID]*pool

func (all pools) place(now time.Time, c *Connection, id PoolID) {
	if c.pool != nil && (c.pool.id == id || c.visits > 0) {
		return
	}
	all.remove(c)
	p := all[id]
	if p == nil {
		p = &pool{id: id, stuckOn: map[int]int{}}
		all[id] = p
	}
	p.size, p.roomy = p.size+1, now
	*c = Connection{pool: p, shard: -1, since: now}
}

func (all pools) close(now time.Time, c *Connection) {
	if p := c.pool; p != nil && !c.refused && !c.left.IsZero() && now.Sub(c.since) < youth {
		p.churn, p.churned = p.churnAt(now)+1, now
	}
	all.remove(c)
}

func (all pools) remove(c *Connection) {
	if c.pool == nil {
		return
	}
	if c.pool.size--; c.pool.size == 0 {
		delete(all, c.pool.id)
	}
}
