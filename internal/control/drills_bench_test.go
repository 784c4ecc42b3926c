package control_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/api"
	"zoneproof/internal/control/controltest"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/onsale"
)

// BenchmarkThousandDrills prints what each fifth of 1,000 planned failovers cost.
func BenchmarkThousandDrills(b *testing.B) {
	const total, part = 1000, 200
	c := devtest.Start(b, dev.Options{Shards: 2, RTT: time.Millisecond, Services: true, Drills: 200 * time.Millisecond})
	var stalls []time.Duration
	report := controltest.DuringSale(b, c.URLs(), func(onsale.Sale) {
		began := time.Now()
		for len(stalls) < total {
			time.Sleep(time.Second)
			all := slices.DeleteFunc(c.Control(func(*api.Status) bool { return true }).Failovers, func(f api.Failover) bool { return f.At.Before(began) })
			if len(all) < len(stalls)+part {
				continue
			}
			unplanned := 0
			for _, f := range all[len(stalls):][:part] {
				if stalls = append(stalls, f.Stall); f.Reason == api.Unplanned {
					unplanned++
				}
			}
			fmt.Printf("%4d after %s: stalls %s; %d unplanned; %s\n", len(stalls), time.Since(began).Round(time.Second), quantiles(stalls[len(stalls)-part:]), unplanned, usage(b, c))
		}
	})
	fmt.Printf("all: stalls %s; checkouts %+v; errors %v\n", quantiles(stalls), report.Checkouts, report.Errors)
	require.Empty(b, report.Errors)
}

func quantiles(stalls []time.Duration) string {
	sorted := slices.Sorted(slices.Values(stalls))
	at := func(percent int) int64 { return sorted[(len(sorted)*percent-1)/100].Milliseconds() }
	return fmt.Sprintf("p50 %d, p99 %d, max %d ms", at(50), at(99), at(100))
}

var anonymousMemory = regexp.MustCompile(`RssAnon:\s+(\d+) kB`)

// usage gives the memory, without PostgreSQL's, and the disk of one process of each kind.
func usage(b *testing.B, c *devtest.Cluster) (text string) {
	for _, name := range []string{"node:0a", "router:0", "control", "metadata"} {
		p := c.Process(name)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID))
		require.NoError(b, err)
		memory, err := strconv.Atoi(string(anonymousMemory.FindSubmatch(status)[1]))
		require.NoError(b, err)
		var bytes int64
		require.NoError(b, filepath.Walk(p.DataDir, func(_ string, file fs.FileInfo, err error) error {
			if err == nil { // files come and go
				bytes += file.Size()
			}
			return nil
		}))
		text += fmt.Sprintf("%s %d MiB, disk %d MiB; ", name, memory>>10, bytes>>20)
	}
	return text
}
