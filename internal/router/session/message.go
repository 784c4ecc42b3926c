package session

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// The kinds of message that a client sends.
const (
	msgBind         = 'B'
	msgClose        = 'C'
	msgCopyData     = 'd'
	msgCopyDone     = 'c'
	msgCopyFail     = 'f'
	msgDescribe     = 'D'
	msgExecute      = 'E'
	msgFlush        = 'H'
	msgFunctionCall = 'F'
	msgParse        = 'P'
	msgQuery        = 'Q'
	msgSync         = 'S'
	msgTerminate    = 'X'
)

// The kinds of message that a client receives.
const (
	msgBindComplete         = '2'
	msgCloseComplete        = '3'
	msgCommandComplete      = 'C'
	msgDataRow              = 'D'
	msgEmptyQuery           = 'I'
	msgError                = 'E'
	msgNoData               = 'n'
	msgNotice               = 'N'
	msgParameterDescription = 't'
	msgParameterStatus      = 'S'
	msgParseComplete        = '1'
	msgPortalSuspended      = 's'
	msgReadyForQuery        = 'Z'
	msgRowDescription       = 'T'
)

const headerBytes = 5

// message is one whole message for a client: its kind, length and body.
type message []byte

func (m message) kind() byte   { return m[0] }
func (m message) body() []byte { return m[headerBytes:] }

func appendMessage(dst []byte, kind byte, body ...byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, kind), uint32(4+len(body)))
	return append(dst, body...)
}

// messages splits what a node sent, without copying.
func messages(data []byte) iter.Seq[message] {
	return func(yield func(message) bool) {
		for len(data) >= headerBytes {
			size := 1 + int(binary.BigEndian.Uint32(data[1:]))
			if size < headerBytes || size > len(data) || !yield(data[:size:size]) {
				return
			}
			data = data[size:]
		}
	}
}

// fields reads a message's body without copying. After the first field that is
// missing, every field reads as zero, and end reports the error.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) bytes(n int) []byte {
	if n < 0 || n > len(f.rest) {
		f.rest, f.bad = nil, true
		return nil
	}
	taken := f.rest[:n:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *fields) text() []byte {
	text := f.bytes(bytes.IndexByte(f.rest, 0))
	f.bytes(1)
	return text
}

func (f *fields) number(size int) (n uint32) {
	for _, b := range f.bytes(size) {
		n = n<<8 | uint32(b)
	}
	return n
}

func (f *fields) count() int { return int(f.number(2)) }

// value reads a parameter or a column, which is nil for NULL.
func (f *fields) value() []byte {
	if size := int32(f.number(4)); size != -1 {
		return f.bytes(int(size))
	}
	return nil
}

func (f *fields) oids() (oids []uint32) {
	for n := f.count(); n > 0 && !f.bad; n-- {
		oids = append(oids, f.number(4))
	}
	return oids
}

func (f *fields) formats(dst []int16) []int16 {
	for n := f.count(); n > 0 && !f.bad; n-- {
		dst = append(dst, int16(f.number(2)))
	}
	return dst
}

func (f *fields) values(dst [][]byte) [][]byte {
	for n := f.count(); n > 0 && !f.bad; n-- {
		dst = append(dst, f.value())
	}
	return dst
}

func (f *fields) end() error {
	if f.bad || len(f.rest) > 0 {
		return newError(codeProtocol, "invalid message format")
	}
	return nil
}

// column is what follows a name in a RowDescription. It can be changed in place.
type column []byte

const columnBytes = 18

func (c column) origin() []byte         { return c[:6] } // the table's OID, and the number in it
func (c column) shape() []byte          { return c[6:16] }
func (c column) typeOID() []byte        { return c[6:10] }
func (c column) setFormat(format int16) { binary.BigEndian.PutUint16(c[16:], uint16(format)) }

// columns lists the names and columns of a RowDescription, and none of a NoData.
func columns(m message) iter.Seq2[[]byte, column] {
	return func(yield func([]byte, column) bool) {
		f := fields{rest: m.body()}
		for range f.count() {
			name, c := f.text(), f.bytes(columnBytes)
			if f.bad || !yield(name, c) {
				return
			}
		}
	}
}
