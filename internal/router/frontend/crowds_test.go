package frontend

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/wire"
)

func connectRaw(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestAFullRouterAnswersChecksAndKeepsItsSessions(t *testing.T) {
	r := startRouter(t, 1)
	session := connect(t, r.url(""))
	// Each of the crowd is in its handshake, or refused, before the next comes.
	for range 2 * limitsFor(1, fileLimit()).connections {
		conn := connectRaw(t, r.address)
		_, err := conn.Write(binary.BigEndian.AppendUint32([]byte{0, 0, 0, 8}, 80877103)) // asks for TLS
		require.NoError(t, err)
		_, _ = conn.Read(make([]byte, 1))
	}
	check := connectRaw(t, r.address)
	_, err := fmt.Fprint(check, "GET /readyz HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(check), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, <-run(t, session, "who"))
}

func TestStalledSendersGiveUpTheRoomForLargeMessages(t *testing.T) {
	r := startRouter(t, 0)
	large := strings.Repeat("x", 2*modestBytes)
	var stalled []net.Conn
	for range largeMessagesBytes / wire.MaxMessageBytes {
		conn := connect(t, r.url("sslmode=disable")).Conn()
		// No socket holds so much, so the router has begun to read the message.
		_, err := conn.Write(append(binary.BigEndian.AppendUint32([]byte{'Q'}, wire.MaxMessageBytes), make([]byte, 48<<20)...))
		require.NoError(t, err)
		stalled = append(stalled, conn)
	}
	other := connect(t, r.url(""))
	require.Eventually(t, func() bool { return <-run(t, other, large) == nil }, 30*time.Second, 100*time.Millisecond)
	require.NoError(t, stalled[0].SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.Copy(io.Discard, stalled[0])
	require.NoError(t, err, "the first to stall has lost its connection")
}

func TestClientsThatReadNoAnswerGiveUpTheRoomForLargeMessages(t *testing.T) {
	r := startRouter(t, 0)
	message := append(binary.BigEndian.AppendUint32([]byte{'Q'}, wire.MaxMessageBytes), bytes.Repeat([]byte{'!'}, wire.MaxMessageBytes-lengthBytes)...)
	for range largeMessagesBytes / wire.MaxMessageBytes {
		_, err := connect(t, r.url("sslmode=disable")).Conn().Write(message)
		require.NoError(t, err)
	}
	other, large := connect(t, r.url("")), strings.Repeat("x", 2*modestBytes)
	require.Eventually(t, func() bool { return <-run(t, other, large) == nil }, 30*time.Second, 100*time.Millisecond)
}

type crashingCluster struct{ Cluster }

func (crashingCluster) LatestCatalog(context.Context) *catalog.Catalog { panic("a bug") }
func (crashingCluster) Contact() context.Context                       { return context.Background() }

func TestACrashedHandshakeEndsAlone(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go Serve(t.Context(), listener, Config{Identity: identity(t), Cluster: crashingCluster{}, Log: slog.New(slog.DiscardHandler)}, nil)
	for range 2 {
		requireRefused(t, "XX000", "postgres://buyer@"+listener.Addr().String()+"/tickets")
	}
}
