package differential

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var benchRows = flag.Int("rows", 1_000_000, "rows in the benchmark's table")

// NEW is another number each time, in a simple query. The others are prepared.
var timedQueries = [][2]string{
	{"count", "SELECT count(*) FROM events"},
	{"count, new literal", "SELECT count(*) FROM events WHERE id <> NEW"},
	{"count, new shape", "SELECT count(*) FROM events /* NEW */"},
	{"few groups", "SELECT kind, avg(amount), max(at) FROM events GROUP BY kind ORDER BY kind"},
	{"few groups, new literal", "SELECT kind, avg(amount), max(at) FROM events WHERE id <> NEW GROUP BY kind ORDER BY kind"},
	{"top groups", "SELECT visitor, sum(amount) FROM events GROUP BY visitor ORDER BY 2 DESC, 1 LIMIT 10"},
	{"top keys", "SELECT k, sum(amount) FROM events GROUP BY k ORDER BY 2 DESC, 1 LIMIT 10"},
	{"count distinct", "SELECT count(DISTINCT visitor) FROM events"},
	{"distinct", "SELECT DISTINCT visitor FROM events"},
	{"newest", "SELECT * FROM events ORDER BY at DESC, id DESC LIMIT 20"},
	{"newest, new literal", "SELECT * FROM events WHERE id <> NEW ORDER BY at DESC, id DESC LIMIT 20"},
	{"all by key", "SELECT * FROM events ORDER BY k, id"},
	{"all by text", "SELECT * FROM events ORDER BY name"},
	{"all by ICU text", "SELECT * FROM events ORDER BY title"},
}

// BenchmarkQueries reports the median time of one client's queries, on four shards and on the stock server.
func BenchmarkQueries(b *testing.B) {
	w := startServers(b, 4).twins(b, "public")
	w.fillEvents(*benchRows)
	for _, query := range timedQueries {
		b.Run(query[0], func(b *testing.B) {
			var ours, stock []time.Duration
			for b.Loop() {
				ours, stock = append(ours, w.cluster.timed(query[1])), append(stock, w.stock.timed(query[1]))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(medianMillis(ours), "ms")
			b.ReportMetric(medianMillis(stock), "stock-ms")
		})
	}
}

func medianMillis(times []time.Duration) float64 {
	slices.Sort(times)
	return times[len(times)/2].Seconds() * 1000
}

func (c client) timed(sql string) time.Duration {
	ctx := c.t.Context()
	if strings.Contains(sql, "NEW") {
		began := time.Now()
		require.NoError(c.t, c.conn.Exec(ctx, strings.Replace(sql, "NEW", strconv.Itoa(*benchRows+1+began.Nanosecond()), 1)).Close())
		return time.Since(began)
	}
	_, err := c.conn.Prepare(ctx, "", sql, nil)
	require.NoError(c.t, err)
	began := time.Now()
	_, err = c.conn.ExecPrepared(ctx, "", nil, nil, nil).Close()
	require.NoError(c.t, err)
	return time.Since(began)
}
