package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/lab/dev"
)

// These experiments overload one part of a cluster, and watch the rest.

const (
	sharedPool = 64
	// othersRate is what the rest of the application asks for meanwhile.
	othersRate = 200
)

var (
	othersInTime   = &row{name: "beside a hot row, % in 250 ms", target: target{atLeast, 99, false}}
	hotRowShare    = &row{name: "  the row, % of its best", target: target{atLeast, 90, false}}
	besideSlow     = &row{name: "p99 beside a slow shard, ×healthy", target: target{atMost, 2, false}}
	slowShardShare = &row{name: "  that shard, % of its best"}
	transfersBack  = &row{name: "transfers at full rate after, s", target: target{atMost, 5, false}, worst: true}
	overloadShare  = &row{name: "twice the capacity, % served", target: target{atLeast, 90, false}}
	overloadBack   = &row{name: "  healthy again after, s", target: target{atMost, 2, false}, worst: true}
)

// withApplication is an experiment with one pool on the small table, which is checked afterwards.
func withApplication(size int, run func(t *trial, ctx context.Context, a *application, keys [][]int) error) func(*trial, context.Context) error {
	return func(t *trial, ctx context.Context) error {
		if t.shards < 2 {
			return errors.New("it needs at least two --shards")
		}
		if err := t.stockItems(ctx, smallKeys, smallRows); err != nil {
			return err
		}
		keys, err := t.keysByShard(ctx)
		if err != nil {
			return err
		}
		a, err := t.newApplication(ctx, t.ours.urls, size)
		if err != nil {
			return err
		}
		err = run(t, ctx, a, keys)
		a.close()
		return errors.Join(err, t.till.check(ctx, t.ours.urls[0]))
	}
}

// beside offers some load on top of the others', and describes them before and during that.
func (t *trial) beside(ctx context.Context, a *application, others, load *demand, rate float64) (healthy, during waits, served float64) {
	start := a.now()
	from, until := start+warmUp+t.Duration/2, start+warmUp+t.Duration/2+2*t.Duration
	a.offer(ctx, others, othersRate, start, until)
	a.offer(ctx, load, rate, from, until)
	a.requests.Wait()
	healthy, during, served = a.waits(others, start+warmUp, from), a.waits(others, from, until), load.rate(from, until)
	t.say("%.0f a second offered, %.0f served: %s", rate, served, a.waits(load, from, until))
	t.say("the others before: %s", healthy)
	t.say("the others meanwhile: %s; p99 after the first second %.1f ms", during, a.waits(others, from+time.Second, until).percentile(99))
	return healthy, during, served
}

// hotKey offers one row twice what it can sell.
func (t *trial) hotKey(ctx context.Context, a *application, keys [][]int) error {
	hot := func() try { return interactive(statement{sellSQL, item{keys[0][0], 1}}) }
	best := max(a.saturate(ctx, hot, 6, t.Duration/2), a.saturate(ctx, hot, sharedPool, t.Duration/2))
	_, others, served := t.beside(ctx, a, &demand{choose: checkouts(slices.Concat(keys...)[1:])}, &demand{choose: hot}, 2*best)
	t.note(othersInTime, others.percentWithin(250*time.Millisecond))
	t.note(hotRowShare, 100*ratio(served, best))
	return nil
}

// slowShard gives shard 0 a core of its own, and offers it twice what that can do.
func (t *trial) slowShard(ctx context.Context, a *application, keys [][]int) error {
	if err := t.setApart(ctx, 0); err != nil {
		return err
	}
	costly := lone(costlySellSQL, keys[0])
	best := a.saturate(ctx, costly, sharedPool/2, t.Duration/2)
	healthy, during, served := t.beside(ctx, a, &demand{choose: checkouts(slices.Concat(keys[1:]...))}, &demand{choose: costly}, 2*best)
	t.note(besideSlow, ratio(during.percentile(99), healthy.percentile(99)))
	t.note(slowShardShare, 100*ratio(served, best))
	return nil
}

