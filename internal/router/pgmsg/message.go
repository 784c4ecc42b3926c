package pgmsg

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// The kinds of message that a client sends.
const (
	Bind         = 'B'
	Close        = 'C'
	CopyData     = 'd'
	CopyDone     = 'c'
	CopyFail     = 'f'
	Describe     = 'D'
	Execute      = 'E'
	Flush        = 'H'
	FunctionCall = 'F'
	Parse        = 'P'
	Query        = 'Q'
	Sync         = 'S'
	Terminate    = 'X'
)

// The kinds of message that a client receives.
const (
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	DataRow              = 'D'
	EmptyQuery           = 'I'
	ErrorResponse        = 'E'
	NoData               = 'n'
	Notice               = 'N'
	ParameterDescription = 't'
	ParameterStatus      = 'S'
	ParseComplete        = '1'
	PortalSuspended      = 's'
	ReadyForQuery        = 'Z'
	RowDescription       = 'T'
)

// HeaderBytes is the size of a message's kind and length.
const HeaderBytes = 5

// Message is one whole message for a client: its kind, length and body.
type Message []byte

// Kind is one of the kinds above.
func (m Message) Kind() byte { return m[0] }

// Body follows the header.
func (m Message) Body() []byte { return m[HeaderBytes:] }

// AppendMessage frames a body.
func AppendMessage(dst []byte, kind byte, body ...byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, kind), uint32(4+len(body)))
	return append(dst, body...)
}

// Messages splits what a node sent, without copying.
func Messages(data []byte) iter.Seq[Message] { return Split(data, false) }

// Split is Messages, but can give adjacent DataRows as one, for a caller that only passes them on.
func Split(data []byte, joinRows bool) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for end := sizeOf(data); end > 0; end = sizeOf(data) {
			for joinRows && data[0] == DataRow && sizeOf(data[end:]) > 0 && data[end] == DataRow {
				end += sizeOf(data[end:])
			}
			if !yield(data[:end:end]) {
				return
			}
			data = data[end:]
		}
	}
}

// sizeOf is zero unless data begins with a whole message.
func sizeOf(data []byte) int {
	if len(data) >= HeaderBytes {
		if size := 1 + int(binary.BigEndian.Uint32(data[1:])); HeaderBytes <= size && size <= len(data) {
			return size
		}
	}
	return 0
}

// Fields reads a message's body without copying. After the first field that is
// missing, every field reads as zero, and end reports the error.
type Fields struct {
	Rest []byte
	Bad  bool
}

// Bytes reads n bytes.
func (f *Fields) Bytes(n int) []byte {
	if n < 0 || n > len(f.Rest) {
		f.Rest, f.Bad = nil, true
		return nil
	}
	taken := f.Rest[:n:n]
	f.Rest = f.Rest[n:]
	return taken
}

// Text reads up to a NUL.
func (f *Fields) Text() []byte {
	text := f.Bytes(bytes.IndexByte(f.Rest, 0))
	f.Bytes(1)
	return text
}

// Number reads an integer of so many bytes.
func (f *Fields) Number(size int) (n uint32) {
	for _, b := range f.Bytes(size) {
		n = n<<8 | uint32(b)
	}
	return n
}

// Count reads the length of a list.
func (f *Fields) Count() int { return int(f.Number(2)) }

// Value reads a parameter or a column, which is nil for NULL.
func (f *Fields) Value() []byte {
	if size := int32(f.Number(4)); size != -1 {
		return f.Bytes(int(size))
	}
	return nil
}

// OIDs reads a list of them.
func (f *Fields) OIDs() (oids []uint32) {
	for n := f.Count(); n > 0 && !f.Bad; n-- {
		oids = append(oids, f.Number(4))
	}
	return oids
}

// Formats appends a list of format codes to dst.
func (f *Fields) Formats(dst []int16) []int16 {
	for n := f.Count(); n > 0 && !f.Bad; n-- {
		dst = append(dst, int16(f.Number(2)))
	}
	return dst
}

// Values appends a list of values to dst.
func (f *Fields) Values(dst [][]byte) [][]byte {
	for n := f.Count(); n > 0 && !f.Bad; n-- {
		dst = append(dst, f.Value())
	}
	return dst
}

// End fails unless the fields were all there, and nothing else.
func (f *Fields) End() error {
	if f.Bad || len(f.Rest) > 0 {
		return NewError(CodeProtocol, "invalid message format")
	}
	return nil
}

// column is what follows a name in a RowDescription. It can be changed in place.
type column []byte

// ColumnBytes is the size of a column's description after its name.
const ColumnBytes = 18

func (c column) Origin() []byte         { return c[:6] } // the table's OID, and the number in it
func (c column) Shape() []byte          { return c[6:16] }
func (c column) TypeOID() []byte        { return c[6:10] }
func (c column) Modifier() int32        { return int32(binary.BigEndian.Uint32(c[12:])) }
func (c column) setFormat(format int16) { binary.BigEndian.PutUint16(c[16:], uint16(format)) }

// Columns lists the names and columns of a RowDescription, and none of a NoData.
func Columns(m Message) iter.Seq2[[]byte, column] {
	return func(yield func([]byte, column) bool) {
		f := Fields{Rest: m.Body()}
		for range f.Count() {
			name, c := f.Text(), f.Bytes(ColumnBytes)
			if f.Bad || !yield(name, c) {
				return
			}
		}
	}
}

// The kinds of message that start a COPY.
const (
	CopyInResponse  = 'G'
	CopyOutResponse = 'H'
)
