package bench

import (
	"context"
	"fmt"
)

var (
	rateHealthy  = &row{name: "requests/s"}
	rateZoneDown = &row{name: "requests/s, zone down"}
	cpuHealthy   = &row{name: "µs per request"}
	cpuZoneDown  = &row{name: "µs per request, zone down"}
)

// breakdown says where a request's CPU goes, at --rate or in a closed loop, and again with a zone down.
func (t *trial) breakdown(ctx context.Context) error {
	if err := t.charge(ctx, "healthy", rateHealthy, cpuHealthy); err != nil {
		return err
	}
	if err := t.system.loseZone(ctx); err != nil {
		return err
	}
	return t.charge(ctx, "zone down", rateZoneDown, cpuZoneDown)
}

func (t *trial) charge(ctx context.Context, state string, rate, cpu *row) (err error) {
	var m *measurement
	name := fmt.Sprintf("%s, %s", t.Workload, state)
	if t.Rate > 0 {
		config := t.saturating(t.Workload, guessClients)
		config.Clients, config.Rate = 0, t.Rate
		m, err = t.measure(ctx, t.Duration, config)
	} else {
		m, err = t.tuned(ctx, t.saleLoop(ctx, name, t.Workload, guessClients), t.Duration)
	}
	if err == nil {
		t.report(name, m)
		t.note(rate, m.rate())
		t.note(cpu, m.cpu())
	}
	return err
}
