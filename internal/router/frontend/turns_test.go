package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/cpu"
	"zoneproof/internal/handshake"
	"zoneproof/internal/terse"
)

func TestClientsThatStallOrFailInAHandshakeKeepNobodyWaiting(t *testing.T) {
	r := startRouter(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout/2)
	defer cancel()
	errStalled := errors.New("stalled")
	for range cpu.Cores() + 1 {
		for _, config := range []*tls.Config{
			{NextProtos: []string{"unknown"}},
			{NextProtos: []string{handshake.ALPN}, VerifyConnection: func(tls.ConnectionState) error { return errStalled }},
		} {
			conn, err := net.Dial("tcp", r.address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			config.InsecureSkipVerify = true
			require.Error(t, tls.Client(&firstWriteOnly{Conn: conn}, config).HandshakeContext(ctx))
			require.NoError(t, ctx.Err())
		}
	}
	conn, err := pgconn.Connect(ctx, r.url("sslmode=require"))
	require.NoError(t, err)
	require.NoError(t, conn.Close(ctx))
}

// firstWriteOnly sends a TLS client's hello, and nothing after it.
type firstWriteOnly struct {
	net.Conn
	written bool
}

func (c *firstWriteOnly) Write(p []byte) (int, error) {
	if c.written {
		return len(p), nil
	}
	c.written = true
	return c.Conn.Write(p)
}

// Each client gives up after a second and tries again, and the router needs five to serve them all.
func TestAnImpatientCrowdGetsItsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, work, patience = 1000, 5 * time.Millisecond, time.Second
		q, began := &turnQueue{free: 1}, time.Now()
		var crowd, hellos sync.WaitGroup
		var admitted, wasted atomic.Int64
		for i := range clients {
			crowd.Go(func() {
				for time.Sleep(time.Duration(i) * patience / clients); time.Since(began) < 2*clients*work; time.Sleep(time.Duration(i%200) * time.Millisecond) {
					leaves, answered := time.Now().Add(patience), make(chan struct{})
					gone := func() bool { return time.Now().After(leaves) }
					hellos.Go(func() {
						if q.take(gone) {
							wasted.Add(terse.Choose[int64](gone(), 1, 0))
							time.Sleep(work)
							q.give()
							time.Sleep(100 * time.Millisecond) // the rest of the login
							close(answered)
						}
					})
					select {
					case <-answered:
						admitted.Add(1)
						return
					case <-time.After(patience):
					}
				}
			})
		}
		crowd.Wait()
		hellos.Wait()
		require.EqualValues(t, clients, admitted.Load())
		require.Zero(t, wasted.Load())
		require.Equal(t, 1, q.free)
	})
}
