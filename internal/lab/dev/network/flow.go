package network

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// windowBytes is how much one direction holds before its sender must wait.
	windowBytes = 16 << 20
	// segmentBytes is what a segment costs in memory beyond its data.
	segmentBytes = 64
	readBytes    = 128 << 10
	// turnSegments keeps a flow with a backlog from delaying the loop's others.
	turnSegments = 8
)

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
	from, to     int
	source, sink *socket
	loss         float64 // that the source's filter brings about

	queue  []segment
	queued int       // bytes
	alarm  time.Time // when the loop will next pump it, if ever
	// drained says that the source has ended, and finished that the sink will
	// be given nothing more.
	drained, finished bool
}

// pump moves what it can, and arranges to be called again for the rest.
func (f *flow) pump() {
	f.deliver()
	if f.wantsToRead() {
		f.read()
	}
	if f.wantsToRead() {
		f.loop.wake(f, time.Now())
	}
}

func (f *flow) wantsToRead() bool {
	return f.source.readable && !f.drained && !f.closed && f.queued < windowBytes
}

func (f *flow) read() {
	size, err := receive(f.source.fd, f.loop.buffer[:])
	switch {
	case errors.Is(err, unix.EAGAIN):
		f.source.readable = false
	case size > 0:
		f.source.readable = size == readBytes || f.source.hungUp
		f.send(segment{data: f.loop.buffer[:size]})
	case f.sink.fd < 0 && f.loop.network.between(f.from, f.to).Cut:
		// The caller gave up on a connection that TCP would never have made.
		// Kept until the cut is healed, these would use up the proxy's files.
		delete(f.loop.held, f)
		f.close()
	case err == nil && !f.source.broken:
		f.drained = true
		f.send(segment{event: end})
	default:
		f.drained = true
		f.send(segment{event: reset})
	}
}

// send passes a segment on, at once if nothing stands in its way. It does not
// keep the segment's data.
func (f *flow) send(s segment) {
	s.due = time.Now().Add(f.loop.network.between(f.from, f.to).Delay)
	f.queue, f.queued = append(f.queue, s), f.queued+len(s.data)+segmentBytes
	f.deliver()
	if last := len(f.queue) - 1; last >= 0 {
		f.queue[last].data = bytes.Clone(f.queue[last].data)
	}
}

// deliver applies the segments that are due, in order.
func (f *flow) deliver() {
	for turn := 0; len(f.queue) > 0 && !f.closed; turn++ {
		s := &f.queue[0]
		if f.loop.network.between(f.from, f.to).Cut {
			f.loop.held[f] = struct{}{}
			return
		}
		if now := time.Now(); s.due.After(now) || turn == turnSegments {
			f.loop.wake(f, now.Add(max(s.due.Sub(now), 0)))
			return
		}
		if !f.apply(s) {
			return
		}
		f.queued -= len(s.data) + segmentBytes
		*s, f.queue = segment{}, f.queue[1:]
	}
}

// apply returns false if the sink is full. An event will say when it has room.
func (f *flow) apply(s *segment) bool {
	switch {
	case s.event == open:
		if err := f.dial(f.to); err != nil {
			f.fail(err)
		}
	case s.event == reset:
		_ = unix.SetsockoptLinger(f.sink.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // an orderly close will do
		f.close()
	case f.finished:
	case s.event == end:
		_ = unix.Shutdown(f.sink.fd, unix.SHUT_WR) // the opposite flow reads any error
		f.finish()
	default:
		return f.write(s)
	}
	return true
}

func (f *flow) write(s *segment) bool {
	for len(s.data) > 0 {
		size, err := transmit(f.sink.fd, s.data)
		if errors.Is(err, unix.EAGAIN) {
			return false
		}
		if err != nil {
			// The sender learns of this from the opposite flow, which may be cut.
			f.sink.broken = true
			f.finish()
			break
		}
		s.data, f.queued = s.data[size:], f.queued-size
	}
	return true
}

// finish ends this direction, and with the second one the connection.
func (f *flow) finish() {
	if f.finished = true; f.source.writer.finished {
		f.close()
	}
}
