package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/lab/onsale"
)

const (
	// peakRate is one shard's share of the peak: 700 commits and 3,500 reads a second.
	peakRate = 4200
	// peakSpans lengthens that measurement, to take in work that is done only every 20 s or so.
	peakSpans = 4
	// saturatingClients keep the cores busy across the round trips.
	saturatingClients = 384
	lowRate           = 200
	// usualLoad is the share of capacity at which stalls and neighbours are measured.
	usualLoad = 0.6
)

// peak runs one sale for each shard. The peer's shards get one each; zoneproof spreads them all.
// With --rate they share that, so that any numbers of shards can be compared.
func (t *trial) peak(ctx context.Context) error {
	configs, rate := make([]onsale.Config, t.shards), cmp.Or(t.Rate/t.shards, peakRate)
	for shard := range configs {
		configs[shard] = t.steady(shard, t.Workload)
		configs[shard].Rate, configs[shard].Connections = rate, poolSize/4
	}
	m, err := t.measure(ctx, peakSpans*t.Duration, configs...)
	if err == nil {
		t.report(fmt.Sprintf("%d × %d offered", t.shards, rate), m)
		t.note(cpuAtPeak, m.cpu())
		t.note(p99AtPeak, millis(m.p99))
	}
	return err
}

// hotRow gives each side the number of clients that suits it best: a long queue for a lock costs CPU.
func (t *trial) hotRow(ctx context.Context) error {
	for _, style := range onsale.Styles() {
		var best float64
		for _, clients := range []int{6, 192} {
			config := t.saturating(onsale.HotRow, clients)
			config.Style, config.Events = style, 1
			m, err := t.measure(ctx, t.Duration/2, config)
			if err != nil {
				return err
			}
			t.report(fmt.Sprintf("%s, %d clients", style, clients), m)
			best = max(best, m.rate())
		}
		t.note(hotRows[style], best)
	}
	return nil
}

func (t *trial) pointRead(ctx context.Context) error {
	return t.saturate(ctx, onsale.PointReads, cpuPerRead)
}

func (t *trial) commit(ctx context.Context) error {
	return t.saturate(ctx, onsale.Commits, cpuPerCommit)
}

func (t *trial) saturate(ctx context.Context, workload onsale.Workload, r *row) error {
	m, err := t.tuned(ctx, t.saleLoop(ctx, string(workload), workload, saturatingClients/2), t.Duration)
	if err == nil {
		t.report(string(workload), m)
		t.note(r, m.cpu())
	}
	return err
}

func (t *trial) latency(ctx context.Context) error {
	if err := t.median(ctx, onsale.Commits, medianCommit); err != nil {
		return err
	}
	return t.median(ctx, onsale.PointReads, medianRead)
}

// median times requests from when they were sent, since the generator's timer error would hide a difference.
func (t *trial) median(ctx context.Context, workload onsale.Workload, r *row) error {
	config := t.steady(0, workload)
	config.Rate, config.Connections = lowRate, 4
	m, err := t.measure(ctx, t.Duration, config)
	if err != nil {
		return err
	}
	var times []time.Duration
	for _, request := range m.sales[0].history.Requests {
		times = append(times, request.End()-request.Attempts[0].Call)
	}
	slices.Sort(times)
	median := millis(times[len(times)/2])
	t.report(fmt.Sprintf("%s, median %.2f ms from sending", workload, median), m)
	t.note(r, median)
	return nil
}

// neighbours opens the hottest event halfway through a sale.
func (t *trial) neighbours(ctx context.Context) error {
	config, err := t.loaded(ctx, usualLoad)
	if err != nil {
		return err
	}
	opens := warmUp + t.Duration
	config.HottestOpens, config.Connections, config.RouterTimeout = opens, poolSize, patientTimeout
	s, err := t.during(ctx, config, func(*sale) error { return sleep(ctx, opens+t.Duration) })
	if err != nil {
		return err
	}
	p99 := func(from time.Duration) float64 {
		return millis(s.history.Measure(func(r *onsale.Request) bool {
			rank := r.Event - s.HottestEvent
			return rank > 0 && s.history.Final[rank].Shard == s.HottestShard && from <= r.Due && r.Due < from+t.Duration
		}).All.P99)
	}
	without, with := p99(warmUp), p99(opens)
	t.say("%d offered: p99 %.1f ms without the hottest event, %.1f ms with it", config.Rate, without, with)
	t.note(neighboursP99, ratio(with, without))
	return nil
}
