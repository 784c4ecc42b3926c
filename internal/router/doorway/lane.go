package doorway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/wire"
)

const (
	// pipelinePatience is how long an answer waits to share a packet with that of a request which has already come.
	pipelinePatience = 2 * time.Millisecond
	// maxOutputBytes leaves room in a frame for the largest bookmark.
	maxOutputBytes = wire.MaxMessageBytes + 1<<20
	// awaitPatience bounds a wait for the door, during which a transaction may hold locks.
	awaitPatience = 2 * time.Second
	// backlogPoll is how often a lane looks for room in its link's queue.
	backlogPoll = 10 * time.Millisecond
)

var errWindow = errors.New("the door has sent more than a lane's window")

// Lane is one session's share of a door's link. It is a [net.Conn], whose output has no bookmark to go on from.
// One goroutine at a time may read, write or wait.
type Lane struct {
	door    *door
	open    protocol.Open
	changed sync.Cond
	// wanted says that the door has asked for the session back.
	wanted atomic.Bool

	// These belong to the session. Asked is when it last read input, unless it has answered that.
	asked, bookmarked, positioned time.Time
	// catalog is that under which its ticket was last found good or ended.
	catalog     *catalog.Catalog
	ticketEnded bool

	mu     sync.Mutex
	unread bytes.Buffer
	// read counts the input that has been read, and credited as much of it as the door knows.
	read, credited uint64
	// sent counts the output, and taken what the door has passed on, the last of it at takenAt.
	sent, taken uint64
	takenAt     time.Time
	// bookmarks counts those sent, and acknowledged those that the door has.
	bookmarks, acknowledged uint64
	// cost is the last one's.
	cost protocol.Cost
	// waiting is when the present wait for the door began, or zero.
	waiting                     time.Time
	readDeadline, writeDeadline time.Time
	// complete says that no input will follow what is unread.
	complete bool
	// ended says that the door has left the lane, or has been told that the router has.
	ended    bool
	role     catalog.Role
	onCancel func()
}

// receive is where the link's reader hands a session its input.
func (l *Lane) receive(in *protocol.Input) error {
	defer l.changed.Signal()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unread.Len()+len(in.Bytes) > protocol.WindowBytes {
		return errWindow
	}
	l.unread.Write(in.Bytes)
	if in.Taken != l.taken && len(in.Bytes) == 0 {
		l.takenAt = time.Now()
	}
	l.acknowledged, l.taken = in.Bookmarks, min(in.Taken, l.sent)
	return nil
}

