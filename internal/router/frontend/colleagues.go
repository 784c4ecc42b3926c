package frontend

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/notary"
	"zoneproof/internal/router/question"
)

const (
	// CancelPurpose carries one byte for a length, and then the body of a CancelRequest.
	CancelPurpose link.Purpose = "zoneproof-cancel/1"
	passTimeout                = 2 * time.Second
)

// Colleagues are the cluster's own processes, which open with TLS and name another protocol.
type Colleagues struct {
	// TLS verifies them, and names the protocols that they may speak.
	TLS    *tls.Config
	Answer func(io.Writer) error
	// Questions answers those of question.Purpose.
	Questions func(io.ReadWriter) error
	Notary    *notary.Notary
	// PassCancel gives a request to the router with that index.
	PassCancel func(ctx context.Context, router int, request []byte)
}

// colleagueTLS also knows doors. It returns nil for a client.
func (s *server) colleagueTLS(hello *tls.ClientHelloInfo) *tls.Config {
	if s.doors != nil && slices.Equal(hello.SupportedProtos, s.doors.TLS.NextProtos) {
		return s.doors.TLS
	}
	if s.Colleagues != nil && len(hello.SupportedProtos) == 1 && slices.Contains(s.Colleagues.TLS.NextProtos, hello.SupportedProtos[0]) {
		return s.Colleagues.TLS
	}
	return nil
}

func (s *server) answerColleague(c *Client, purpose link.Purpose) error {
	if purpose == question.Purpose {
		return s.Colleagues.Questions(c.conn)
	}
	if purpose == notary.Purpose {
		return s.Colleagues.Notary.Serve(c.conn)
	}
	if purpose != CancelPurpose {
		return s.Colleagues.Answer(c.conn)
	}
	length, err := c.take(1)
	if err != nil {
		return err
	}
	request, err := c.take(int(length[0]))
	if err == nil {
		s.cancelHere(request)
	}
	return err
}

// cancel acts on a client's request. That comes on a new connection, which a
// balancer may have given to any router, so the process ID says whose it is.
func (s *server) cancel(ctx context.Context, request []byte) {
	if len(request) < processBytes || len(request) > processBytes+longSecretBytes || s.cancelHere(request) {
		return
	}
	if owner := int(binary.BigEndian.Uint32(request) % routerSlots); owner != s.Index && s.Colleagues != nil {
		ctx, cancel := context.WithTimeout(ctx, passTimeout)
		defer cancel()
		s.Colleagues.PassCancel(ctx, owner, request)
	}
}

// cancelHere says whether the session is this process's own.
func (s *server) cancelHere(request []byte) bool {
	known := s.cancels.cancel(request)
	if !known && s.Siblings != nil {
		s.Siblings.forward(request)
	}
	return known
}
