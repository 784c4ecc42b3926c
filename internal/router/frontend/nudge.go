package frontend

import (
	"errors"
	"os"
	"sync"
	"time"
)

// nudging lets another goroutine end a client's wait for input, and harm nothing.
type nudging struct {
	mu sync.Mutex
	// stopped says that reading has ended for good.
	waiting, nudged, stopped bool
}

// Nudge ends the present AwaitInput, or else the next. It may be called from any goroutine.
func (c *Client) Nudge() {
	n := &c.nudging
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.nudged = true; n.waiting {
		_ = c.raw.SetReadDeadline(time.Now()) // it fails only on a closed connection
	}
}

// AwaitInput reports whether a Nudge came before a message began. Otherwise Read should follow, which repeats any error.
func (c *Client) AwaitInput() (nudged bool) {
	n := &c.nudging
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.nudged {
		n.waiting = true
		n.mu.Unlock()
		c.release()
		err := c.fill(1)
		n.mu.Lock()
		if n.waiting = false; n.nudged && !n.stopped {
			_ = c.raw.SetReadDeadline(time.Time{})
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	nudged, n.nudged = n.nudged && !n.stopped, false
	return nudged
}
