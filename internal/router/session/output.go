package session

import (
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/frontend"
)

// heldBytes is how much output is held back before the client has asked for it.
// A request can be sent again unseen only while all its output is still held.
const heldBytes = 64 << 10

// output is what the session has for its client.
type output struct {
	client *frontend.Client
	// divert, if set, takes the output instead, and reports whether it wants more.
	divert func([]byte) bool
	buffer []byte
	// sent counts the bytes before the buffer. Positions count from the same start.
	sent int
	// due says that the client may be waiting for something in the buffer.
	due bool
	// broken says that the client can't be written to.
	broken bool
	// tagStart and tagEnd are the positions of the last CommandComplete.
	tagStart, tagEnd int
}

func (o *output) position() int { return o.sent + len(o.buffer) }

// rewind takes back all that follows a position, unless the client has some of it.
func (o *output) rewind(position int) bool {
	if position < o.sent {
		return false
	}
	o.buffer = o.buffer[:position-o.sent]
	return true
}

func (o *output) message(kind byte, body ...byte) {
	o.buffer = appendMessage(o.buffer, kind, body...)
}

func (o *output) pass(m message) {
	if m.kind() == msgCommandComplete {
		o.tagStart, o.tagEnd = o.position(), o.position()+len(m)
	}
	o.buffer = append(o.buffer, m...)
}

func (o *output) tag(tag string) {
	o.tagStart = o.position()
	o.message(msgCommandComplete, append([]byte(tag), 0)...)
	o.tagEnd = o.position()
}

// retractTag takes back a CommandComplete, if that is how the output ends.
func (o *output) retractTag() {
	if o.tagEnd == o.position() {
		o.rewind(o.tagStart)
	}
}

func (o *output) send(m pgproto3.BackendMessage) { o.buffer = encode(o.buffer, m) }

func (o *output) report(e *pgconn.PgError) {
	o.client.Counts.CountError(e.Code)
	o.send(response(e, "ERROR"))
}

func (o *output) warn(e *pgconn.PgError) {
	o.send((*pgproto3.NoticeResponse)(response(e, "WARNING")))
}

// spill flushes once too much is held. It blocks while the client doesn't read.
func (o *output) spill() {
	if len(o.buffer) >= heldBytes {
		o.flush()
	}
}

func (o *output) flushIfDue() {
	if o.due {
		o.flush()
	}
}

// flush reports whether the client can still be written to.
func (o *output) flush() bool {
	switch {
	case len(o.buffer) == 0 || o.broken:
	case o.divert != nil:
		o.broken = !o.divert(o.buffer)
	default:
		o.client.Write(o.buffer)
		o.broken = o.client.Flush() != nil
	}
	o.sent, o.buffer, o.due = o.position(), o.buffer[:0], false
	return !o.broken
}

func encode(dst []byte, m pgproto3.BackendMessage) []byte {
	dst, err := m.Encode(dst)
	if err != nil {
		panic(err) // only a message far past wire.MaxMessageBytes has none
	}
	return dst
}

// textColumns describes the result of a statement that the router answers itself.
func textColumns(names ...string) message {
	var row pgproto3.RowDescription
	for _, name := range names {
		row.Fields = append(row.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: pgtype.TextOID, DataTypeSize: -1, TypeModifier: -1})
	}
	return encode(nil, &row)
}
