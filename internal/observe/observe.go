// Package observe gives a process its metrics and health endpoints. Everything is
// read when it is asked for, so a process that nobody scrapes does no work for it.
package observe

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"zoneproof/internal/config"
	"zoneproof/internal/observe/machine"
	"zoneproof/internal/waits"
)

const (
	// A process whose disk has stalled may not answer, and scrapes must not pile up on it.
	maxScrapes    = 4
	scrapeTimeout = 5 * time.Second
)

// Source is what one kind of process has to tell.
type Source struct {
	// Ready returns why the process is not doing its job, or nil.
	Ready   func() error
	Collect func(Scrape)
	// Kept are metrics that hold their own state, such as histograms.
	Kept []prometheus.Collector
	// Waits, if set, gives the totals of all its shards.
	Waits func() waits.Readings
}

// Serve answers at the address that p.Metrics chooses, until ctx ends.
func Serve(ctx context.Context, p *config.Process, source Source) {
	if address := p.Metrics.For(p, PortOffset); address.IsValid() {
		Listener{Name: "metrics", Address: address, Shared: p.Shared, Log: p.Log}.Serve(ctx, handler(p, source))
	}
}

func handler(p *config.Process, source Source) http.Handler {
	own := source.Collect
	source.Collect = func(s Scrape) {
		collectCommon(s, p)
		own(s)
	}
	mux := Handler(source)
	mux.HandleFunc("GET /targets", func(w http.ResponseWriter, _ *http.Request) {
		t, _ := p.Topology.Current()
		writeTargets(w, t)
	})
	return mux
}

// Handler has the endpoints that need no place in the topology.
func Handler(source Source) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(source.Kept...)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector(func(s Scrape) {
		s.Flag("ready", "Whether /readyz says that the process is doing its job.", source.Ready() == nil)
		source.Collect(s)
	}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxScrapes, Timeout: scrapeTimeout,
		DisableCompression: true, // a compressor would add a megabyte to each of hundreds of nodes
	}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := source.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("GET /machine", machine.Serve)
	if addProfiles(mux); source.Waits != nil {
		addWaits(mux, source.Waits)
	}
	return mux
}

func collectCommon(s Scrape, p *config.Process) {
	t, _ := p.Topology.Current()
	s.Gauge("topology_version", "The version of the topology that the process holds.", float64(t.Version))

	const expiry = "When a certificate that the process has loaded expires."
	s.With("certificate", "own").Gauge("certificate_expiry_timestamp_seconds", expiry, float64(p.Identity.Certificate.Leaf.NotAfter.Unix()))
	s.With("certificate", "authority").Gauge("certificate_expiry_timestamp_seconds", expiry, float64(p.Identity.Authority.NotAfter.Unix()))

	var disk unix.Statfs_t
	if unix.Statfs(p.Data, &disk) == nil {
		s.Gauge("disk_free_bytes", "Space left on the file system of the data folder.", float64(disk.Bavail)*float64(disk.Bsize))
		s.Gauge("disk_size_bytes", "Size of the file system of the data folder.", float64(disk.Blocks)*float64(disk.Bsize))
	}
}
