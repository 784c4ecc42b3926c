package serve_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/wire"
)

const benchClients = 32

// benchmark leaves out the gate and the network. Its go-µs include the test's
// own router, and its pg-µs are those of the clients' backends.
func benchmark(b *testing.B, key func(client int) int, steps func(k int) []wire.Step) {
	n := startNode(b, benchClients)
	n.must(query(fmt.Sprintf("INSERT INTO t SELECT k, 0 FROM generate_series(3, %d) k", benchClients)))
	n.awaitInertReads()
	n.seat.free = true
	var left atomic.Int64
	run := func(requests int) {
		left.Store(int64(requests))
		done := make(chan struct{})
		for client := range benchClients {
			go func() {
				defer func() { done <- struct{}{} }()
				k := key(client + 1)
				x, mine := n.begin(func(o *wire.Open) { o.Scope, o.Key = wire.OneKey, uint64(k) }), steps(k)
				for left.Add(-1) >= 0 {
					x.reopen().conn.Send(wire.KindRequest, &wire.Request{
						Stream: x.id, Open: x.open, Catalog: x.catalog, Steps: mine, End: wire.Commit, Tag: x.tag,
					})
					if reply := <-x.inbox; reply.Outcome != wire.Done {
						b.Errorf("%+v", reply)
					}
				}
			}()
		}
		for range benchClients {
			<-done
		}
	}
	run(100 * benchClients)
	ownBefore, backendsBefore := ownCPU(b), n.backendCPU()
	b.ReportAllocs()
	b.ResetTimer()
	run(b.N)
	b.StopTimer()
	b.ReportMetric(float64((ownCPU(b)-ownBefore).Microseconds())/float64(b.N), "go-µs/op")
	b.ReportMetric(float64((n.backendCPU()-backendsBefore).Microseconds())/float64(b.N), "pg-µs/op")
}

// reopen reuses the inbox for a new stream.
func (x *txn) reopen() *txn {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.replies, x.id)
	x.lastID++
	x.id = wire.StreamID(x.lastID)
	x.replies[x.id] = x.inbox
	return x
}

func ownCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (n *node) backendCPU() (total time.Duration) {
	for _, row := range pgtest.Query(n.t, n.admin, "SELECT pid FROM pg_stat_activity WHERE usename = 'app'") {
		stat, err := os.ReadFile("/proc/" + row[0] + "/schedstat")
		require.NoError(n.t, err)
		ran, err := time.ParseDuration(strings.Fields(string(stat))[0] + "ns")
		require.NoError(n.t, err)
		total += ran
	}
	return total
}

func ownRow(client int) int { return client }

func BenchmarkPointRead(b *testing.B) {
	benchmark(b, ownRow, func(k int) []wire.Step { return prepared("SELECT n FROM t WHERE k = $1", fmt.Sprint(k)) })
}

func BenchmarkCommit(b *testing.B) { benchmark(b, ownRow, increment) }

func BenchmarkHotRow(b *testing.B) { benchmark(b, func(int) int { return 1 }, increment) }

func BenchmarkThousandRows(b *testing.B) {
	benchmark(b, ownRow, func(k int) []wire.Step { return prepared("SELECT generate_series($1, $1 + 999)", fmt.Sprint(k)) })
}
