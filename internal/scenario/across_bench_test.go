package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// BenchmarkAcrossShards times one client's statement, beside so many others that transfer between random keys.
func BenchmarkAcrossShards(b *testing.B) {
	const keys = 1000
	c := devtest.Start(b, dev.Options{Shards: 4})
	conn := c.Connect(0).PgConn()
	for _, sql := range []string{
		"CREATE TABLE t (k bigint PRIMARY KEY, n bigint DEFAULT 0)", "SELECT zoneproof.shard_table('t', 'k')",
		fmt.Sprintf("INSERT INTO t SELECT generate_series(1, %d)", keys),
	} {
		require.NoError(b, ask(b.Context(), conn, sql).err)
	}
	transfer := func() string {
		from, to := 1+rand.N(keys), 1+rand.N(keys)
		return addSQL(min(from, to)) + ";" + addSQL(max(from, to))
	}
	statements := []struct {
		name string
		sql  func() string
	}{
		{"read", func() string { return readSQL(1 + rand.N(keys)) }},
		{"write", func() string { return addSQL(1 + rand.N(keys)) }},
		{"sum", func() string { return "SELECT sum(n) FROM t" }},
		{"rows", func() string { return "SELECT n FROM t WHERE k < 9" }},
		{"two steps", func() string { return "SELECT count(*) FROM t WHERE n > (SELECT avg(n) FROM t)" }},
		{"update", func() string { return "UPDATE t SET n = 0 WHERE n < 0" }},
		{"transfer", transfer},
	}
	for _, writers := range []int{0, 6} {
		ctx, stop := context.WithCancel(b.Context())
		var running sync.WaitGroup
		var transfers atomic.Int64
		for i := range writers {
			writer := c.Connect(i % 3).PgConn()
			running.Go(func() {
				for ask(ctx, writer, transfer()).err == nil {
					transfers.Add(1)
				}
			})
		}
		for _, statement := range statements {
			b.Run(fmt.Sprintf("%d writers/%s", writers, statement.name), func(b *testing.B) {
				began, before := time.Now(), transfers.Load()
				for b.Loop() {
					require.NoError(b, ask(b.Context(), conn, statement.sql()).err)
				}
				b.ReportMetric(float64(transfers.Load()-before)/time.Since(began).Seconds(), "transfers/s")
			})
		}
		stop()
		running.Wait()
	}
}
