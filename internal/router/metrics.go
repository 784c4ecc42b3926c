package router

import (
	"errors"
	"net"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"zoneproof/internal/observe"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/frontend"
	"zoneproof/internal/socket"
	"zoneproof/internal/waits"
)

type metrics struct {
	clients frontend.Counts
	stalls  *prometheus.HistogramVec
}

func newMetrics() *metrics {
	return &metrics{stalls: observe.Durations("router_failover_stall_seconds",
		"How long the router saw no primary admit requests, in each failover.", "planned", "true", "false")}
}

func (m *metrics) noteFailover(f fleet.Failover) {
	if !f.CutOff {
		m.stalls.WithLabelValues(strconv.FormatBool(f.Planned)).Observe(f.Stall.Seconds())
	}
}

func (m *metrics) source(nodes *fleet.Fleet, ready func() error) observe.Source {
	return observe.Source{
		Ready: ready,
		Kept:  []prometheus.Collector{m.stalls},
		Waits: func() waits.Readings {
			all := waits.Readings{}
			for i := range nodes.Topology().Shards {
				all.Merge(nodes.Waits(i))
			}
			return all
		},
		Collect: func(s observe.Scrape) {
			s.Gauge("router_clients", "Clients that are logged in.", float64(m.clients.Clients()))
			for code, count := range m.clients.Errors() {
				s.With("sqlstate", code).Counter("router_errors_total", "Errors that clients were sent.", count)
			}
			s.Gauge("router_lag_seconds", "How long pings to the quicker of the other zones take.", nodes.Lag().Seconds())
			zones := nodes.Zones.Counts()
			s.Counter("router_zone_reports_total", "Times that the router reported all of a zone's nodes silent.", zones.Reports)
			s.Counter("router_zone_false_alarms_total", "Those after which the zone was heard again within a moment.", zones.FalseAlarms)
			s.Gauge("router_zone_patience_seconds", "How long a silence must last to be reported, as far as recent ones have raised that.", zones.Earned.Seconds())
			s.Gauge("router_buffer_used_ratio", "How full the failover buffer is.", nodes.BufferUsed())
			for i := range nodes.Topology().Shards {
				shard, s := nodes.Shard(i), s.With("shard", i)
				s.Flag("router_shard_writable", "Whether the router reaches a primary that admits requests.", shard.Admitting)
				s.Gauge("router_buffered_requests", "Requests that wait for a primary.", float64(shard.Buffered))
				s.Counter("router_transactions_total", "Transactions begun on a shard, retries and replica reads included.", shard.Streams)
				s.Counter("router_shared_reads_total", "Replica reads that joined an identical one in flight.", shard.Joined)
				s.Waits("router_wait_seconds", "How long requests waited for a primary, and for the shard to answer.", nodes.Waits(i))
			}
		},
	}
}

// watchedListener says when it has been closed. Its connections are those of package socket.
type watchedListener struct {
	net.Listener
	closed func()
}

func (l watchedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if errors.Is(err, net.ErrClosed) {
		l.closed()
	}
	if err != nil {
		return nil, err
	}
	return socket.Wrap(conn), nil
}
