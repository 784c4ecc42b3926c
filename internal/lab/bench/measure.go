package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/lab/onsale"
)

const (
	// poolSize is for each router or PgBouncer. With 96, two routers' pools were the
	// limit at 13,000 requests a second, while a third of the cores stood idle.
	poolSize = 256
	// A busy router is no lost one.
	patientTimeout = 5 * time.Second
	// slotDelay is how long after a write zoneproof's replicas begin to move their slots past it.
	slotDelay = 3 * time.Second
)

var errNoneServed = errors.New("no request was served during the measurement: lengthen --duration")

// measurement is one span of steady load.
type measurement struct {
	before, after usage
	served        int // requests that ended in the span
	failed        int // attempts
	// Of the requests that were due in the span. With several sales, the worst.
	p50, p99, medianCheckout time.Duration
	sales                    []*sale
	tuning                   tuning // of a closed loop that was tuned
}

// steady describes a sale with no faults, on one shard of the peer's or all of zoneproof's.
func (t *trial) steady(shard int, workload onsale.Workload) onsale.Config {
	config := t.system.sale(shard)
	config.Workload, config.Style, config.Connections, config.RouterTimeout = workload, t.Style, poolSize, patientTimeout
	return config
}

// saturating describes a closed loop.
func (t *trial) saturating(workload onsale.Workload, clients int) onsale.Config {
	config := t.steady(0, workload)
	config.Clients, config.Connections = clients, (clients+1)/2
	return config
}

// saleLoop is a closed loop of a sale, whose search begins with that many clients.
func (t *trial) saleLoop(ctx context.Context, name string, workload onsale.Workload, clients int) loop {
	return loop{name: name, clients: clients, measure: func(clients int, span time.Duration) (*measurement, error) {
		return t.measure(ctx, span, t.saturating(workload, clients))
	}}
}

// measure runs sales side by side, and measures a span after they have all warmed up.
func (t *trial) measure(ctx context.Context, span time.Duration, configs ...onsale.Config) (*measurement, error) {
	m := new(measurement)
	err := t.observe(ctx, m, span, configs)
	var stopping sync.WaitGroup
	for _, s := range m.sales {
		stopping.Go(s.stop)
	}
	stopping.Wait()
	for _, s := range m.sales {
		err = errors.Join(err, s.finish())
	}
	if err != nil {
		return nil, err
	}
	for _, s := range m.sales {
		from, until := m.before.at.Sub(s.Start), m.after.at.Sub(s.Start)
		m.served += s.history.Measure(func(r *onsale.Request) bool { return from <= r.End() && r.End() < until }).All.Served
		due := s.due(from, until)
		m.p50, m.p99, m.failed = max(m.p50, due.All.P50), max(m.p99, due.All.P99), m.failed+failures(due)
		m.medianCheckout = max(m.medianCheckout, due.Checkouts.P50)
	}
	if m.served == 0 {
		return nil, errNoneServed
	}
	return m, nil
}

func (t *trial) observe(ctx context.Context, m *measurement, span time.Duration, configs []onsale.Config) error {
	for _, config := range configs {
		s, err := t.prepareSale(ctx, config)
		if err != nil {
			return err
		}
		m.sales = append(m.sales, s)
	}
	if err := t.awaitQuiet(ctx); err != nil {
		return err
	}
	for _, s := range m.sales {
		s.start()
	}
	return t.span(ctx, m, span)
}

// span reads the CPU's use on either side of a span, which follows the warming up.
func (t *trial) span(ctx context.Context, m *measurement, span time.Duration) error {
	servers, err := t.system.servers(ctx)
	if err = cmp.Or(err, sleep(ctx, warmUp)); err != nil {
		return err
	}
	m.before = usageOf(servers)
	interrupted := sleep(ctx, span)
	m.after = usageOf(servers)
	return interrupted
}

// awaitQuiet gives the servers a moment to finish replaying the set-up, which is no cost of a request.
func (t *trial) awaitQuiet(ctx context.Context) error {
	const look, looks, quietPercent = 200 * time.Millisecond, 15, 15
	if t.side == Ours {
		if err := sleep(ctx, min(slotDelay, t.Duration)); err != nil {
			return err
		}
	}
	before, err := t.usage(ctx)
	for i := 0; i < looks && err == nil; i++ {
		m := &measurement{before: before}
		interrupted := sleep(ctx, look)
		m.after, err = t.usage(ctx)
		if err = cmp.Or(interrupted, err); t.busy(m) < quietPercent {
			break
		}
		before = m.after
	}
	return err
}

func failures(report *onsale.Report) (count int) {
	for _, n := range report.Errors {
		count += n
	}
	return count
}

func (m *measurement) span() time.Duration { return m.after.at.Sub(m.before.at) }

func (m *measurement) rate() float64 { return float64(m.served) / m.span().Seconds() }

// used is the CPU time of some parts, or of all.
func (m *measurement) used(only ...part) (total time.Duration) {
	for p := range parts {
		if len(only) == 0 || slices.Contains(only, p) {
			total += m.after.servers[p] - m.before.servers[p]
		}
	}
	return total
}

// cpu is the microseconds that a request cost in some parts, or in all.
func (m *measurement) cpu(only ...part) float64 {
	return float64(m.used(only...).Microseconds()) / float64(m.served)
}

// busy is the percentage of the servers' cores that they used.
func (t *trial) busy(m *measurement) float64 {
	return 100 * m.used().Seconds() / m.span().Seconds() / float64(t.Cores)
}

// report prints a measurement, with where its CPU went.
func (t *trial) report(what string, m *measurement) {
	var shares []string
	for p, name := range partNames[t.side] {
		if name != "" {
			shares = append(shares, fmt.Sprintf("%s %.0f", name, m.cpu(part(p))))
		}
	}
	if m.tuning.clients > 0 {
		what += ", " + m.tuning.String()
	}
	var waits string
	if m.p99 > 0 {
		waits = fmt.Sprintf(", p50 %.1f ms, p99 %.1f ms", millis(m.p50), millis(m.p99))
	}
	if m.medianCheckout > 0 {
		waits += fmt.Sprintf(", median checkout %.1f ms", millis(m.medianCheckout))
	}
	line := fmt.Sprintf("%s: %.0f/s%s, %.0f µs each (%s), cores %.0f%% busy, generator's %.0f%%",
		what, m.rate(), waits, m.cpu(), strings.Join(shares, ", "),
		t.busy(m),
		100*(m.after.generator-m.before.generator).Seconds()/m.span().Seconds()/float64(t.cores.generator.Count()))
	if m.failed > 0 {
		line += fmt.Sprintf(", %d failed attempts", m.failed)
	}
	t.say("%s", line)
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