// until gives up mu until a condition holds.
func (l *Lane) until(deadline *time.Time, holds func() bool) error {
	for !holds() {
		if l.ended {
			return io.EOF
		}
		l.waiting = time.Now()
		inTime := chans.WaitUntil(*deadline, &l.changed)
		l.waiting = time.Time{}
		if !inTime {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

// change wakes the session after a change of what it may be waiting for.
func (l *Lane) change(apply func()) error {
	defer l.changed.Signal()
	l.mu.Lock()
	defer l.mu.Unlock()
	apply()
	return nil
}

func (l *Lane) Read(into []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.until(&l.readDeadline, func() bool { return l.unread.Len() > 0 || l.complete }); err != nil {
		return 0, err
	}
	n, err := l.unread.Read(into)
	if l.unread.Len() == 0 && l.unread.Cap() > protocol.CreditBytes {
		l.unread = bytes.Buffer{}
	}
	l.read, l.asked = l.read+uint64(n), time.Now()
	if l.read-l.credited >= protocol.CreditBytes {
		l.credited = l.read
		l.door.conn.Send(protocol.KindOutput, &protocol.Output{Lane: l.open.Lane, Read: l.read})
	}
	return n, err
}

func (l *Lane) Write(output []byte) (int, error) {
	return len(output), l.Send(output, protocol.Bookmark{Cost: protocol.Session, Consumed: l.Received()}, false)
}

// Send sends output with its bookmark, once the door has room. More says that another answer is about to follow.
func (l *Lane) Send(output []byte, bookmark protocol.Bookmark, more bool) error {
	for ; len(output) > maxOutputBytes; output = output[maxOutputBytes:] {
		if _, err := l.Write(output[:maxOutputBytes]); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.until(&l.writeDeadline, func() bool { return !l.ended && (len(output) == 0 || l.sent-l.taken < protocol.WindowBytes) }); err != nil {
		return err
	}
	if err := l.reserve(int64(len(output))); err != nil {
		return err
	}
	defer l.door.reserved.Add(-int64(len(output)))
	if l.lacksTicket() {
		bookmark.Cost = protocol.Session
	}
	l.bookmarked, l.positioned, l.cost = time.Now(), *l.door.positioned.Load(), bookmark.Cost
	l.sent, l.bookmarks, l.credited = l.sent+uint64(len(output)), l.bookmarks+1, l.read
	l.door.conn.SendWithin(l.patience(len(output) > 0, more), protocol.KindOutput, &protocol.Output{Lane: l.open.Lane, Read: l.read, Bytes: output, Bookmark: bookmark})
	return nil
}

// patience is how long the last bookmark may wait to share a packet.
func (l *Lane) patience(answers, more bool) time.Duration {
	switch {
	case more:
		return pipelinePatience
	case !answers || l.asked.IsZero():
		return 0
	}
	l.door.lingering.Took(l.bookmarked.Sub(l.asked))
	l.asked = time.Time{}
	return l.door.lingering.Patience(l.bookmarked, l.cost)
}

// reserve gives up mu until the link has room for some output.
func (l *Lane) reserve(bytes int64) error {
	defer func() { l.waiting = time.Time{} }()
	for !l.ended {
		if l.door.reserve(bytes) {
			return nil
		}
		if !l.writeDeadline.IsZero() && time.Now().After(l.writeDeadline) {
			return os.ErrDeadlineExceeded
		}
		l.waiting = cmp.Or(l.waiting, time.Now())
		chans.WaitUntil(time.Now().Add(backlogPoll), &l.changed)
	}
	return io.EOF
}

// Await returns once the door has the last bookmark. It fails if the door has left the lane, and so may not.
func (l *Lane) Await() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	has := func() bool { return l.acknowledged == l.bookmarks }
	if has() {
		return nil
	}
	l.door.conn.Send(protocol.KindQuestion, l.open.Lane)
	return l.until(new(time.Now().Add(awaitPatience)), has)
}

// Bookmarked is no later than when the last bookmark was sent, and positioned than when the positions before it were read.
func (l *Lane) Bookmarked() (bookmarked, positioned time.Time) { return l.bookmarked, l.positioned }

// Received counts the input that has been read.
func (l *Lane) Received() uint64 { return l.read }

// Taken counts the output that the door has passed on, and says how long ago it last said so.
func (l *Lane) Taken() (bytes uint64, ago time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken, time.Since(l.takenAt)
}

// Stillness is how long the session has waited for the door without a word.
func (l *Lane) Stillness() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.IsZero() {
		return 0
	}
	return time.Since(l.waiting)
}

// Gone reports whether the lane has ended, or its client has closed its side of the connection.
func (l *Lane) Gone() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended || l.complete
}

// end sends a last frame, unless the lane has ended already.
func (l *Lane) end(say func()) error {
	return l.change(func() {
		if !l.ended {
			l.ended = true
			say()
		}
	})
}

// Close ends the session.
func (l *Lane) Close() error {
	return l.end(func() { l.door.conn.Send(protocol.KindClose, l.open.Lane) })
}

// Refuse has the door take the session elsewhere, and drops all later output. See [protocol.Refusal].
func (l *Lane) Refuse(message []byte, lasting string) {
	_ = l.end(func() {
		l.door.conn.Send(protocol.KindRefusal, protocol.Refusal{Lane: l.open.Lane, Error: message, Lasting: lasting})
	})
}

// Yield gives the session back, if the door has asked for it and the last bookmark is free. It reports
// whether it has. The session must have run nothing since that bookmark, and then must run no more.
func (l *Lane) Yield() bool {
	if !l.wanted.Load() || l.cost != protocol.Free {
		return false
	}
	_ = l.end(func() { l.door.conn.Send(protocol.KindYield, l.open.Lane) })
	return true
}

// LocalAddr is the router's end of the link.
func (l *Lane) LocalAddr() net.Addr { return l.door.raw.LocalAddr() }

// RemoteAddr is the door's.
func (l *Lane) RemoteAddr() net.Addr { return l.door.raw.RemoteAddr() }

// SetDeadline is that of a [net.Conn].
func (l *Lane) SetDeadline(t time.Time) error {
	return l.change(func() { l.readDeadline, l.writeDeadline = t, t })
}

// SetReadDeadline is that of a [net.Conn].
func (l *Lane) SetReadDeadline(t time.Time) error { return l.change(func() { l.readDeadline = t }) }

// SetWriteDeadline is that of a [net.Conn].
func (l *Lane) SetWriteDeadline(t time.Time) error { return l.change(func() { l.writeDeadline = t }) }
