package pgmsg

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/stepwise"
)

// heldBytes is how much output is held back before the client has asked for it.
// A request can be sent again unseen only while all its output is still held.
const heldBytes = 64 << 10

// Peer is the connection that output goes to.
type Peer interface {
	Write(data []byte)
	Flush() error
	CountError(code string)
}

// Output is what the session has for its client.
type Output struct {
	Client Peer
	// divert, if set, takes the output instead, and reports whether it wants more.
	Divert func([]byte) bool
	Buffer []byte
	// sent counts the bytes before the buffer. Positions count from the same start.
	sent int
	// Due says that the client may be waiting for something in the buffer.
	Due bool
	// Broken says that the client can't be written to.
	Broken bool
	// HoldsTag keeps Spill from sending a CommandComplete, while its statement may yet fail.
	HoldsTag bool
	// tagStart and tagEnd are the positions of the last CommandComplete.
	tagStart, tagEnd int
	// noticed counts the bytes that PassNotices has added since.
	noticed int
}

// Position counts all the output so far.
func (o *Output) Position() int { return o.sent + len(o.Buffer) }

// Rewind takes back all that follows a position, unless the client has some of it.
func (o *Output) Rewind(position int) bool {
	if position < o.sent {
		return false
	}
	o.Buffer = o.Buffer[:position-o.sent]
	return true
}

// TakeLast removes and returns all that follows a position and has not been sent.
func (o *Output) TakeLast(position int) []byte {
	from := max(position-o.sent, 0)
	taken := stepwise.Clone(o.Buffer[from:])
	o.Buffer = o.Buffer[:from]
	return taken
}

// Message adds one with a body.
func (o *Output) Message(kind byte, body ...byte) {
	o.Buffer = AppendMessage(o.Buffer, kind, body...)
}

// Pass adds a whole message.
func (o *Output) Pass(m Message) {
	if m.Kind() == CommandComplete {
		o.tagStart, o.tagEnd, o.noticed = o.Position(), o.Position()+len(m), 0
	}
	o.Buffer = stepwise.Append(o.Buffer, m)
}

// Tag adds a CommandComplete.
func (o *Output) Tag(tag string) {
	o.tagStart = o.Position()
	o.Message(CommandComplete, append([]byte(tag), 0)...)
	o.tagEnd, o.noticed = o.Position(), 0
}

// PassNotices adds those of a request whose other output is the router's own.
func (o *Output) PassNotices(output *Answers) {
	for _, m := range *output {
		if m.Kind() == Notice {
			o.Pass(m)
			o.noticed += len(m)
		}
	}
}

// RetractTag takes back a CommandComplete, if only such notices follow it.
func (o *Output) RetractTag() {
	if o.tagEnd+o.noticed == o.Position() && o.tagStart >= o.sent {
		o.Buffer = slices.Delete(o.Buffer, o.tagStart-o.sent, o.tagEnd-o.sent)
		o.tagEnd = o.tagStart
	}
}

// Send encodes a message and adds it.
func (o *Output) Send(m pgproto3.BackendMessage) { o.Buffer = Encode(o.Buffer, m) }

// Report adds an error, and counts it.
func (o *Output) Report(e *pgconn.PgError) {
	o.Client.CountError(e.Code)
	o.Send(Response(e, "ERROR"))
}

// Warn adds a warning.
func (o *Output) Warn(e *pgconn.PgError) {
	o.Send((*pgproto3.NoticeResponse)(Response(e, "WARNING")))
}

// Notify adds a notice.
func (o *Output) Notify(e *pgconn.PgError) {
	o.Send((*pgproto3.NoticeResponse)(Response(e, "NOTICE")))
}

// Spill flushes once too much is held. It blocks while the client doesn't read.
func (o *Output) Spill() {
	if len(o.Buffer) >= heldBytes && (!o.HoldsTag || o.tagEnd+o.noticed != o.Position()) {
		o.Flush()
	}
}

// FlushIfDue flushes if the client may be waiting.
func (o *Output) FlushIfDue() {
	if o.Due {
		o.Flush()
	}
}

// Flush reports whether the client can still be written to.
func (o *Output) Flush() bool {
	switch {
	case len(o.Buffer) == 0 || o.Broken:
	case o.Divert != nil:
		o.Broken = !o.Divert(o.Buffer)
	default:
		o.Client.Write(o.Buffer)
		o.Broken = o.Client.Flush() != nil
	}
	o.sent, o.Buffer, o.Due = o.Position(), o.Buffer[:0], false
	return !o.Broken
}

// Encode appends a message to dst.
func Encode(dst []byte, m pgproto3.BackendMessage) []byte {
	dst, err := m.Encode(dst)
	if err != nil {
		panic(err) // only a message far past wire.MaxMessageBytes has none
	}
	return dst
}

// TextColumns describes the result of a statement that the router answers itself.
func TextColumns(names ...string) Message {
	var row pgproto3.RowDescription
	for _, name := range names {
		row.Fields = append(row.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: pgtype.TextOID, DataTypeSize: -1, TypeModifier: -1})
	}
	return Encode(nil, &row)
}

// Terminate ends the session with a FATAL error.
func (o *Output) Terminate(e *pgconn.PgError) {
	o.Report(e)
	o.Flush()
	o.Broken = true
}
