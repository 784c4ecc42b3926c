package link

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"zoneproof/internal/chans"
	"zoneproof/internal/stepwise"
)

// Kind says which message a frame holds. The link keeps 254 and 255 for itself.
type Kind byte

const (
	kindPing Kind = 254
	kindPong Kind = 255
)

const (
	// MaxFrameBytes bounds one message.
	MaxFrameBytes = 80 << 20
	// A frame is a big-endian length, a kind, and that many bytes: CBOR, unless
	// the message encodes itself.
	headerBytes    = 5
	maxQueuedBytes = 512 << 20
	readBytes      = 16 << 10
	// A link gives up larger buffers after use, so that idle ones stay small.
	keptBytes = 256 << 10
	// SharedBytes bounds the buffers that links share: those that a few streams' windows fill.
	// No larger one is used again, so a message may keep a larger part of its frame.
	SharedBytes = 4 << 20
)

// ErrBacklog ends a connection whose peer reads too slowly.
var ErrBacklog = errors.New("too much is queued for the peer")

// Strings carry SQL in the client's encoding, so they need not be UTF-8.
var decoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()

// Frame is one received message. It is valid until the next Receive.
type Frame struct {
	Kind    Kind
	version Version
	body    []byte
}

// Decode copies the message into v, but for fields past SharedBytes.
func (f Frame) Decode(v any) error {
	var err error
	if own, ok := v.(decodable); ok {
		err = own.Decode(f.body, f.version)
	} else {
		err = decoder.Unmarshal(f.body, v)
	}
	if err != nil {
		return fmt.Errorf("decode message of kind %d: %w", f.Kind, err)
	}
	return nil
}

// Conn carries frames in both directions. Any goroutine may send. One
// goroutine must keep calling Receive, and must not block between calls, since
// pings are answered there.
type Conn struct {
	raw      net.Conn
	version  Version
	reader   *bufio.Reader
	body     bytes.Buffer
	received atomic.Uint64
	// reading is set while the goroutine that receives waits for bytes.
	reading atomic.Bool
	watch   watch
	// intake belongs to the goroutine that receives.
	intake intake

	frameLimit, queueLimit atomic.Int64

	lingering atomic.Bool // linger is running, or about to be
	due       atomic.Bool // the writer has been woken, and has yet to take what is queued
	linger    *time.Timer
	wake      chan struct{}
	done      chan struct{}
	// pen holds the spare buffer while nobody writes.
	pen chan *bytes.Buffer

	mu sync.Mutex
	// sealed is to be written before queued. Nothing is added to its buffers, which would copy them.
	sealed      [][]byte
	sealedBytes int
	queued      *bytes.Buffer
	err         error
}

// New takes over a connection. Close releases it.
func New(raw net.Conn) *Conn { return open(raw, func() {}) }

// NewShared is New for a link that carries many clients' requests. It writes once a turn: every
// goroutine that is ready first gets to add its message. A lone message waits for nothing.
func NewShared(raw net.Conn) *Conn { return open(raw, runtime.Gosched) }

func open(raw net.Conn, beforeWrite func()) *Conn {
	c := &Conn{raw: raw, version: versionOf(raw), queued: new(bytes.Buffer), wake: make(chan struct{}, 1), done: make(chan struct{})}
	c.pen = make(chan *bytes.Buffer, 1)
	c.pen <- new(bytes.Buffer)
	c.Limit(MaxFrameBytes, maxQueuedBytes)
	c.reader = bufio.NewReaderSize(countingReader{c}, readBytes)
	c.linger, c.watch.timer = stoppedTimer(c.flush), stoppedTimer(c.check)
	go c.write(beforeWrite)
	return c
}

func stoppedTimer(run func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, run)
	timer.Stop()
	return timer
}

// Send queues a message and never blocks. Messages arrive in order, or the
// connection ends; a message past MaxFrameBytes ends it too.
func (c *Conn) Send(kind Kind, message any) { c.SendWithin(0, kind, message) }

// SendWithin is Send for a message that may wait a while to share a write.
func (c *Conn) SendWithin(wait time.Duration, kind Kind, message any) {
	switch err := c.enqueue(kind, message); {
	case err != nil:
		c.Fail(err)
	case wait == 0:
		c.flush()
	case c.lingering.CompareAndSwap(false, true):
		c.linger.Reset(wait)
	}
}

func (c *Conn) flush() {
	if c.lingering.Load() {
		c.linger.Stop()
		c.lingering.Store(false)
	}
	if c.due.CompareAndSwap(false, true) {
		chans.Signal(c.wake)
	}
}

