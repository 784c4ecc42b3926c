package backend

import (
	"errors"
	"io"
	"syscall"
	"time"

	"zoneproof/internal/chans"
)

const (
	// bufferedBytes is well over what PostgreSQL keeps unsent of a message as it goes on to its next task.
	bufferedBytes = 64 << 10
	exitWait      = 5 * time.Second
	exitPoll      = 2 * time.Millisecond
)

// unread is the header of a message that Next gave up on.
type unread struct {
	kind byte
	size int
}

// DiedWriting follows Terminate. It reports whether the backend provably ran nothing of its
// pipeline past the message that Next found too large, or had no room for. The message's size is
// no proof of that, since a socket can be given room for all of it.
func (c *Conn) DiedWriting() bool {
	switch c.unread.kind {
	case 0:
		return false
	case 'E':
		return true
	}
	// Reading sooner would let it go on.
	for deadline := time.Now().Add(exitWait); c.process.Signal(syscall.Signal(0)) == nil && time.Now().Before(deadline); {
		if !chans.Sleep(c.spec.Postgres, exitPoll) {
			return false
		}
	}
	written, err := io.Copy(io.Discard, c.reader)
	return (err == nil || errors.Is(err, syscall.ECONNRESET)) && written+bufferedBytes < int64(c.unread.size)
}
