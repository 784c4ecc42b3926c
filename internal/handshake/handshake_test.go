package handshake_test

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/handshake"
)

// script is a client that sends each piece once the last has been read.
type script struct {
	pieces []string
	heard  string
}

func (s *script) HasUnread() bool { return s.pieces[0] != "" }

func (s *script) Peek() (byte, error) { return s.pieces[0][0], nil }

func (s *script) Take(n int) ([]byte, error) {
	if !s.HasUnread() {
		s.pieces = s.pieces[1:]
	}
	if len(s.pieces) == 0 || len(s.pieces[0]) < n {
		return nil, io.ErrUnexpectedEOF
	}
	taken := s.pieces[0][:n]
	s.pieces[0] = s.pieces[0][n:]
	return []byte(taken), nil
}

func (s *script) Answer(answer byte) error {
	s.heard += string(answer)
	return nil
}

func (s *script) Secure(bool) error {
	s.pieces[0], s.heard = "", s.heard+"+"
	return nil
}

func TestEncryptionIsSettledOnceAndNothingPlainCrossesIt(t *testing.T) {
	packet := func(code uint32, body string) string {
		return string(handshake.Packet{Code: code, Body: []byte(body)}.Encode())
	}
	const hello = "\x16\x03\x01\x02"
	askTLS, askGSS, startup := packet(1234<<16|5679, ""), packet(1234<<16|5680, ""), packet(3<<16, "user")
	for _, c := range []struct {
		encryption     handshake.Encryption
		pieces         []string
		heard, refusal string
	}{
		{handshake.OffersTLS, []string{startup}, "", ""},
		{handshake.OffersTLS, []string{askGSS, askTLS, startup}, "NS+", ""},
		{handshake.OffersTLS, []string{hello, startup}, "+", ""},
		{handshake.OffersNone, []string{askTLS, askGSS, startup}, "NN", ""},
		{handshake.OffersNone, []string{hello}, "", "invalid length"},
		{handshake.OffersNone, []string{askTLS, askTLS}, "N", "negotiated already"},
		{handshake.OffersTLS, []string{askTLS, askGSS}, "S+", "negotiated already"},
		{handshake.OffersTLS, []string{hello, askTLS}, "+", "negotiated already"},
		{handshake.Settled, []string{askTLS}, "", "negotiated already"},
		{handshake.OffersTLS, []string{askTLS + startup}, "", "unencrypted data"},
		{handshake.OffersTLS, []string{string(binary.BigEndian.AppendUint32(nil, 7))}, "", "invalid length"},
		{handshake.OffersTLS, []string{askTLS}, "S+", "EOF"},
	} {
		client := &script{pieces: c.pieces}
		got, err := handshake.Negotiate(client, c.encryption)
		require.Equal(t, c.heard, client.heard)
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, startup, string(got.Encode()))
	}
}
