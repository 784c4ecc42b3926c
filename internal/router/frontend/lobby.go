package frontend

import (
	"container/list"
	"io"
	"sync"
)

// lobby holds the connections that have no session yet, oldest first. When the router has no
// room for another, the oldest gives way. The newcomer may be a front door's check, and
// refusing those would cost the router all of its sessions.
type lobby struct {
	mu      sync.Mutex
	waiting list.List
}

// enter returns a function that ends the stay, and may be repeated.
func (l *lobby) enter(conn io.Closer) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := l.waiting.PushBack(conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
	}
}

// evict closes the oldest connection, and reports whether there was one.
func (l *lobby) evict() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := l.waiting.Front()
	if oldest != nil {
		_ = l.waiting.Remove(oldest).(io.Closer).Close() // its own goroutine reports the end
	}
	return oldest != nil
}
