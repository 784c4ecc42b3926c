package moves

import (
	"flag"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

var (
	shardRows  = flag.Int("shard-rows", 1_000_000, "the rows on each shard that a benchmark splits")
	growsFrom  = flag.Int("grows-from", 4, "the shards that BenchmarkGrowth doubles")
	littleDisk = flag.Bool("little-disk", false, "have the benchmarks' nodes keep little WAL and few changes, which costs checkpoints")
)

func benchOptions(shards int) dev.Options {
	options := dev.Options{Shards: shards, RTT: time.Millisecond, Settings: map[string]string{"shared_buffers": "512MB"}}
	if *littleDisk {
		options.Settings["wal_keep_size"], options.Settings["max_wal_size"], options.ChangesMaxBytes = "128MB", "128MB", 32<<20
	}
	return options
}

const tickets = "CREATE TABLE tickets (event bigint, number bigint, holder text, PRIMARY KEY (event, number));\nSELECT zoneproof.shard_table('tickets', 'event')"

// BenchmarkMoves is for -benchtime 1x.
func BenchmarkMoves(b *testing.B) {
	c := devtest.Share(b, benchOptions(8))
	stageOn(b, c, 0).exec(tickets)
	b.Run("no move", func(b *testing.B) { underSale(b, c, func(int64) { time.Sleep(8 * time.Second) }) })
	b.Run("isolate", func(b *testing.B) {
		s := stageOn(b, c, 0)
		underSale(b, c, func(hottest int64) {
			s.exec("INSERT INTO tickets SELECT %d, n, md5(n::text) FROM generate_series(1, 50000) AS n", hottest)
			var longest time.Duration
			for target := range 5 {
				longest = max(longest, s.finish(s.start("isolate('tickets', %d, %d, '500ms')", hottest, target)).LongestHold)
			}
			b.ReportMetric(float64(longest.Milliseconds()), "hold-ms")
		})
	})
	b.Run("split neighbours", func(b *testing.B) { splitFour(b, c, "n / 200") })
	b.Run("split scattered", func(b *testing.B) { splitFour(b, c, "n % 20011") })
}

// BenchmarkGrowth is for -benchtime 1x. Four shards become eight. A million rows take 250 MB with their index.
func BenchmarkGrowth(b *testing.B) {
	for name, event := range devtest.InOrder(map[string]string{"neighbours": "n / 200", "scattered": "n % 20011"}) {
		b.Run(name, func(b *testing.B) {
			const batch = 500_000
			founders := *growsFrom
			c := devtest.Start(b, benchOptions(founders))
			s := stageOn(b, c.Shared, 0)
			s.exec(tickets)
			for n := 0; n < founders**shardRows; n += batch {
				s.exec("INSERT INTO tickets SELECT %s, n, repeat(md5(n::text), 5) FROM generate_series(%d, %d) AS n", event, n+1, n+batch)
			}
			s.exec("VACUUM ANALYZE tickets")
			s.beneath("CHECKPOINT")
			c.WaitWhole()
			b.Log(s.beneath("SELECT pg_size_pretty(pg_total_relation_size('public.tickets'))"))
			b.Run("before", func(b *testing.B) { underSale(b, c.Shared, func(int64) { time.Sleep(10 * time.Second) }) })
			b.Run("join", func(b *testing.B) {
				underSale(b, c.Shared, func(int64) {
					for shard := founders; shard < 2*founders; shard++ {
						c.StartShard()
						require.NoError(b, s.router.Join(b.Context(), shard, admin.Joining{MaxHold: mover.DefaultMaxHold}))
					}
				})
			})
			var sources []int
			for shard := range founders {
				sources = append(sources, shard)
			}
			b.Run("split", func(b *testing.B) { splitEach(b, c.Shared, sources, founders) })
		})
	}
}

// splitFour fills every other shard, and then gives half of each to the next.
func splitFour(b *testing.B, c *devtest.Shared, event string) {
	s, sources := stageOn(b, c, 0), []int{0, 2, 4, 6}
	s.exec("TRUNCATE tickets")
	for _, source := range sources {
		s.finish(s.start("merge(%d, %d)", source+1, source))
	}
	s.exec("INSERT INTO tickets SELECT %s, n, md5(n::text) FROM generate_series(1, %d) AS n", event, *shardRows*len(sources))
	s.exec("VACUUM ANALYZE tickets")
	s.beneath("CHECKPOINT")
	c.WaitWhole()
	splitEach(b, c, sources, 1)
}

// splitEach gives half of each source to the shard that is so much further on.
func splitEach(b *testing.B, c *devtest.Shared, sources []int, further int) {
	s := stageOn(b, c, 0)
	underSale(b, c, func(int64) {
		var moves []mover.Status
		var rows, wal float64
		logged, began := s.allWAL(), time.Now()
		for _, source := range sources {
			moves = append(moves, s.start("split(%d, %d)", source, source+further))
		}
		for _, move := range moves {
			move = s.finish(move)
			rows, wal = rows+float64(move.Rows), wal+float64(move.WAL)
		}
		b.ReportMetric(rows/float64(len(sources))/time.Since(began).Seconds(), "rows/s/source")
		b.ReportMetric(wal/rows, "WAL-B/row")
		b.ReportMetric((s.allWAL()-logged)/rows, "all-WAL-B/row")
	})
}

// allWAL also has that of the indexes' builds, of vacuums and of the sale.
func (s *stage) allWAL() (bytes float64) {
	for _, position := range s.beneath("SELECT pg_current_wal_lsn() - '0/0'") {
		written, err := strconv.ParseFloat(position, 64)
		require.NoError(s.t, err)
		bytes += written
	}
	return bytes
}

// underSale reports what a checked sale's checkouts have waited during some work.
func underSale(b *testing.B, c *devtest.Shared, work func(hottest int64)) {
	stop, started := make(chan struct{}), make(chan int64, 1)
	var report *onsale.Report
	var selling errgroup.Group
	selling.Go(func() (err error) {
		defer close(started)
		report, err = onsale.Run(b.Context(), onsale.Config{
			URLs: c.URLs(), Rate: 2000, Duration: time.Hour, Events: 40, Stop: stop, Started: func(sale onsale.Sale) { started <- sale.HottestEvent },
		})
		return err
	})
	if hottest, ok := <-started; ok {
		work(hottest)
	}
	close(stop)
	require.NoError(b, selling.Wait())
	require.NoError(b, report.Err())
	b.ReportMetric(report.Checkouts.P99.Seconds()*1000, "p99-ms")
	b.ReportMetric(report.Checkouts.Max.Seconds()*1000, "longest-ms")
	for code, count := range report.Errors {
		b.ReportMetric(float64(count), "errors-"+strings.ReplaceAll(code, " ", "-"))
	}
}
