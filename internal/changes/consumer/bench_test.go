package consumer_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/consumer"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/router/admin"
)

var errEnough = errors.New("the benchmark has its lines")

type sink func([]byte) error

func (s sink) Write(lines []byte) (int, error) { return len(lines), s(lines) }

// start returns one shard with its primary in zone a, and a table of orders.
func start(b *testing.B) *devtest.Cluster {
	c := devtest.Start(b, dev.Options{RTT: time.Millisecond})
	_, err := c.Connect(0).Exec(b.Context(), "CREATE TABLE orders (id bigint PRIMARY KEY, sent bigint, buyer text DEFAULT md5(random()::text))")
	require.NoError(b, err)
	lead(b, c)
	return c
}

func lead(b *testing.B, c *devtest.Cluster) {
	if c.WaitWhole(); c.Primary(0).Zone != "a" {
		_, err := admin.Remote(c.URL(0)).Switchover(b.Context(), 0, "a")
		require.NoError(b, err)
		c.WaitWhole()
	}
}

func printTo(ctx context.Context, urls []string, out sink) error {
	err := consumer.Print(ctx, consumer.Config{URLs: urls, Log: slog.New(slog.DiscardHandler)}, out)
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

// BenchmarkCatchUp reads a log of two million inserts, in a replica's zone.
func BenchmarkCatchUp(b *testing.B) {
	const rows, chunk = 2_000_000, 1000
	c := start(b)
	conn := c.Connect(0)
	for first := 0; first < rows; first += chunk {
		_, err := conn.Exec(b.Context(), "INSERT INTO orders SELECT g, g FROM generate_series($1::int, $2::int) g", first+1, first+chunk)
		require.NoError(b, err)
	}
	read := func() {
		lines := 0
		require.NoError(b, printTo(b.Context(), c.URLs()[1:2], func(text []byte) error {
			if lines += bytes.Count(text, []byte("\n")); lines > rows {
				return errEnough
			}
			return nil
		}))
	}
	for read(); b.Loop(); {
		read()
	}
	b.ReportMetric(float64(b.N)*rows/b.Elapsed().Seconds(), "changes/s")
}

// eachSent visits the time at which each order in the lines was sent.
func eachSent(text []byte, visit func(id int, sent time.Time)) error {
	for line := range (changes.Batch{Text: text}).Lines() {
		var change struct{ After *struct{ ID, Sent int64 } }
		if err := json.Unmarshal(line, &change); err != nil {
			return err
		}
		if change.After != nil {
			visit(int(change.After.ID), time.Unix(0, change.After.Sent))
		}
	}
	return nil
}

const insert = "INSERT INTO orders VALUES ($1, $2)"

// BenchmarkDelay times changes from the acknowledgement of their commits, at 5,000
// commits a second, for a consumer in the primary's zone and one in a replica's.
func BenchmarkDelay(b *testing.B) {
	const rate, commits, writers = 5000, 100_000, 100
	c := start(b)
	group, ctx := errgroup.WithContext(b.Context())
	var arrived [2][commits]time.Time
	for zone := range arrived {
		group.Go(func() error {
			count := 0
			return printTo(ctx, c.URLs()[zone:zone+1], func(text []byte) error {
				now := time.Now()
				err := eachSent(text, func(id int, _ time.Time) { arrived[zone][id] = now; count++ })
				if count == commits {
					return errEnough
				}
				return err
			})
		})
	}
	conns := make([]*pgx.Conn, writers)
	for i := range conns {
		conns[i] = c.Connect(i % 3)
	}
	var acknowledged [commits]time.Time
	var next atomic.Int64
	began := time.Now()
	for _, conn := range conns {
		group.Go(func() error {
			for id := next.Add(1) - 1; id < commits; id = next.Add(1) - 1 {
				time.Sleep(time.Until(began.Add(time.Duration(id) * time.Second / rate)))
				if _, err := conn.Exec(ctx, insert, id, 0); err != nil {
					return err
				}
				acknowledged[id] = time.Now()
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(commits/acknowledged[commits-1].Sub(began).Seconds(), "commits/s")
	for zone, name := range []string{"primary", "replica"} {
		delays := make([]float64, commits)
		for id := range delays {
			delays[id] = arrived[zone][id].Sub(acknowledged[id]).Seconds() * 1000
		}
		slices.Sort(delays)
		for _, percentile := range []int{50, 99, 100} {
			b.ReportMetric(delays[commits*percentile/100-1], fmt.Sprintf("%s-p%d-ms", name, percentile))
		}
	}
}

// BenchmarkZoneLoss times the first change that was written after the loss of the
// zone with the primary and the consumer's router.
func BenchmarkZoneLoss(b *testing.B) {
	c := start(b)
	var newest atomic.Int64
	group, ctx := errgroup.WithContext(b.Context())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	writer := c.Connect(1)
	group.Go(func() error {
		for id := 0; ctx.Err() == nil; id++ {
			_, _ = writer.Exec(ctx, insert, id, time.Now().UnixNano()) // a failover fails some
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	awaitNews := func() time.Duration {
		since := time.Now()
		require.Eventually(b, func() bool { return newest.Load() > since.UnixNano() }, time.Minute, time.Millisecond)
		return time.Since(since)
	}
	for name, fault := range map[string][2]func(...string) []string{"kill": {c.Kill, c.Start}, "pause": {c.Pause, c.Resume}, "cut": {c.Cut, c.Heal}} {
		var worst time.Duration
		for range b.N {
			reading, hangUp := context.WithCancel(ctx)
			group.Go(func() error {
				return printTo(reading, c.URLs(), func(text []byte) error {
					return eachSent(text, func(_ int, sent time.Time) { newest.Store(sent.UnixNano()) })
				})
			})
			awaitNews()
			fault[0]("zone:a")
			worst = max(worst, awaitNews())
			hangUp()
			fault[1]("zone:a")
			lead(b, c)
		}
		b.ReportMetric(worst.Seconds(), name+"-worst-s")
	}
	stop()
	require.NoError(b, group.Wait())
}
