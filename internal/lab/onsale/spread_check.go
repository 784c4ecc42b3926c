package onsale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/onsale/peers"
)

// WrongStream is the rule that a sale breaks if its change stream fails the audit.
const WrongStream Rule = "wrong change stream"

// judge checks this machine's share of the events, with every machine's requests for them, and
// then of the change streams. It joins what all have found.
func (p *part) judge(ctx context.Context, records []record) (*Report, error) {
	mine, err := p.checkBundles(ctx, records)
	if err != nil {
		return nil, err
	}
	tallies, err := peers.Gather(ctx, p.group, "checked", mine)
	if err != nil {
		return nil, err
	}
	whole := newTally(len(p.events))
	for _, t := range tallies {
		whole.merge(t)
	}
	shards := make([]int, len(p.events))
	for rank := range shards {
		shards[rank] = p.events[rank].shard
	}
	const lastRound = "streamed"
	streams, err := peers.Gather(ctx, p.group, lastRound, p.checkStream(ctx, whole.Digests, shards))
	if err != nil {
		return nil, err
	}
	p.group.Leave(ctx, lastRound)
	return whole.conclude(p.sale, records, streams, shards)
}

// streamed is what one machine's audit of the change streams found.
type streamed struct {
	Changes int
	Fault   string
}

func (p *part) checkStream(ctx context.Context, digests []Digest, shards []int) (found streamed) {
	if p.Stream == nil {
		return found
	}
	if err := p.Stream.Check(ctx, digests, shards); err != nil {
		found.Fault = err.Error()
	}
	found.Changes = p.Stream.Changes()
	return found
}

// checkBundles holds one bundle in memory for each thread.
func (p *part) checkBundles(ctx context.Context, records []record) (*tally, error) {
	var (
		all     = newTally(len(p.events))
		mu      sync.Mutex
		started atomic.Int64
	)
	next := func() int { return p.share.nth(int(started.Add(1)) - 1) }
	group, ctx := errgroup.WithContext(ctx)
	for turn := range min(runtime.GOMAXPROCS(0), p.cfg.Connections) {
		group.Go(func() error {
			t, w := newTally(len(p.events)), p.newWorker(p.share.nth(turn))
			defer w.hangUp()
			for index := next(); index < len(p.spool.bundles); index = next() {
				if err := p.checkBundle(ctx, w, t, index, records); err != nil {
					return err
				}
			}
			mu.Lock()
			defer mu.Unlock()
			all.merge(t)
			return nil
		})
	}
	return all, group.Wait()
}

func (p *part) checkBundle(ctx context.Context, w *worker, t *tally, index int, records []record) error {
	checks := map[int64]*eventCheck{}
	for rank := index; rank < len(p.events); rank += len(p.spool.bundles) {
		checks[p.events[rank].id] = &eventCheck{}
	}
	take := func(from *record, r *Request) error {
		c := checks[r.Event]
		if c == nil || !r.plausible() {
			return errors.New("its history is damaged")
		}
		t.Parts.add(from.Machine, p.events[r.Event-p.sale.HottestEvent].shard, r)
		t.take(c, from, r)
		return nil
	}
	for i := range records {
		machine := (p.Self + i) % len(records)
		err := p.group.Fetch(ctx, machine, fmt.Sprint("bundles/", index), func(body io.Reader) error {
			return readBundle(body, func(r *Request) error { return take(&records[machine], r) })
		})
		if err != nil {
			return err
		}
	}
	for id, c := range checks {
		var final EventState
		if err := w.insist(ctx, func(c *conn) (err error) { final, err = readEvent(c, id); return err }); err != nil {
			return fmt.Errorf("read the final state: %w", err)
		}
		t.check(c, &final, p.sale)
	}
	return nil
}

// tally is a report on some of the events, in a form that adds up.
type tally struct {
	Report *Report
	// Waits has a histogram for each of Report.classes.
	Waits [classCount]Waits
	Parts Parts
	End   time.Duration
	// Requests and Digests are by the rank of the event.
	Requests []int64
	Digests  []Digest
}

func newTally(events int) *tally {
	return &tally{Report: newReport(Sale{}), Parts: newParts(), Requests: make([]int64, events), Digests: make([]Digest, events)}
}

// take measures a request on the clock of the machine that made it. It then widens each attempt to
// all the times that it may have covered on the first machine's clock, so that the checks order two
// attempts only if one had certainly ended before the other began.
func (t *tally) take(c *eventCheck, from *record, r *Request) {
	t.Report.count(r, from.Outages)
	t.Report.plot(r, from.Outages)
	class := classOf(r)
	t.Waits[class].add(r.wait())
	latency := t.Report.classes()[class]
	latency.Max = max(latency.Max, r.wait())
	if r.last().Outcome.served() {
		t.End = max(t.End, r.End())
	}
	for i := range r.Attempts {
		a := &r.Attempts[i]
		a.Call, a.Return = from.Clock.Earliest(a.Call), from.Clock.Latest(a.Return)
	}
	c.requests = append(c.requests, r)
}

func (t *tally) check(c *eventCheck, final *EventState, sale Sale) {
	c.run(final, sale.Zoneproof)
	t.Report.addFindings(c.violations, c.staleness)
	rank := final.Event - sale.HottestEvent
	t.Requests[rank], t.Digests[rank] = int64(len(c.requests)), final.Digest()
}

func (t *tally) merge(other *tally) {
	t.Report.merge(other.Report)
	t.Parts.merge(other.Parts)
	t.End = max(t.End, other.End)
	for class := range t.Waits {
		t.Waits[class].merge(other.Waits[class])
	}
	for rank := range t.Requests {
		t.Requests[rank] += other.Requests[rank]
		t.Digests[rank] += other.Digests[rank]
	}
}

// conclude turns the tally of every event into the sale's report.
func (t *tally) conclude(sale Sale, records []record, streams []streamed, shards []int) (*Report, error) {
	r := t.Report
	r.Sale, r.Sale.Duration, r.Spread = sale, 0, &SpreadReport{Machines: len(records), Parts: t.Parts}
	var made int64
	for machine, from := range records {
		made += from.Requests
		r.Sale.Duration = max(r.Sale.Duration, from.Duration)
		r.Spread.add(&from, streams[machine])
		if fault := streams[machine].Fault; fault != "" {
			r.addFindings(map[Rule]Violation{WrongStream: {Count: 1, Examples: []string{fault}}}, 0)
		}
	}
	if checked := int64(r.All.Served + r.All.GaveUp); checked != made {
		return nil, fmt.Errorf("the load machines made %d requests, but their histories hold %d", made, checked)
	}
	// Each machine numbers its own routers, so the report shows them as the first saw them.
	r.Outages = records[0].Outages
	r.Spread.findHottest(t.Requests, shards, made)
	r.Throughput = float64(r.All.Served) / max(t.End, r.Sale.Duration).Seconds()
	var all Waits
	for class, latency := range r.classes() {
		latency.estimate(t.Waits[class])
		all.merge(t.Waits[class])
		r.All.Max = max(r.All.Max, latency.Max)
	}
	r.All.estimate(all)
	r.Verdict = r.verdict()
	return r, nil
}

func (l *Latency) estimate(w Waits) {
	l.P50, l.P99, l.P999 = min(w.Within(500), l.Max), min(w.Within(990), l.Max), min(w.Within(999), l.Max)
}
