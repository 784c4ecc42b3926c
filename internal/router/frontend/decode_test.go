package frontend

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zoneproof/internal/catalog"
	"zoneproof/internal/wire"
)

func TestStartupSettings(t *testing.T) {
	packet := "user\x00buyer\x00TimeZone\x00UTC\x00" +
		"options\x00 -c zoneproof.token=a=b  --search-path=x,\\ y\t-cA=\\\\ -c zoneproof.admin=ON\x00\x00"
	start, err := parseStartup(pgproto3.ProtocolVersion30, []byte(packet))
	require.NoError(t, err)
	require.Equal(t, &startup{user: "buyer", database: "buyer", adminOnly: true, settings: []wire.Setting{
		{Name: "zoneproof.token", Value: "a=b"}, {Name: "search_path", Value: "x, y"}, {Name: "a", Value: `\`}, {Name: "timezone", Value: "UTC"},
	}}, start)

	for packet, code := range map[string]string{
		"": "08P01", "user\x00buyer\x00": "08P01", "user\x00\x00": "08P01",
		"options\x00-c\x00\x00": "42601", "options\x00--name\x00\x00": "42601", "options\x00a=b\x00\x00": "42601",
		"zoneproof.admin\x00maybe\x00\x00": "22023",
	} {
		_, err := parseStartup(pgproto3.ProtocolVersion30, []byte(packet))
		requireCode(t, code, err)
	}
	_, err = parseStartup(2<<16, nil)
	requireCode(t, "0A000", err)
}

func message(kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(lengthBytes+len(body))), body...)
}

func TestReaderReturnsWhatTheWriterWrote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOf(rapid.OneOf(rapid.IntRange(0, 2*idleBytes), rapid.IntRange(0, 2*largeBytes))).Draw(t, "sizes")
		var stream bytes.Buffer
		w := Writer{sink: &stream}
		for i, size := range sizes {
			w.Write(message(byte(i), bytes.Repeat([]byte{byte(i)}, size)))
		}
		require.NoError(t, w.Flush())

		r := Reader{source: iotest.DataErrReader(&stream), large: newRoom(2 * largeBytes)}
		if rapid.Bool().Draw(t, "whole") {
			r.source = &stream
		}
		for i, size := range sizes {
			kind, body, err := r.Read()
			require.NoError(t, err)
			require.Equal(t, byte(i), kind)
			require.Equal(t, bytes.Repeat([]byte{byte(i)}, size), body)
		}
		require.False(t, r.Buffered())
		_, _, err := r.Read()
		require.ErrorIs(t, err, io.EOF)
		require.LessOrEqual(t, cap(r.buffer), busyBytes, "an idle reader is small")
	})
}

func TestLargeMessagesShareABudget(t *testing.T) {
	budget, large := newRoom(3*largeBytes), message('Q', make([]byte, 2*largeBytes))
	first := Reader{source: bytes.NewReader(large), large: budget}
	second := Reader{source: bytes.NewReader(bytes.Repeat(large, 2)), large: budget}
	_, _, err := first.Read()
	require.NoError(t, err)
	_, _, err = second.Read()
	requireCode(t, "40001", err)
	first.release()
	_, _, err = second.Read()
	require.NoError(t, err)
}

func TestTheLargestMessagesLeaveRoomForModestOnes(t *testing.T) {
	budget := newRoom(largeMessagesBytes)
	for range largeMessagesBytes / wire.MaxMessageBytes {
		require.NotNil(t, budget.reserve(wire.MaxMessageBytes)) // as if they waited for a lock
	}
	require.Nil(t, budget.reserve(modestBytes+1))
	const count = 20
	modest := Reader{source: bytes.NewReader(bytes.Repeat(message('Q', make([]byte, modestBytes)), count)), large: budget}
	for range count {
		_, _, err := modest.Read()
		require.NoError(t, err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(append(message('P', []byte("body")), message('S', nil)...))
	f.Add([]byte{'Q', 0x03, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		r := Reader{source: bytes.NewReader(input), large: newRoom(largeMessagesBytes)}
		for rest := input; ; {
			buffered := r.Buffered()
			kind, body, err := r.Read()
			require.LessOrEqual(t, cap(r.buffer), 2*max(len(input), idleBytes), "a length alone takes no memory")
			if err != nil {
				require.False(t, buffered && errors.Is(err, io.EOF), "Buffered promised a message")
				return
			}
			var found bool
			rest, found = bytes.CutPrefix(rest, message(kind, body))
			require.True(t, found)
		}
	})
}

// scripted is a local client that sends fixed bytes and reads nothing.
type scripted struct {
	net.Conn
	input io.Reader
}

func (s scripted) Read(p []byte) (int, error)     { return s.input.Read(p) }
func (scripted) Write(p []byte) (int, error)      { return len(p), nil }
func (scripted) RemoteAddr() net.Addr             { return &net.TCPAddr{IP: net.IPv6loopback} }
func (scripted) SetWriteDeadline(time.Time) error { return nil }

// No fixed bytes can log in, since the server's nonce is new each time.
func FuzzHandshake(f *testing.F) {
	var login []byte
	for _, m := range []pgproto3.FrontendMessage{
		&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion32, Parameters: map[string]string{"user": "buyer", "options": `-c a=\ b --c=d`}},
		&pgproto3.SASLInitialResponse{AuthMechanism: plainMechanism, Data: []byte("n,,n=,r=nonce")},
		&pgproto3.SASLResponse{Data: []byte("c=biws,r=nonce,p=AAAA")},
	} {
		login, _ = m.Encode(login)
	}
	cancel, _ := (&pgproto3.CancelRequest{ProcessID: 1, SecretKey: []byte("abcd")}).Encode(nil)
	f.Add(login)
	f.Add(cancel)
	r := &router{contact: context.Background()}
	r.known.Store(&catalog.Catalog{Database: "buyer", Roles: []catalog.Role{{Name: "buyer", Verifier: verifier(f, "secret")}}})
	s := &server{Config: Config{Counts: new(Counts), Cluster: r}, limits: limits{clients: 1}, auth: newAuthenticator(identity(f)), tls: &tls.Config{}}
	f.Fuzz(func(t *testing.T, input []byte) {
		require.Error(t, s.handshake(t.Context(), newClient(scripted{input: bytes.NewReader(input)}, nil)))
	})
}
