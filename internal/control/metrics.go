package control

import (
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"zoneproof/internal/health"
	"zoneproof/internal/observe"
	"zoneproof/internal/topology"
)

func (p *Plane) serveMetrics(ctx context.Context) {
	observe.Serve(ctx, p.Process, observe.Source{Ready: p.ready, Collect: p.collect, Kept: []prometheus.Collector{p.stalls}})
}

func (p *Plane) ready() error {
	if trouble := *p.trouble.Load(); trouble != "" {
		return fmt.Errorf("etcd: %s", trouble)
	}
	return context.Cause(p.fleet.Contact())
}

func (p *Plane) collect(s observe.Scrape) {
	status := p.Status()
	s.Flag("control_active", "Whether this instance is the active one.", status.Active)
	s.Flag("control_drills_paused", "Whether an operator has paused planned failovers.", status.Topology.Policy.Paused)
	s.Gauge("control_silent_machines", "Machines on which nothing answers.", float64(len(status.Silent)))
	moving := 0
	for _, shard := range status.Topology.Shards {
		if shard.Move != (topology.Move{}) {
			moving++
		}
	}
	s.Gauge("control_moving_seats", "Seats that are being replaced.", float64(moving))
	for zone, name := range status.Topology.Zones {
		s.With("of_zone", name).Gauge("control_spare_seats", "Room that a zone would have left after losing any one machine.", float64(status.Margin(status.Topology, topology.Zone(zone))))
	}
	if status.Cluster == nil {
		return
	}
	counts := map[health.State]int{health.Whole: 0, health.Degraded: 0, health.Refusing: 0}
	for _, shard := range status.Cluster.Shards {
		counts[shard.State]++
	}
	for state, count := range counts {
		s.With("state", state).Gauge("control_shards", "Shards in each state, as of the last survey.", float64(count))
	}
}
