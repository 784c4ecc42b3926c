package frontend

import (
	"crypto/tls"
	"net"
	"runtime"

	"zoneproof/internal/cpu"
	"zoneproof/internal/socket"
)

// A lost zone's clients all log in at once. Answering a TLS hello is most of the work, so
// hellos take turns, oldest first. The first clients are then served long before the last,
// and sessions and front doors' checks don't wait behind them all.
var turns = make(chan struct{}, max(cpu.Cores()/2, 1))

// turnTaker is the connection under a TLS server. It never holds a turn while it waits for its peer.
type turnTaker struct {
	socket.Bundler
	holding bool
}

// secure runs the server's side of a TLS handshake over conn.
func (s *server) secure(c *Client, conn net.Conn) (*tls.Conn, error) {
	taker := &turnTaker{Bundler: socket.Bundler{Conn: conn}}
	defer taker.endTurn()
	secured := tls.Server(taker, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if colleague := s.colleagueTLS(hello); colleague != nil {
			return colleague, nil
		}
		turns <- struct{}{}
		taker.holding = true
		runtime.Gosched() // with few threads, the others would otherwise queue for those, ahead of everything
		return s.tls, nil
	}, SessionTicketsDisabled: true})
	c.use(secured)
	return secured, secured.Handshake()
}

// Write ends the turn, since a server answers a hello before it reads again.
func (t *turnTaker) Write(p []byte) (int, error) {
	t.endTurn()
	return t.Bundler.Write(p)
}

func (t *turnTaker) endTurn() {
	if t.holding {
		t.holding = false
		<-turns
	}
}
