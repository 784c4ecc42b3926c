package copyrows

import (
	"encoding/binary"
	"strings"
)

// prefix is some columns that every row gets before its own.
type prefix struct {
	binary bool
	// header and row are their names and values as the format has them, and columns is their number.
	header, row []byte
	columns     int
	scratch     []byte
}

// Prepend gives each row further columns, which come first. Their values are in the COPY's format, text or binary.
func (d *Dealer) Prepend(f Format, names []string, values [][]byte) {
	p := &prefix{binary: f.Binary, columns: len(values)}
	for i, value := range values {
		if f.Binary {
			p.row = append(binary.BigEndian.AppendUint32(p.row, uint32(len(value))), value...)
		} else {
			p.header, p.row = append(p.header, f.field(names[i])...), append(p.row, f.field(string(value))...)
		}
	}
	d.prefix = p
}

// field writes a value and the delimiter after it.
func (f Format) field(value string) string {
	delimiter, quote, escape := string(f.Delimiter), string(f.Quote), string(f.Escape)
	if f.CSV {
		return quote + strings.NewReplacer(quote, escape+quote, escape, escape+escape).Replace(value) + quote + delimiter
	}
	return strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, delimiter, `\`+delimiter).Replace(value) + delimiter
}

// to returns a piece with the prefix. The result lasts until the next call.
func (p *prefix) to(data []byte, k kind) []byte {
	switch {
	case p == nil:
		return data
	case k == preamble:
		p.scratch = append(p.scratch[:0], p.header...)
	case p.binary:
		p.scratch = append(binary.BigEndian.AppendUint16(p.scratch[:0], binary.BigEndian.Uint16(data)+uint16(p.columns)), p.row...)
		data = data[countBytes:]
	default:
		p.scratch = append(p.scratch[:0], p.row...)
	}
	p.scratch = append(p.scratch, data...)
	return p.scratch
}