// enqueue holds mu for no large copy, since the answers to pings need it too.
func (c *Conn) enqueue(kind Kind, message any) error {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	frame, err := encode(append((*scratch)[:0], 0, 0, 0, 0, byte(kind)), message, c.version)
	size := len(frame) - headerBytes
	if err == nil && size > MaxFrameBytes {
		err = errTooLarge(size, MaxFrameBytes)
	}
	if err != nil {
		return fmt.Errorf("encode message of kind %d: %w", kind, err)
	}
	binary.BigEndian.PutUint32(frame, uint32(size))
	*scratch = frame

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.err != nil:
	case c.sealedBytes+c.queued.Len() > int(c.queueLimit.Load()):
		return ErrBacklog
	case len(frame) > keptBytes || c.queued.Len() > SharedBytes:
		c.sealed, c.sealedBytes = append(c.sealed, c.queued.Bytes(), frame), c.sealedBytes+c.queued.Len()+len(frame)
		*c.queued, *scratch = bytes.Buffer{}, nil
	default:
		borrow(c.queued)
		c.queued.Write(frame)
	}
	return nil
}

func encode(to []byte, message any, version Version) ([]byte, error) {
	if own, ok := message.(encodable); ok {
		return own.Encode(to, version), nil
	}
	buffer := bytes.NewBuffer(to)
	err := cbor.MarshalToBuffer(message, buffer)
	return buffer.Bytes(), err
}

func errTooLarge(size, limit int) error {
	return fmt.Errorf("%d bytes is past the limit of %d", size, limit)
}

// write sends whatever was queued while the last write was under way.
func (c *Conn) write(before func()) {
	for range c.wake {
		before()
		if !c.writeQueued(<-c.pen) {
			return
		}
	}
}

// writeAtOnce does the writer's work, if that is waiting for a core.
func (c *Conn) writeAtOnce() {
	if c.due.Load() {
		select {
		case batch := <-c.pen:
			c.writeQueued(batch)
		default:
		}
	}
}

// writeQueued takes the pen, and gives it back. It reports whether the connection lasts.
func (c *Conn) writeQueued(batch *bytes.Buffer) bool {
	c.due.Store(false)
	c.mu.Lock()
	sealed, err := c.sealed, c.err
	batch, c.queued, c.sealed, c.sealedBytes = c.queued, batch, nil, 0
	c.mu.Unlock()
	for i := 0; i < len(sealed) && err == nil; i++ {
		_, err = c.raw.Write(sealed[i])
		stepwise.Recycle(sealed[i])
		sealed[i] = nil
	}
	if err == nil {
		_, err = batch.WriteTo(c.raw)
	}
	if err != nil {
		c.Fail(err)
	}
	recycle(batch)
	c.pen <- batch
	return err == nil
}

// Without spares, a large result would need a new buffer for each window.
var spares = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A frame is encoded in one of these.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

func borrow(buffer *bytes.Buffer) {
	if buffer.Cap() == 0 {
		*buffer = *spares.Get().(*bytes.Buffer)
	}
}

func recycle(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() > keptBytes {
		if buffer.Cap() <= SharedBytes {
			spares.Put(new(*buffer))
		}
		*buffer = bytes.Buffer{}
	}
}

// Receive waits for the next message. After an error the connection is closed.
func (c *Conn) Receive() (Frame, error) {
	for {
		frame, err := c.read()
		if err == nil && frame.Kind < kindPing {
			return frame, nil
		}
		if err == nil {
			err = c.answer(frame)
		}
		if err != nil {
			c.Fail(err)
			return Frame{}, c.Err()
		}
	}
}

func (c *Conn) read() (Frame, error) {
	recycle(&c.body)
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return Frame{}, err
	}
	size, kind := int(binary.BigEndian.Uint32(header)), Kind(header[4])
	if limit := int(c.frameLimit.Load()); size > limit {
		return Frame{}, errTooLarge(size, limit)
	}
	whole, err := c.take(headerBytes + size)
	if err != nil {
		return Frame{}, err
	}
	return Frame{Kind: kind, version: c.version, body: whole[headerBytes:]}, nil
}

// take returns bytes that are valid until the next read.
func (c *Conn) take(size int) (whole []byte, err error) {
	switch {
	case size <= readBytes:
		if whole, err = c.reader.Peek(size); err == nil {
			_, err = c.reader.Discard(size)
		}
		return slices.Clip(whole), err
	case size > SharedBytes:
		whole = make([]byte, size) // which Go can interrupt, unlike a buffer's growth
	default:
		borrow(&c.body)
		c.body.Grow(size)
		whole = c.body.AvailableBuffer()[:size]
	}
	_, err = io.ReadFull(c.reader, whole)
	return whole, err
}

type countingReader struct{ *Conn }

func (r countingReader) Read(p []byte) (int, error) {
	r.reading.Store(true)
	n, err := r.raw.Read(p)
	r.received.Add(uint64(n))
	r.reading.Store(false)
	r.reassure(n)
	return n, err
}

// Received counts the bytes read so far, pongs included.
func (c *Conn) Received() uint64 { return c.received.Load() }

// Fail closes the connection for a reason, unless it is closed already.
func (c *Conn) Fail(reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.err = reason
		close(c.done)
		chans.Signal(c.wake)
		_ = c.raw.Close() // nothing more is wanted from it
	}
}

// Close ends the connection, dropping what is still queued.
func (c *Conn) Close() error {
	c.Fail(net.ErrClosed)
	return nil
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err says why the connection ended, or is nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}
