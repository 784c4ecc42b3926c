package frontend

import (
	"cmp"
	"io"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// flushBytes is how much a Writer holds before it writes unasked.
const flushBytes = 32 << 10

// A Writer has a buffer only between a write and the next flush.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Writer buffers messages to a client. It blocks while the client doesn't read.
// After an error it drops everything, and Flush returns that error.
type Writer struct {
	sink    io.Writer
	pending *[]byte
	err     error
}

// Write queues whole messages, and keeps nothing of its argument.
func (w *Writer) Write(messages []byte) {
	if len(messages) >= flushBytes {
		w.flush()
		w.emit(messages)
		return
	}
	w.queue(append(w.buffer(), messages...))
}

// Send queues one message.
func (w *Writer) Send(message pgproto3.BackendMessage) {
	encoded, err := message.Encode(w.buffer())
	if err != nil {
		w.err = cmp.Or(w.err, err)
		return
	}
	w.queue(encoded)
}

// SendError queues an ErrorResponse, whose severity is ERROR by default.
func (w *Writer) SendError(e *pgconn.PgError) {
	severity := cmp.Or(e.Severity, "ERROR")
	w.Send(&pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity,
		Code: e.Code, Message: e.Message, Detail: e.Detail, Hint: e.Hint, Position: e.Position,
	})
}

// Flush sends all that is queued.
func (w *Writer) Flush() error {
	w.flush()
	return w.err
}

// Err is the first error in writing, if there has been one.
func (w *Writer) Err() error { return w.err }

func (w *Writer) buffer() []byte {
	if w.pending == nil {
		w.pending = writeBuffers.Get().(*[]byte)
	}
	return *w.pending
}

func (w *Writer) queue(extended []byte) {
	if *w.pending = extended; len(extended) >= flushBytes {
		w.flush()
	}
}

func (w *Writer) flush() {
	if w.pending == nil {
		return
	}
	w.emit(*w.pending)
	if cap(*w.pending) <= 4*flushBytes {
		*w.pending = (*w.pending)[:0]
		writeBuffers.Put(w.pending)
	}
	w.pending = nil
}

func (w *Writer) emit(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.sink.Write(data)
	}
}
