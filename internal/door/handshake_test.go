package door_test

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// strictEnd makes TLS fail at the socket's end, as OpenSSL does. Go would take that for the end of TLS.
type strictEnd struct{ net.Conn }

func (s strictEnd) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if errors.Is(err, io.EOF) {
		err = errors.New("the socket ended before TLS did")
	}
	return n, err
}

func testCancelEndsTLS(t *testing.T, r *rig) {
	for _, server := range []string{r.url, r.URL(0)} {
		session := r.connect(t, server)
		address, err := url.Parse(server)
		require.NoError(t, err)
		for _, pid := range []uint32{session.PID(), session.PID() + 1} { // a door passes the second on
			raw, err := net.Dial("tcp", address.Host)
			require.NoError(t, err)
			require.NoError(t, raw.SetDeadline(time.Now().Add(time.Minute)))
			require.NoError(t, binary.Write(raw, binary.BigEndian, []uint32{8, 1234<<16 | 5679}))
			_, err = io.ReadFull(raw, make([]byte, 1))
			require.NoError(t, err)

			secured := tls.Client(strictEnd{raw}, &tls.Config{InsecureSkipVerify: true})
			request, err := (&pgproto3.CancelRequest{ProcessID: pid, SecretKey: session.SecretKey()}).Encode(nil)
			require.NoError(t, err)
			_, err = secured.Write(request)
			require.NoError(t, err)
			answer, err := io.ReadAll(secured)
			assert.NoError(t, err, address.Host)
			assert.Empty(t, answer)
			require.NoError(t, raw.Close())
		}
	}
}
