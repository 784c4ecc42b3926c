package frontend

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"zoneproof/internal/stepwise"
	"zoneproof/internal/wire"
)

const (
	lengthBytes = 4
	headerBytes = 1 + lengthBytes
	// The buffer starts at idleBytes, and doubles up to busyBytes while reads fill
	// it. Past that it grows for one message only.
	idleBytes = 1 << 10
	busyBytes = 16 << 10
	// Messages past largeBytes share largeMessagesBytes with all other clients'.
	largeBytes         = 64 << 10
	largeMessagesBytes = 128 << 20
)

var (
	errTooLarge = &pgconn.PgError{
		Severity: "ERROR", Code: "54000",
		Message: fmt.Sprintf("the message is past the limit of %d MiB", wire.MaxMessageBytes>>20),
		Hint:    "Send the data in smaller statements.",
	}
	errNoRoom = &pgconn.PgError{
		Severity: "ERROR", Code: "40001",
		Message: "this router holds too many large messages already", Hint: "Retry the transaction.",
	}
)

// Reader reads a client's messages.
type Reader struct {
	source io.Reader
	// buffer[start:] has been received, and not yet returned.
	buffer []byte
	start  int

	large *room
	// stop ends the connection's reads and writes, from any goroutine.
	stop func()
	// reserved is what the last message took of large, and part is where from.
	reserved int64
	part     *semaphore.Weighted
}

// Read returns the next message's type, and a body that is valid until the next
// Read. If the error is a *pgconn.PgError, a message of that type was too large
// and has been skipped: answer with the error, and read on. Any other ends the
// session.
func (r *Reader) Read() (kind byte, body []byte, err error) {
	r.release()
	kind, size, err := r.header()
	if err != nil {
		return 0, nil, err
	}
	if size > wire.MaxMessageBytes {
		return kind, nil, r.skip(size, errTooLarge)
	}
	if size > largeBytes {
		if r.part = r.large.reserve(int64(size)); r.part == nil {
			return kind, nil, r.skip(size, errNoRoom)
		}
		r.reserved = int64(size)
		defer r.large.receiving(r)()
	}
	body, err = r.take(size)
	return kind, body, err
}

// Buffered reports whether a whole message has arrived, so that Read won't wait.
func (r *Reader) Buffered() bool {
	unread := r.buffer[r.start:]
	return len(unread) >= headerBytes && int64(len(unread)) > int64(binary.BigEndian.Uint32(unread[1:]))
}

func (r *Reader) header() (kind byte, size int, err error) {
	header, err := r.take(headerBytes)
	if err != nil {
		return 0, 0, err
	}
	length := int(int32(binary.BigEndian.Uint32(header[1:])))
	if length < lengthBytes {
		return 0, 0, fmt.Errorf("a message of type %q has the invalid length %d", header[0], length)
	}
	return header[0], length - lengthBytes, nil
}

// release gives up the memory of a large message.
func (r *Reader) release() {
	if r.reserved > 0 {
		r.part.Release(r.reserved)
		r.reserved = 0
	}
	if cap(r.buffer) > busyBytes {
		r.resize(idleBytes)
	}
}

// resize moves what is unread to the front of a buffer of at least that size.
func (r *Reader) resize(size int) {
	unread := r.buffer[r.start:]
	if size != cap(r.buffer) {
		defer stepwise.Recycle(r.buffer)
		r.buffer = stepwise.Make(max(size, len(unread)))
	}
	r.buffer, r.start = r.buffer[:len(unread)], 0
	stepwise.Copy(r.buffer, unread)
}

func (r *Reader) take(n int) ([]byte, error) {
	if err := r.fill(n); err != nil {
		return nil, err
	}
	r.start += n
	return r.buffer[r.start-n : r.start : r.start], nil
}

// fill waits for n unread bytes. The buffer grows only as they arrive, so a length
// alone costs nothing.
func (r *Reader) fill(n int) error {
	for len(r.buffer)-r.start < n {
		size := max(cap(r.buffer), idleBytes)
		if len(r.buffer) == size {
			size = max(size, min(2*size, max(n, busyBytes)))
		}
		if r.start > 0 || size != cap(r.buffer) {
			r.resize(size)
		}
		got, err := r.source.Read(r.buffer[len(r.buffer):min(cap(r.buffer), max(n, busyBytes))])
		r.buffer = r.buffer[:len(r.buffer)+got]
		if r.reserved > 0 {
			r.large.received(r, got)
		}
		if err != nil && len(r.buffer) < n {
			return err
		}
	}
	return nil
}

// skip discards n bytes, and returns the refusal unless that fails.
func (r *Reader) skip(n int, refusal *pgconn.PgError) error {
	buffered := min(n, len(r.buffer)-r.start)
	r.start += buffered
	if _, err := io.CopyN(io.Discard, r.source, int64(n-buffered)); err != nil {
		return err
	}
	return refusal
}
