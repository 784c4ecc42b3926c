package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/handshake"
)

func TestClientsThatStallOrFailInAHandshakeKeepNobodyWaiting(t *testing.T) {
	r := startRouter(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), handshakeTimeout/2)
	defer cancel()
	errStalled := errors.New("stalled")
	for range cap(turns) + 1 {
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
