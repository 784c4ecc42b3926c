package network

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// windowBytes is how much one direction holds before its sender must wait.
	windowBytes = 16 << 20
	readBytes   = 64 << 10
	// segmentBytes is what a segment costs in memory beyond its data.
	segmentBytes = 64
)

// Most connections are idle, so a buffer is borrowed only for one read.
var buffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

type event uint8

const (
	payload event = iota
	open
	end
	reset
)

// segment is what TCP would send: data, or a change to the connection.
type segment struct {
	event event
	data  []byte
	due   time.Time
}

// flow is one direction of a connection.
type flow struct {
	*connection
	from, to int
	// sink is nil until the callee is dialed, and once nothing more can be
	// delivered. It belongs to deliver while busy is set, and else to send.
	sink *net.TCPConn

	mu     sync.Mutex
	room   sync.Cond
	queue  []segment
	queued int  // bytes
	busy   bool // deliver is running, or the clock or a heal will run it
}

func newFlow(c *connection, from, to int) *flow {
	f := &flow{connection: c, from: from, to: to}
	f.room.L = &f.mu
	context.AfterFunc(c.ctx, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.room.Broadcast()
	})
	return f
}

// read sends all that comes from the source, and then the way that it ended.
func (f *flow) read(source *net.TCPConn) {
	raw, err := source.SyscallConn()
	var (
		buffer  *[readBytes]byte
		size    int
		readErr error
	)
	tryRead := func(fd uintptr) bool {
		buffer = buffers.Get().(*[readBytes]byte)
		if size, readErr = unix.Read(int(fd), buffer[:]); errors.Is(readErr, unix.EAGAIN) {
			buffers.Put(buffer)
			buffer = nil
		}
		return buffer != nil
	}
	for err == nil {
		if err = errors.Join(raw.Read(tryRead), readErr); err != nil {
			break
		}
		if size == 0 {
			f.send(segment{event: end})
			return
		}
		f.send(segment{data: buffer[:size]})
		buffers.Put(buffer)
	}
	f.send(segment{event: reset})
}

// send passes a segment on, at once if nothing stands in its way. It does not
// keep the segment's data.
func (f *flow) send(s segment) {
	fault := f.network.between(f.from, f.to)
	f.mu.Lock()
	if !f.busy && fault == (Fault{}) {
		f.mu.Unlock()
		f.apply(s)
		return
	}
	defer f.mu.Unlock()
	s.data, s.due = bytes.Clone(s.data), time.Now().Add(fault.Delay)
	f.queue, f.queued = append(f.queue, s), f.queued+len(s.data)+segmentBytes
	if !f.busy {
		f.busy = true
		f.network.clock.at(s.due, f)
	}
	for f.queued > windowBytes && f.ctx.Err() == nil {
		f.room.Wait()
	}
}

// deliver applies the segments that are due, in order.
func (f *flow) deliver() {
	for f.ctx.Err() == nil && !f.network.hold(f) {
		s, due := f.next()
		if !due {
			return
		}
		f.apply(s)
		if f.rest() {
			return
		}
	}
}

// next takes the first segment, or arranges to be back when that is due.
func (f *flow) next() (segment, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.queue[0]
	if time.Until(s.due) > 0 {
		f.network.clock.at(s.due, f)
		return segment{}, false
	}
	f.queue[0] = segment{}
	f.queue, f.queued = f.queue[1:], f.queued-len(s.data)-segmentBytes
	f.room.Signal()
	return s, true
}

// rest hands the sink back to send, if nothing is queued.
func (f *flow) rest() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.busy = len(f.queue) > 0
	return !f.busy
}

func (f *flow) apply(s segment) {
	switch {
	case s.event == open:
		f.sink = f.dial()
	case s.event == reset:
		if f.sink != nil {
			_ = f.sink.SetLinger(0) // else it is closed in the orderly way, which will do
		}
		f.close()
	case f.sink == nil:
	case s.event == end:
		_ = f.sink.CloseWrite() // the opposite flow reads any error
		f.sink = nil
		f.finish()
	default:
		// The sender learns of a failure from the opposite flow, which may be cut.
		if _, err := f.sink.Write(s.data); err != nil {
			f.sink = nil
			f.finish()
		}
	}
}
