package serve

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/cache"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	// A node has a cache while cacheDemand reads in each cacheRound share a group or hit. Fewer would not repay following the WAL.
	cacheDemand = 100
	// An entry lasts one or two rounds.
	cacheRound = 2 * time.Second
	settlePoll = 50 * time.Millisecond
	// A schema that keeps changing is read for at most one part in cacheRest of the time.
	cacheRest = 20

	// A serializable read leaves locks on what it has read, so it must run.
	snapshotSQL = `SELECT zoneproof.own_pg_current_snapshot()::pg_catalog.text
		WHERE pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.<>) 'serializable'`
)

// cachedReads keeps a cache for as long as the node has a crowd of quick reads (rule 34).
type cachedReads struct {
	current atomic.Pointer[dutyCache]
	demand  atomic.Int64
	wanted  chan struct{}
	hits    atomic.Uint64
}

// dutyCache is a cache with the end of the right that it belongs to.
type dutyCache struct {
	*cache.Cache
	ends <-chan struct{}
}

// CachedReads counts those that were answered without PostgreSQL.
func (s *Server) CachedReads() uint64 { return s.groups.cached.hits.Load() }

func (c *cachedReads) count(reads int) {
	if total := c.demand.Add(int64(reads)); total >= cacheDemand && total-int64(reads) < cacheDemand {
		chans.Signal(c.wanted)
	}
}

func (c *cachedReads) run(ctx context.Context, s *Server) {
	for since := time.Now(); chans.Await(ctx, c.wanted); since = time.Now() {
		now, _ := s.config.Seat.Current()
		if c.demand.Swap(0) < cacheDemand || time.Since(since) > cacheRound || now.Log == nil || endOf(now) == nil {
			continue
		}
		loading, err := c.keep(ctx, s.own, now)
		if err != nil {
			s.config.Log.Debug("cannot cache reads", "err", err)
		}
		chans.Sleep(ctx, max(cacheRest*loading, settlePoll))
	}
}

// keep has a cache until its right ends, the schema changes or the crowd goes.
func (c *cachedReads) keep(ctx context.Context, own *ownPool, d *duty.Duty) (loading time.Duration, _ error) {
	kept, after, stop := cache.Follow(d.Log, d.Primary != nil)
	defer stop()
	wait := func(pause time.Duration) bool {
		chans.SleepUnless(ctx, pause, endOf(d))
		return ctx.Err() == nil && !chans.Closed(endOf(d)) && !kept.Lost()
	}
	if d.Replica != nil && d.Replica.Await(ctx, after) != nil {
		return 0, duty.ErrEnded
	}
	settled, err := withOwn(own, d, func(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
		defer func(began time.Time) { loading = time.Since(began) }(time.Now())
		return d.Replica != nil, kept.Load(ctx, conn)
	})
	for pause := settlePoll; err == nil && !settled && wait(pause); pause = min(2*pause, cacheRound) {
		settled, err = withOwn(own, d, kept.Settled)
	}
	if err != nil || !settled {
		return loading, err
	}
	c.current.Store(&dutyCache{kept, endOf(d)})
	defer c.current.Store(nil)
	for wait(cacheRound) && c.demand.Swap(0) >= cacheDemand {
		kept.Age()
		loading = max(loading-cacheRound/cacheRest, 0)
	}
	return loading, nil
}

// answer takes a read that could join a group, if the cache has its answer. It never blocks.
func (c *cachedReads) answer(m *member) bool {
	kept, s := c.current.Load(), m.server
	if kept == nil {
		return false
	}
	entry, wanted := kept.Get(m.request)
	m.wanted = entry != nil || wanted && s.judges.isTimeless(m.request)
	if entry == nil {
		return false
	}
	now, _ := s.config.Seat.Current()
	serves := now.Replica != nil && m.onReplica() && m.open.After <= now.Replica.Replayed()
	leads := now.Primary != nil && m.open.Epoch == now.Primary.Epoch() && now.Status.Admitting && !s.door.Held()
	if endOf(now) != kept.ends || !serves && !leads || m.request.Catalog != s.version.Load() || !s.orders.MayRunAtOnce(m.request) {
		return false
	}
	m.duty = now
	m.noteFreshness()
	p, read := m.parcel(entry.Data, wire.Done), *m
	p.Sharable, p.Standing = serves, m.replicaStanding(m.request)
	p.confirm = func(upTo wal.LSN, err error) bool {
		if err != nil || !entry.Stands(upTo) {
			if !s.groups.queue(read) {
				go read.run(read.request)
			}
			return false
		}
		c.hits.Add(1)
		c.count(1)
		read.peer.forget(read.stream)
		return true
	}
	m.settling.spare(m.stream, p, &m.request.Footprint)
	m.release(p)
	return true
}

// fill comes before a group's pipeline is sent. It returns nil if no answer is wanted.
func (c *cachedReads) fill(j *job, members []member) *cache.Filling {
	if len(members) > 1 {
		c.count(len(members))
	}
	kept := c.current.Load()
	if kept == nil || !j.ok() || kept.ends != endOf(j.duty) || !slices.ContainsFunc(members, func(m member) bool { return m.wanted }) {
		return nil
	}
	var replayed wal.LSN
	if j.onReplica() {
		replayed = j.duty.Replica.Replayed()
	}
	return kept.Fill(replayed)
}

func (j *job) takesSnapshot() bool { return j.filling != nil && !j.onReplica() }

// queueSnapshot comes before the reads of a group.
func (j queuing) queueSnapshot() {
	if j.takesSnapshot() {
		j.queueOwn(readPart, "", schema.Call{SQL: snapshotSQL})
	}
}
