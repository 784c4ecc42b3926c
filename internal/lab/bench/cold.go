package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"zoneproof/internal/host"
	"zoneproof/internal/terse"
)

// "cold" is a shard that is larger than its memory. Both sides serve its old orders, and zoneproof then looks after it.

const (
	defaultColdMB = 3000
	// coldParts is how many times its memory a seat's data is.
	coldParts = 4
	// coldRate is the requests a second of the steady load, without --rate.
	coldRate = 600
	// leastColdMemory leaves room for the processes of a seat.
	leastColdMemory = 768 << 20
	// coldLogBytes keeps the change logs from holding the whole load again.
	coldLogBytes = 64 << 20
	// These bound the WAL on the disk, of which each side has three copies.
	coldKeptWAL, coldPeerWAL = "128MB", "2GB"
)

var (
	coldCapacity = &row{name: "cold shard, requests/s", target: target{atLeast, 1, true}}
	coldCPU      = &row{name: "  µs each"}
	coldWAL      = &row{name: "  WAL for a write, kB", target: target{atMost, 8, false}}
	coldReplica  = &row{name: "  a replica's node, % of a core", target: target{atMost, 10, false}}
)

func (c Config) coldMB() int { return cmp.Or(c.BallastMB, defaultColdMB) }

// coldMemory is a seat's, in bytes.
func (c Config) coldMemory() int64 { return max(int64(c.coldMB())<<20/coldParts, leastColdMemory) }

// coldSettings are those that a host gives a seat with that memory. The peer, which never fails over, has rarer checkpoints.
func (t *trial) coldSettings() map[string]string {
	settings := map[string]string{}
	for _, setting := range host.SeatSettings(t.coldMemory(), math.MaxInt64) {
		name, value, _ := strings.Cut(setting, "=")
		settings[name] = value
	}
	if settings["wal_keep_size"] = coldKeptWAL; t.side == Peer {
		settings["max_wal_size"] = coldPeerWAL
	}
	return settings
}

// coldShard is that experiment at work.
type coldShard struct {
	*trial
	orders oldOrders
	memory *memoryLimits
}

func (t *trial) cold(ctx context.Context) (err error) {
	if t.Shards != 0 {
		return errors.New("it fills one shard, and splits that into a second: leave out --shards")
	}
	c := coldShard{trial: t}
	if c.memory, err = newMemoryLimits(t.coldMemory()); err != nil {
		t.say("memory is NOT limited, but for PostgreSQL's buffers: %v", err)
	}
	t.afterClose = c.memory.remove
	steps := []func(context.Context) error{c.confine, c.stock, c.saturate, c.serveSteadily}
	if t.side == Ours {
		steps = append(steps, c.failOver, c.loseZone, c.refill, c.split, c.backUp)
	}
	if err := inTurn(ctx, steps...); err != nil {
		return err
	}
	return errors.Join(c.memory.requireNoKills(), t.till.check(ctx, t.system.sale(0).URLs[0]))
}

func inTurn(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// confine puts each seat's processes under its limit, and on the servers' cores.
func (c *coldShard) confine(ctx context.Context) error {
	var seats [][]server
	if stocks, isPeer := c.system.(*peer); isPeer {
		for _, s := range stocks.shards[0] {
			seats = append(seats, []server{s.programs[0].server})
		}
	} else {
		shard, err := c.ours.Shard(ctx, 0)
		if err != nil {
			return err
		}
		for _, node := range shard {
			seats = append(seats, []server{{pid: node.PID}})
		}
	}
	for seat, servers := range seats {
		if err := c.memory.confine(seat, func() []int { return pidsOf(descend(servers)) }); err != nil {
			return err
		}
	}
	return c.pin(ctx)
}

func (c *coldShard) stock(ctx context.Context) error {
	began := time.Now()
	if err := c.orders.stock(ctx, c.system.sale(0).URLs[0], c.coldMB()*buyersPerMB, c.side == Ours); err != nil {
		return err
	}
	c.say("%d orders in about %d MB, with %d MB of memory for each seat, loaded in %.0f s", c.orders.count(), c.coldMB(), c.coldMemory()>>20, time.Since(began).Seconds())
	if c.side == Peer {
		return nil
	}
	return c.awaitScrubbed(ctx)
}

// served is a span of the old orders' traffic.
type served struct {
	measurement
	waits waits
	// writes and wal are also of the warming up.
	writes, wal int64
}

// serve makes so many requests a second, or else as many as are served.
func (c *coldShard) serve(ctx context.Context, urls []string, rate int, meanwhile func(context.Context) error) (s served, _ error) {
	a, err := c.newApplication(ctx, urls, manyClients)
	if err != nil {
		return s, err
	}
	defer a.close()
	if s.wal, err = c.walPosition(ctx, a); err != nil {
		return s, err
	}
	s.writes = c.till.sold.Load()
	d, from := &demand{choose: c.orders.choose}, a.now()+warmUp
	if rate > 0 {
		a.offer(ctx, d, float64(rate), a.now(), from+c.Duration)
	} else {
		a.loop(ctx, d, manyClients, from+c.Duration)
	}
	disturbed := make(chan error, 1)
	go func() { disturbed <- cmp.Or(sleep(ctx, warmUp), meanwhile(ctx)) }()
	err = errors.Join(c.span(ctx, &s.measurement, c.Duration), <-disturbed)
	a.requests.Wait()
	end, unread := c.walPosition(ctx, a)
	s.writes, s.wal, s.waits = c.till.sold.Load()-s.writes, end-s.wal, a.waits(d, from, from+c.Duration)
	if s.served = int(d.rate(from, from+c.Duration) * c.Duration.Seconds()); s.served == 0 {
		err = cmp.Or(err, errNoneServed)
	}
	return s, errors.Join(err, unread)
}

func undisturbed(context.Context) error { return nil }

func (c *coldShard) walPosition(ctx context.Context, a *application) (position int64, _ error) {
	from := terse.Choose(c.side == Ours, "FROM zoneproof.shards() shard WHERE shard = 0", "")
	err := a.pool.QueryRow(ctx, "SELECT (pg_current_wal_lsn() - '0/0')::bigint "+from).Scan(&position)
	return position, err
}

func (s *served) walForAWrite() float64 { return ratio(float64(s.wal)/1e3, float64(s.writes)) }

func (c *coldShard) saturate(ctx context.Context) error {
	s, err := c.serve(ctx, c.system.sale(0).URLs, 0, undisturbed)
	if err != nil {
		return err
	}
	c.report(fmt.Sprintf("%d clients, %.1f kB of WAL for a write", manyClients, s.walForAWrite()), &s.measurement)
	c.note(coldCapacity, s.rate())
	c.note(coldCPU, s.cpu())
	c.note(coldWAL, s.walForAWrite())
	return nil
}

func (c *coldShard) serveSteadily(ctx context.Context) error {
	const replicas = 2
	s, err := c.serve(ctx, c.system.sale(0).URLs, cmp.Or(c.Rate, coldRate), undisturbed)
	if err != nil {
		return err
	}
	c.report(fmt.Sprintf("steadily, %s, %.1f kB of WAL for a write", s.waits, s.walForAWrite()), &s.measurement)
	c.note(&row{name: "  p99 at a steady rate, ms"}, s.waits.percentile(99))
	if c.side == Ours {
		c.note(coldReplica, 100*s.used(replicaNode).Seconds()/replicas/s.span().Seconds())
	}
	return nil
}
