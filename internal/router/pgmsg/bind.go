package pgmsg

import (
	"bytes"
	"encoding/binary"

	"zoneproof/internal/pgsql"
)

// BindValues returns the end of a Bind message whose parameters are in text format.
func BindValues(params [][]byte, resultFormats []int16) []byte {
	values := binary.BigEndian.AppendUint16([]byte{0, 0}, uint16(len(params)))
	for _, param := range params {
		values = pgsql.AppendValue(values, param)
	}
	return AppendFormats(values, resultFormats)
}

// CutResultFormats splits the end of a Bind message before its last field.
func CutResultFormats(values []byte) (params []byte, formats []int16) {
	f := Fields{Rest: values}
	f.Formats(nil)
	f.Values(nil)
	end := len(values) - len(f.Rest)
	return values[:end:end], f.Formats(nil)
}

// AppendFormats appends a list of format codes, as a Bind has it.
func AppendFormats(dst []byte, formats []int16) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(formats)))
	for _, format := range formats {
		dst = binary.BigEndian.AppendUint16(dst, uint16(format))
	}
	return dst
}

// WithFormats returns a statement's RowDescription with the formats that a Bind asked for.
func WithFormats(row Message, values []byte) Message {
	_, formats := CutResultFormats(values)
	row = bytes.Clone(row)
	for _, c := range Columns(row) {
		if len(formats) > 0 {
			c.setFormat(formats[0])
		}
		if len(formats) > 1 {
			formats = formats[1:]
		}
	}
	return row
}
