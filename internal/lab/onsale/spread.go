package onsale

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/onsale/peers"
)

const (
	// maxMachines leaves each two of every event's seats.
	maxMachines = seatsPerEvent / 2
	// startDelay gives every machine time to learn when the sale starts.
	startDelay = 500 * time.Millisecond
)

// Spread makes a sale one part of a larger one. Every machine gives the same Config, whose rate
// or clients they share, but may have URLs of its own.
type Spread struct {
	// Machines has the host:port at which each serves its history to the others.
	Machines []string
	// Self is this machine's place in that list.
	Self int
	// Stream, if set, checks this machine's share of zoneproof's change streams.
	Stream Stream
	// Watch names machines whose load the report records, each by the host:port of some process's metrics.
	Watch []string
}

// Stream is an audit of some shards' change streams.
type Stream interface {
	// Follow starts it, and returns once it holds the events as they were set up.
	Follow(ctx context.Context, sale Sale, mine func(shard int) bool) error
	// Changes counts the changes that it has consumed since.
	Changes() int
	// Check returns nil once the events of its shards have these digests, which are by rank.
	Check(ctx context.Context, digests []Digest, shards []int) error
}

// part is one machine's part in a sale.
type part struct {
	*seller
	Spread
	group *peers.Group
}

// record is what a machine tells the others when its last request has ended.
type record struct {
	Machine  int
	Watched  []Watched
	Duration time.Duration
	Requests int64
	Outages  []Outage
	Clock    peers.Clock
	Changes  int
}

// RunSpread is Run on one of several machines. Each returns the report of the whole sale.
func RunSpread(ctx context.Context, cfg Config, spread Spread) (*Report, error) {
	cfg = cfg.withDefaults()
	if err := errors.Join(cfg.Validate(), spread.validate(cfg)); err != nil {
		return nil, err
	}
	s, err := open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	s.share = share{index: spread.Self, of: len(spread.Machines)}
	if s.spool, err = newSpool(cfg.Events); err != nil {
		return nil, err
	}
	defer func() { _ = s.spool.file.Close() }()
	p := &part{seller: s, Spread: spread}
	if p.group, err = peers.Join(ctx, spread.Machines, spread.Self, cfg.RecoveryWait); err != nil {
		return nil, err
	}
	defer p.group.Close()
	if !s.sale.Zoneproof {
		p.Stream = nil
	}
	if err := p.setUp(ctx); err != nil {
		return nil, fmt.Errorf("set up the sale: %w", err)
	}
	records, err := p.sellTogether(ctx)
	if err != nil {
		return nil, err
	}
	return p.judge(ctx, records)
}

func (s Spread) validate(cfg Config) error {
	switch count := len(s.Machines); {
	case count > maxMachines:
		return fmt.Errorf("a sale can have %d load machines at most", maxMachines)
	case s.Self < 0 || s.Self >= count:
		return fmt.Errorf("this machine must be one of the %d listed, counting from 0", count)
	case max(cfg.Rate, cfg.Clients) < count:
		return errors.New("the rate or the clients are shared by the load machines: give at least one for each")
	case cfg.History != nil:
		return errors.New("a sale on several machines keeps no history file: leave it out")
	}
	return nil
}

// setUp has the first machine name the events and create the tables, and all stock them.
func (p *part) setUp(ctx context.Context) error {
	if p.Self == 0 {
		if err := p.persist(ctx, 1, p.createTables); err != nil {
			return err
		}
	}
	if err := p.agree(ctx); err != nil {
		return err
	}
	shards := make([]int, p.share.part(len(p.events)))
	err := p.persist(ctx, len(shards), func(c *conn, i int) error {
		rank := p.share.nth(i)
		err := p.createEvent(c, rank)
		shards[i] = p.events[rank].shard
		return err
	})
	if err != nil {
		return err
	}
	all, err := peers.Gather(ctx, p.group, "shards", shards)
	if err != nil {
		return err
	}
	for rank := range p.events {
		p.events[rank].shard = all[rank%len(all)][rank/len(all)]
	}
	if p.Stream == nil {
		return nil
	}
	return p.Stream.Follow(ctx, p.sale, func(shard int) bool { return shard%p.share.of == p.Self })
}

