package frontend

import (
	"crypto/tls"
	"runtime"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// BenchmarkIdleClient reports the memory that each idle TLS client holds in the
// frontend. Of the client's own end it keeps only the socket.
func BenchmarkIdleClient(b *testing.B) {
	r := startRouter(b, 0)
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	before := inUse()
	for b.Loop() {
		conn, err := pgconn.Connect(b.Context(), r.url("sslmode=require"))
		require.NoError(b, err)
		require.NoError(b, conn.Exec(b.Context(), "who").Close())
		socket := conn.Conn().(*tls.Conn).NetConn()
		b.Cleanup(func() { _ = socket.Close() })
	}
	b.ReportMetric((inUse()-before)/float64(b.N), "B/client")
}
