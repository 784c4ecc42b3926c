package frontend

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"zoneproof/internal/handshake"
)

const (
	// A client has stalled once its large message is so far behind the least rate.
	stallAfter          = 2 * time.Second
	leastBytesPerSecond = 256 << 10
	modestBytes         = 4 << 20
	// evictionWait is how long a stalled client's session may take to give its room back.
	evictionWait = lastWords + time.Second
)

// room is the memory that all clients share for large messages. A client that
// stalls in the middle of one, or of its answer, loses its connection when another needs the room.
type room struct {
	// A message of up to modestBytes may take from spare instead, since a few of the
	// largest can fill bytes for as long as they wait for a lock.
	bytes, spare *semaphore.Weighted

	mu sync.Mutex
	// due is when each reader that is waited for will have stalled.
	due map[*Reader]time.Time
}

func newRoom(bytes int64) *room {
	return &room{bytes: semaphore.NewWeighted(bytes), spare: semaphore.NewWeighted(bytes / 4), due: map[*Reader]time.Time{}}
}

// reserve returns what the size is to be given back to, or nil if there was no room.
func (r *room) reserve(size int64) *semaphore.Weighted {
	switch {
	case r.bytes.TryAcquire(size):
		return r.bytes
	case size <= modestBytes && r.spare.TryAcquire(size):
		return r.spare
	case !r.evictStalled():
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), evictionWait)
	defer cancel()
	if r.bytes.Acquire(ctx, size) != nil {
		return nil
	}
	return r.bytes
}

func (r *room) evictStalled() (found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for reader, due := range r.due {
		if time.Now().After(due) {
			reader.stop()
			delete(r.due, reader) // or the next stop would put its end off
			found = true
		}
	}
	return found
}

// receiving watches a reader until done is called.
func (r *room) receiving(reader *Reader) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due[reader] = time.Now().Add(stallAfter)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.due, reader)
	}
}

// received earns a watched reader more time.
func (r *room) received(reader *Reader, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	left := max(r.due[reader].Sub(now), 0) + time.Duration(bytes)*time.Second/leastBytesPerSecond
	r.due[reader] = now.Add(min(left, stallAfter))
}

// answer writes to the client. A message keeps its room until it is answered.
func (c *Client) answer(data []byte) (written int, err error) {
	if c.reserved == 0 {
		return handshake.Write(c.conn, data)
	}
	for piece := range slices.Chunk(data, leastBytesPerSecond) {
		done := c.large.receiving(&c.Reader)
		n, err := handshake.Write(c.conn, piece)
		done()
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