// agree refuses machines that were given different sales.
func (p *part) agree(ctx context.Context) error {
	type plan struct {
		Terms        string
		HottestEvent int64
	}
	terms := fmt.Sprintf("%s %s sale of %d events with %d headliners, rate %d, %d clients, for %s, ramp %s, seed %d, ordinary %t, furnished %t, lookups %g, stream %t, on %s, watching %s",
		p.cfg.Workload, p.cfg.Style, p.cfg.Events, p.cfg.Headliners, p.cfg.Rate, p.cfg.Clients, p.cfg.Duration, p.cfg.Ramp,
		p.cfg.Seed, p.cfg.Ordinary, p.cfg.Furnished, p.cfg.Lookups, p.Stream != nil, p.Machines, p.Watch)
	plans, err := peers.Gather(ctx, p.group, "plan", plan{terms, p.sale.HottestEvent})
	if err != nil {
		return err
	}
	for machine, other := range plans {
		if other.Terms != terms {
			p.group.Leave(ctx, "plan")
			return fmt.Errorf("give every load machine the same flags: this one has a %s, but machine %d a %s", terms, machine, other.Terms)
		}
	}
	p.nameEvents(plans[0].HottestEvent)
	return nil
}

// sellTogether runs this machine's arrivals, and waits for the others to end theirs.
func (p *part) sellTogether(ctx context.Context) ([]record, error) {
	p.connect(ctx)
	mine, err := p.sellInStep(ctx)
	p.client.close()
	if err != nil {
		return nil, err
	}
	p.group.Serve("bundles/{index}", func(w http.ResponseWriter, r *http.Request) error {
		index, err := strconv.Atoi(r.PathValue("index"))
		if err != nil || index < 0 || index >= len(p.spool.bundles) {
			return errors.New("no such bundle")
		}
		return p.spool.send(w, index)
	})
	return peers.Gather(ctx, p.group, "sold", mine)
}

func (p *part) sellInStep(ctx context.Context) (mine record, err error) {
	start, err := p.agreeOnStart(ctx)
	if err != nil {
		return mine, err
	}
	stopClock := p.group.WatchClock(ctx, start)
	chans.Sleep(ctx, time.Until(start))
	stopWatch := p.watch(ctx)
	history := p.sell(ctx, start)
	mine = record{Machine: p.Self, Watched: stopWatch(), Duration: history.Sale.Duration, Requests: p.logged.Load(), Outages: history.Outages}
	if p.Stream != nil {
		mine.Changes = p.Stream.Changes()
	}
	mine.Clock, err = stopClock()
	return mine, errors.Join(err, p.spool.flush())
}

// agreeOnStart only lines up the machines' curves. No check depends on how well.
func (p *part) agreeOnStart(ctx context.Context) (time.Time, error) {
	if _, err := peers.Gather(ctx, p.group, "connected", true); err != nil {
		return time.Time{}, err
	}
	if p.cfg.Prepared != nil {
		p.cfg.Prepared()
	}
	start := time.Now().Add(startDelay)
	p.group.ServeClock(start)
	if _, err := peers.Gather(ctx, p.group, "starting", true); err != nil || p.Self == 0 {
		return start, err
	}
	probe, err := p.group.Probe(ctx, start)
	return start.Add((probe.Sent+probe.Received)/2 - probe.Reading), err
}

// share is one machine's share of what is dealt out in turn.
type share struct{ index, of int }

var alone = share{index: 0, of: 1}

// part is how many it gets of total.
func (s share) part(total int) int { return (total + s.of - 1 - s.index) / s.of }

// nth is the place among all of its own nth.
func (s share) nth(n int) int { return n*s.of + s.index }