// setApart pins a shard to the first of the servers' cores, and all else to the others. A primary by itself would hand over the lead.
func (t *trial) setApart(ctx context.Context, shard int) error {
	if t.Cores < 2 {
		return errors.New("it needs at least two --cores")
	}
	var own unix.CPUSet
	for core := 0; own.Count() == 0; core++ {
		if t.cores.servers.IsSet(core) {
			own.Set(core)
		}
	}
	rest := t.cores.servers
	for i := range rest {
		rest[i] &^= own[i]
	}
	status, err := t.ours.Status(ctx)
	if err != nil {
		return err
	}
	var seats []server
	for _, p := range status.Processes {
		if p.Seat != nil && p.Shard == shard {
			seats = append(seats, server{pid: p.PID})
		}
	}
	return errors.Join(t.pinTo(ctx, &rest), pin(&own, func() ([]int, error) { return pidsOf(descend(seats)), nil }))
}

// transfers slows two zones' links for a while, under transactions that each write two shards.
func (t *trial) transfers(ctx context.Context, a *application, keys [][]int) error {
	const rate, delay, slowFor = 200, 150 * time.Millisecond, 4 * time.Second
	d := &demand{choose: func() try {
		first := pick(2) - 1
		return interactive(statement{sellSQL, anyItem(keys[first])}, statement{sellSQL, anyItem(keys[1-first])})
	}}
	a.tries, a.patience = 3, 15*time.Second
	struck := a.now() + warmUp
	healed := struck + slowFor
	until := healed + 3*t.Duration
	a.offer(ctx, d, rate, a.now(), until)
	err := sleep(ctx, warmUp)
	zones := []string{"zone:a", "zone:b"}
	_, slowed := t.ours.Apply(ctx, dev.Request{Action: dev.Slow, Targets: zones, Delay: delay})
	err = errors.Join(err, slowed, sleep(ctx, slowFor))
	_, undone := t.ours.apply(ctx, dev.Heal, zones...)
	a.requests.Wait()
	t.say("%s; served each second from the fault: %s", a.waits(d, struck, until), d.timeline(struck, until))
	t.note(transfersBack, (d.lastLate(healed, until, 250*time.Millisecond) - healed).Seconds())
	return errors.Join(err, undone)
}

// overload offers the whole cluster twice its capacity, and then 60%. No database could drain
// the backlog of an application that never gives up, so this one waits a second for its pool.
func (t *trial) overload(ctx context.Context, a *application, keys [][]int) error {
	all := slices.Concat(keys...)
	buy, browse := checkouts(all), lone(readSQL, all)
	d := &demand{choose: func() try {
		if pick(3) == 1 {
			return buy()
		}
		return browse()
	}}
	capacity := max(a.saturate(ctx, d.choose, guessClients, t.Duration/2), a.saturate(ctx, d.choose, saturatingClients, t.Duration/2))
	a.patience = time.Second
	from := a.now()
	eased := from + 6*t.Duration
	until := eased + max(t.Duration, 2*settling)
	a.offer(ctx, d, 2*capacity, from, eased)
	a.offer(ctx, d, usualLoad*capacity, eased, until)
	a.requests.Wait()
	t.say("capacity %.0f; %s; served each second: %s", capacity, a.waits(d, from, eased), d.timeline(from, until))
	t.note(overloadShare, 100*ratio(d.rate(from, eased), capacity))
	t.note(overloadBack, (d.lastLate(eased, until, 250*time.Millisecond) - eased).Seconds())
	return nil
}

// lastLate is when the last request of a span was due that took longer than limit, or was given up.
func (d *demand) lastLate(from, until, limit time.Duration) time.Duration {
	last := from
	for _, o := range d.outcomes {
		if o.due < until && (!o.served || o.ended-o.due > limit) {
			last = max(last, o.due)
		}
	}
	return last
}

func (d *demand) timeline(from, until time.Duration) string {
	var rates []float64
	for at := from; at+time.Second <= until; at += time.Second {
		rates = append(rates, d.rate(at, at+time.Second))
	}
	return fmt.Sprintf("%.0f", rates)
}
