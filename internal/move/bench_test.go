package move_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/move"
)

var rows = flag.Int("rows", 10_000_000, "how many rows BenchmarkLoad loads")

// BenchmarkLoad loads one table, whose dump has about 100 bytes for each row, and builds its primary key.
func BenchmarkLoad(b *testing.B) {
	path := filepath.Join(b.TempDir(), "dump.sql")
	run(b, "", "pg_dump", "--no-owner", "--file", path, single(b, fmt.Sprintf(`
		CREATE TABLE orders (event_id bigint, id bigint, placed timestamptz, cents int, buyer text);
		INSERT INTO orders SELECT n::bigint * 7919 %% 100003, n, now() + n * interval '1 s', n %% 20000, md5(n::text) || '@example.com'
		FROM generate_series(1, %d) n;
		ALTER TABLE orders ADD PRIMARY KEY (event_id, id)`, *rows)))
	for b.Loop() {
		cluster := devtest.Start(b, dev.Options{Shards: 8, Routers: 1, Direct: true})
		dump, err := os.Open(path)
		require.NoError(b, err)
		began := time.Now()
		load := move.Load{URL: cluster.URL(0), Dump: dump, Keys: []move.Key{{Table: "public.orders", Column: "event_id"}}, Progress: os.Stdout}
		require.NoError(b, load.Run(b.Context()))
		b.ReportMetric(float64(*rows)/time.Since(began).Seconds(), "rows/s")
		require.NoError(b, dump.Close())
		require.Equal(b, fmt.Sprintln(*rows), psql(b, cluster.URL(0), "SELECT count(*) FROM orders"))
	}
}
