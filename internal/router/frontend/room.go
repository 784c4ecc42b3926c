package frontend

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A client has stalled once its large message is so far behind the least rate.
	stallAfter          = 2 * time.Second
	leastBytesPerSecond = 256 << 10
	// evictionWait is how long a stalled client's session may take to give its room back.
	evictionWait = lastWords + time.Second
)

// room is the memory that all clients share for large messages. A client that
// stalls in the middle of one, or of its answer, loses its connection when another needs the room.
type room struct {
	bytes *semaphore.Weighted

	mu sync.Mutex
	// due is when each reader that is waited for will have stalled.
	due map[*Reader]time.Time
}

func newRoom(bytes int64) *room {
	return &room{bytes: semaphore.NewWeighted(bytes), due: map[*Reader]time.Time{}}
}

// reserve reports whether there was room.
func (r *room) reserve(size int64) bool {
	if r.bytes.TryAcquire(size) {
		return true
	}
	if !r.evictStalled() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), evictionWait)
	defer cancel()
	return r.bytes.Acquire(ctx, size) == nil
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

// answers is a client's connection as its Writer sees it. A message keeps its room until it is answered.
type answers struct{ client *Client }

func (a answers) Write(data []byte) (written int, err error) {
	c := a.client
	if c.reserved == 0 {
		return c.conn.Write(data)
	}
	for piece := range slices.Chunk(data, leastBytesPerSecond) {
		done := c.large.receiving(&c.Reader)
		n, err := c.conn.Write(piece)
		done()
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
