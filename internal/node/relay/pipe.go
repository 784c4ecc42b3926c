// Package relay carries WAL from a primary's PostgreSQL to a replica's, and the
// replica's acknowledgements back. Neither PostgreSQL can reach the other in any
// other way, so to stop a relay is to fence.
//
// Its connection carries PostgreSQL's replication protocol unchanged, with two
// messages of the relay's own mixed in: probes and acks.
//
// Two orders matter (rule 10). A sender reports a record before it sends the
// record's last byte, and a receiver reports one before it acknowledges it.
package relay

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"zoneproof/internal/cpu"
	"zoneproof/internal/stop"
	"zoneproof/internal/wal"
)

// Message types. PostgreSQL uses only letters and digits.
const (
	typeProbe    = '?' // its number, and then the long lease that it asks for
	typeAck      = '!' // a gate.Ack
	typeCopyData = 'd'
	typeCopyBoth = 'W'
	typeCopyDone = 'c'
	typeReady    = 'Z'
	typeQuery    = 'Q'
	typeError    = 'E'
)

// The first byte of a CopyData message.
const (
	copyWAL       = 'w'
	copyKeepalive = 'k'
	copyStatus    = 'r'
)

const (
	headerBytes = 5
	statusBytes = 34
	// A walsender sends 128 kB at a time; a history file grows by a line for each epoch.
	maxMessageBytes = 64 << 20
	bufferBytes     = 32 << 10
)

var order = binary.BigEndian

// message is a whole message, header included. It is valid until the next read.
type message []byte

func newMessage(kind byte, values ...uint64) message {
	m := order.AppendUint32([]byte{kind}, uint32(4+8*len(values)))
	for _, value := range values {
		m = order.AppendUint64(m, value)
	}
	return m
}

// Where a status has its positions.
const flushedAt, replayedAt = 9, 17

// blankStatus is a replica's status that claims no position, and asks for no reply.
var blankStatus = message(append(append(order.AppendUint32([]byte{typeCopyData}, 4+statusBytes), copyStatus), make([]byte, statusBytes-1)...))

// is says that the message has a type, and a body of at least some size.
func (m message) is(kind byte, size int) bool { return m[0] == kind && len(m) >= headerBytes+size }

func (m message) isCopy(kind byte, size int) bool {
	return m.is(typeCopyData, size) && m[headerBytes] == kind
}

func (m message) uint64At(offset int) uint64 { return order.Uint64(m[headerBytes+offset:]) }

// optionalAt reads a field that earlier releases neither send nor read. It is zero if absent.
func (m message) optionalAt(offset int) uint64 {
	if len(m) < headerBytes+offset+8 {
		return 0
	}
	return m.uint64At(offset)
}

// Where a message of WAL has its first position, and the WAL itself.
const startAt, dataAt = 1, 25

// upTo cuts a message of WAL short, in place.
func (m message) upTo(end wal.LSN) message {
	start := wal.LSN(m.uint64At(startAt))
	m = m[:min(len(m), headerBytes+dataAt+int(max(end, start)-start))]
	order.PutUint32(m[1:], uint32(len(m)-1))
	return m
}

// saysGone recognises a walsender's error for a segment that has been removed.
func (m message) saysGone() bool {
	return m[0] == typeError && bytes.Contains(m, []byte("\x00C58P01\x00"))
}

// saysUnreadable recognises a walsender's error for a segment that its disk doesn't give back.
func (m message) saysUnreadable() bool {
	return m[0] == typeError && (bytes.Contains(m, []byte("\x00C58030\x00")) || bytes.Contains(m, []byte("\x00CXX001\x00")))
}

// pipe is one connection. One goroutine reads it, and any may write.
type pipe struct {
	net.Conn
	reader  *bufio.Reader
	buffer  []byte
	writing sync.Mutex
}

func newPipe(conn net.Conn) *pipe {
	return &pipe{Conn: conn, reader: bufio.NewReaderSize(conn, bufferBytes)}
}

func (p *pipe) read() (message, error) { return p.readAfter(1) }

// readStartup reads the one message that has no type.
func (p *pipe) readStartup() (message, error) { return p.readAfter(0) }

func (p *pipe) readAfter(typeBytes int) (message, error) {
	header, err := p.reader.Peek(typeBytes + 4)
	if err != nil {
		return nil, err
	}
	length := int(order.Uint32(header[typeBytes:]))
	if length < 4 || length > maxMessageBytes {
		return nil, fmt.Errorf("a replication message of %d bytes", length)
	}
	p.buffer = slices.Grow(p.buffer[:0], typeBytes+length)[:typeBytes+length]
	_, err = io.ReadFull(p.reader, p.buffer)
	return p.buffer, err
}

func (p *pipe) write(m message) error {
	p.writing.Lock()
	defer p.writing.Unlock()
	_, err := p.Write(m)
	return err
}

// writeBySegment makes two messages of one whose WAL crosses the end of a segment, where a replica flushes. It spoils m.
func (p *pipe) writeBySegment(m message) error {
	const prefix = headerBytes + dataAt
	if !m.isCopy(copyWAL, dataAt) {
		return p.write(m)
	}
	start := wal.LSN(m.uint64At(startAt))
	next := start.SegmentStart() + wal.SegmentBytes
	if len(m)-prefix < int(next-start) {
		return p.write(m)
	}
	err := p.write(m.upTo(next))
	stop.At(stop.AfterSegment)
	rest := m[next-start:]
	if err != nil || len(rest) == prefix {
		return err
	}
	copy(rest, m[:prefix])
	order.PutUint32(rest[1:], uint32(len(rest)-1))
	order.PutUint64(rest[headerBytes+startAt:], uint64(next))
	return p.write(rest)
}

// tracker finds the ends of records in what a walsender sends.
type tracker struct {
	scanner *wal.Scanner
	log     *wal.Tap // or nil
}

// take returns the end of the last record that a message completes, or zero.
// It calls each, if not nil, with every such end.
func (t *tracker) take(m message, each func(wal.LSN)) (last wal.LSN, err error) {
	if m[0] == typeCopyBoth {
		t.scanner = nil // each timeline is streamed from the start of a page
	}
	if !m.isCopy(copyWAL, dataAt) {
		return 0, nil
	}
	cpu.NoteWAL(len(m))
	start := wal.LSN(m.uint64At(startAt))
	if t.scanner == nil {
		if t.scanner, err = wal.NewScanner(start); err != nil {
			return 0, err
		}
		t.scanner.KeepAll = t.log != nil
	}
	if start != t.scanner.At() {
		return 0, fmt.Errorf("WAL jumps from %s to %s", t.scanner.At(), start)
	}
	err = t.scanner.Feed(m[headerBytes+dataAt:], func(record *wal.Record) {
		if t.log != nil {
			t.log.Show(record)
		}
		if last = record.End; each != nil {
			each(last)
		}
	})
	return last, err
}
