package door

import (
	"net"
	"sync"
	"time"

	"zoneproof/internal/door/protocol"
)

// lastWords is how long a client has to take what was sent before a close.
const lastWords = time.Second

// outbox is a client's connection with a Write that never waits, since a link's reader calls it. The lane's window bounds what it holds.
type outbox struct {
	net.Conn
	// try writes what the connection has room for.
	try        func([]byte) int
	closeWrite func() error

	mu sync.Mutex
	// pending is being written by a goroutine, unless it is empty. That calls progress after each piece, and then after the last.
	pending        []byte
	progress, then func()
	draining       sync.WaitGroup
}

func (o *outbox) Write(data []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	rest := data
	if len(o.pending) == 0 && len(data) > 0 {
		if rest = data[o.try(data):]; len(rest) > 0 {
			o.draining.Go(o.drain)
		}
	}
	o.pending = append(o.pending, rest...)
	return len(data), nil
}

func (o *outbox) drain() {
	for written, last := 0, false; !last; {
		o.mu.Lock()
		o.pending = o.pending[written:]
		piece, progress, then := o.pending[:min(len(o.pending), protocol.CreditBytes)], o.progress, o.then
		if last = len(piece) == 0; last {
			o.pending = nil
		}
		o.mu.Unlock()
		progress()
		if last {
			then()
		} else if _, err := o.Conn.Write(piece); err != nil {
			_ = o.Close() // its reader then ends the session
		}
		written = len(piece)
	}
}

func (o *outbox) onProgress(progress func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.progress = progress
}

func (o *outbox) unwritten() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.pending)
}

// SetWriteDeadline does nothing, since Write never waits. TLS sets one as it ends, which would cut off what is pending.
func (*outbox) SetWriteDeadline(time.Time) error { return nil }

// CloseWrite lets the client read to the end. Closing a socket that has unread input resets it, which can destroy the last answer on its way.
func (o *outbox) CloseWrite() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.then = func() {
		_ = o.closeWrite() // both fail only on a closed connection
		_ = o.SetReadDeadline(time.Now().Add(lastWords))
	}
	_ = o.Conn.SetWriteDeadline(time.Now().Add(10 * lastWords))
	if len(o.pending) == 0 {
		o.then()
	}
	return nil
}
