// Package control is the control plane. It only improves things: it publishes
// topology versions, runs planned failovers and replaces seats, and nothing that
// serves ever waits for it. Every instance watches the fleet, and the one that
// wins an election in etcd acts. Package decide makes its choices.
package control

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/config"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/observe"
	"zoneproof/internal/router/fleet"
)

// Options are an instance's own flags.
type Options struct {
	// Drills is the time between planned failovers. Zero leaves only those of a drain.
	Drills time.Duration
	Pace   decide.Pace
	// Metadata holds etcd's client addresses. By default they are the topology's.
	Metadata   []string
	Extensions []Extension
}

// Extension adds to what the control plane does. Each field is optional.
type Extension struct {
	// Commands are run for operators, on the active instance.
	Commands map[string]Command
	// Lead runs whenever this instance is active, until ctx ends.
	Lead func(ctx context.Context, l *Leader)
	// Watch runs for the life of every instance. An error stops the instance.
	Watch func(ctx context.Context, p *Plane) error
}

// Plane is one instance, active or not.
type Plane struct {
	Process *config.Process

	options  Options
	commands map[string]Command
	fleet    *fleet.Fleet
	history  history
	stalls   *prometheus.HistogramVec
	leader   atomic.Pointer[Leader]
	// trouble is what last went wrong with etcd, until something goes right.
	trouble atomic.Pointer[string]

	latest    atomic.Pointer[survey]
	surveying sync.Mutex
}

// Run runs an instance until ctx ends.
func Run(ctx context.Context, process *config.Process, options Options) error {
	p := &Plane{Process: process, options: options, commands: ownCommands()}
	p.stalls = observe.Durations("control_failover_stall_seconds", "How long the instance saw no primary admit requests, in each failover.",
		"reason", string(api.Drill), string(api.Unplanned))
	p.fleet = fleet.New(fleet.Config{
		Topology: process.Topology, LearnTopology: process.LearnTopology, Zone: process.Zone,
		DataDir: process.Data, Dial: process.Endpoint.Dial, OnFailover: p.record, Log: process.Log,
	})
	p.trouble.Store(new("not reached yet"))
	p.latest.Store(&survey{replaced: make(chan struct{})})
	for _, extension := range options.Extensions {
		maps.Copy(p.commands, extension.Commands)
	}

	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context){p.fleet.Run, p.keepSurveying, p.serveMetrics, p.campaign} {
		group.Go(func() error { task(ctx); return nil })
	}
	for _, extension := range options.Extensions {
		if extension.Watch != nil {
			group.Go(func() error { return extension.Watch(ctx, p) })
		}
	}
	group.Go(func() error { return p.leaveIfReplaced(ctx) })
	group.Go(func() error { return p.serve(ctx) })
	return group.Wait()
}

// Status returns what the instance knows, as of its last survey.
func (p *Plane) Status() *api.Status {
	last := p.latest.Load()
	status := &api.Status{
		Instance: p.Process.Identity.Name(), Metadata: *p.trouble.Load(), Topology: p.fleet.Topology(),
		Cluster: last.cluster, Surveyed: last.Now, Silent: last.wholeSilence, Answering: last.Hosts, Failovers: p.history.recent(),
	}
	if l := p.leader.Load(); l != nil {
		status.Active, status.Holds, status.Spreading = true, l.holds.list(), l.spreading.Load()
	}
	return status
}
