package bench

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/dev"
	"zoneproof/internal/dev/devtest"
	"zoneproof/internal/onsale"
)

var (
	shards = flag.Int("shards", 8, "shards in the cluster")
	rate   = flag.Int("rate", 5000, "requests a second")
)

const (
	warmUp = 3 * time.Second
	outage = 4 * time.Second
)

// duringSale runs a sale on a new cluster, with faults that begin after a warm-up.
// The sale goes on until the cluster is whole again.
func duringSale(b *testing.B, faults func(*devtest.Cluster, onsale.Sale)) *onsale.Report {
	c := devtest.Start(b, dev.Options{Shards: *shards, RTT: time.Millisecond})
	started, stop, done := make(chan onsale.Sale, 1), make(chan struct{}), make(chan error, 1)
	var report *onsale.Report
	go func() {
		var err error
		report, err = onsale.Run(b.Context(), onsale.Config{
			URLs: c.URLs(), Rate: *rate, Duration: time.Hour, Stop: stop, Started: func(sale onsale.Sale) { started <- sale },
		})
		done <- err
	}()
	select {
	case sale := <-started:
		time.Sleep(warmUp)
		faults(c, sale)
	case err := <-done:
		b.Fatal(err)
	}
	c.WaitWhole()
	time.Sleep(time.Second)
	close(stop)
	require.NoError(b, <-done)
	require.NoError(b, report.Err())

	milliseconds := func(d time.Duration, unit string) { b.ReportMetric(float64(d)/float64(time.Millisecond), unit) }
	milliseconds(report.Stall.Surviving.Wait, "stall-ms")
	milliseconds(report.Stall.Lost.Wait, "lost-router-ms")
	milliseconds(report.Checkouts.P50, "p50-ms")
	milliseconds(report.Checkouts.P99, "p99-ms")
	b.ReportMetric(float64(report.Errors["40001"]), "40001s")
	b.ReportMetric(float64(report.Errors["08007"]), "08007s")
	b.ReportMetric(0, "ns/op")
	return report
}

// BenchmarkZoneLoss loses each zone in each way. The hottest event's primary is
// first moved into that zone.
func BenchmarkZoneLoss(b *testing.B) {
	type action func(*devtest.Cluster, ...string) []string
	for _, fault := range []struct {
		name     string
		do, undo action
	}{
		{"pause", (*devtest.Cluster).Pause, (*devtest.Cluster).Resume},
		{"cut", (*devtest.Cluster).Cut, (*devtest.Cluster).Heal},
		{"kill", (*devtest.Cluster).Kill, (*devtest.Cluster).Start},
	} {
		for _, zone := range []string{"a", "b", "c"} {
			b.Run(fault.name+"-"+zone, func(b *testing.B) {
				duringSale(b, func(c *devtest.Cluster, sale onsale.Sale) {
					switchover(b, c, fmt.Sprintf("%d, '%s'", sale.HottestShard, zone))
					time.Sleep(time.Second)
					fault.do(c, "zone:"+zone)
					time.Sleep(outage)
					fault.undo(c, "zone:"+zone)
				})
			})
		}
	}
}

// BenchmarkPrimaryCrash kills the hottest event's primary.
func BenchmarkPrimaryCrash(b *testing.B) {
	duringSale(b, func(c *devtest.Cluster, sale onsale.Sale) {
		killed := c.Kill(fmt.Sprint("primary:", sale.HottestShard))
		time.Sleep(outage)
		c.Start(killed...)
	})
}

// BenchmarkSwitchover fails every shard over in turn, which must cause no error.
func BenchmarkSwitchover(b *testing.B) {
	report := duringSale(b, func(c *devtest.Cluster, _ onsale.Sale) {
		for shard := range *shards {
			switchover(b, c, fmt.Sprint(shard))
			time.Sleep(500 * time.Millisecond)
		}
	})
	require.Empty(b, report.Errors)
}

// BenchmarkNoFault shows the stall that the machine itself causes.
func BenchmarkNoFault(b *testing.B) {
	duringSale(b, func(*devtest.Cluster, onsale.Sale) { time.Sleep(outage) })
}

func switchover(b *testing.B, c *devtest.Cluster, arguments string) {
	_, err := c.Connect(0).Exec(b.Context(), "SELECT zoneproof.switchover("+arguments+")")
	require.NoError(b, err)
}
