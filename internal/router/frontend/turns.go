package frontend

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/cpu"
	"zoneproof/internal/socket"
)

// A lost zone's clients all log in at once. Answering a TLS hello is most of the work, so hellos take turns. Some
// clients are then served long before the rest, and sessions and front doors' checks don't wait behind them all.
var turns = &turnQueue{free: max(cpu.Cores()/2, 1)}

const (
	// shortQueue is how long the oldest hello may have waited and still come first. Beyond that the newest does,
	// or every turn would go to a client that is about to give up, and their retries would keep the queue that long.
	shortQueue = 250 * time.Millisecond
	// goneInterval is how often one that waits looks whether its client has left.
	goneInterval = 500 * time.Millisecond
)

var errGone = errors.New("the client left, or ran out of time, before its turn")

// turnQueue has no bound of its own, since the lobby has one.
type turnQueue struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of *waitingHello, the oldest first
}

type waitingHello struct {
	since time.Time
	// turn is closed under the queue's lock.
	turn chan struct{}
}

// take reports whether it has got a turn. It takes none for a client that is gone, or is past the handshake's time.
func (q *turnQueue) take(gone func() bool) bool {
	place, h := q.enter()
	if h == nil {
		return true
	}
	look := time.NewTicker(goneInterval)
	defer look.Stop()
	for time.Since(h.since) < handshakeTimeout && !gone() {
		select {
		case <-look.C:
		case <-h.turn:
			if !gone() {
				return true
			}
		}
	}
	q.leave(place, h)
	return false
}

// enter returns no hello if a turn was free.
func (q *turnQueue) enter() (*list.Element, *waitingHello) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.free > 0 {
		q.free--
		return nil, nil
	}
	h := &waitingHello{since: time.Now(), turn: make(chan struct{})}
	return q.waiting.PushBack(h), h
}

func (q *turnQueue) leave(place *list.Element, h *waitingHello) {
	q.mu.Lock()
	q.waiting.Remove(place)
	q.mu.Unlock()
	if chans.Closed(h.turn) {
		q.give()
	}
}

// give ends a turn.
func (q *turnQueue) give() {
	q.mu.Lock()
	defer q.mu.Unlock()
	next := q.waiting.Front()
	if next == nil {
		q.free++
		return
	}
	if time.Since(next.Value.(*waitingHello).since) > shortQueue {
		next = q.waiting.Back()
	}
	close(q.waiting.Remove(next).(*waitingHello).turn)
}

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
		if taker.holding = turns.take(c.Gone); !taker.holding {
			return nil, errGone
		}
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
		turns.give()
	}
}
