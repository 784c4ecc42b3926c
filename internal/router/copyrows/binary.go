package copyrows

import (
	"bytes"
	"encoding/binary"
)

const (
	signature = "PGCOPY\n\xff\r\n\x00"
	// BinaryHeader starts the binary format: its signature, no flags and no extension.
	BinaryHeader = signature + "\x00\x00\x00\x00\x00\x00\x00\x00"
	// BinaryTrailer ends it.
	BinaryTrailer = "\xff\xff"

	countBytes  = 2
	lengthBytes = 4
	nullLength  = -1
)

// tupleScanner frames the binary format.
type tupleScanner struct {
	columns, column int
	started         bool
}

func (s *tupleScanner) scan(data []byte, last bool) (p piece) {
	if s.started {
		p = s.tuple(data, last)
	} else {
		p = header(data)
	}
	if s.started = s.started || p.kind == preamble; p.kind == incomplete && last {
		return piece{kind: malformed}
	}
	return p
}

func header(data []byte) piece {
	if len(data) < len(BinaryHeader) {
		return piece{}
	}
	switch extension := length(data[len(BinaryHeader)-lengthBytes:]); {
	case !bytes.HasPrefix(data, []byte(signature)) || extension < 0:
		return piece{kind: malformed}
	case len(data) < len(BinaryHeader)+extension:
		return piece{}
	default:
		return piece{kind: preamble, size: len(BinaryHeader) + extension}
	}
}

func (s *tupleScanner) tuple(data []byte, last bool) piece {
	switch {
	case last && (len(data) < countBytes || string(data) == BinaryTrailer):
		return piece{kind: ignored}
	case len(data) <= countBytes:
		return piece{}
	case int(int16(binary.BigEndian.Uint16(data))) != s.columns:
		return piece{kind: malformed}
	}
	p := piece{kind: row, size: countBytes, lines: 1, linesIfFirst: 1}
	for column := range s.columns {
		if len(data) < p.size+lengthBytes {
			return piece{}
		}
		start, size := p.size+lengthBytes, length(data[p.size:])
		if size < nullLength {
			return piece{kind: malformed}
		}
		if p.size = start + max(size, 0); len(data) < p.size {
			return piece{}
		}
		if column == s.column {
			p.key = data[start:p.size]
		}
	}
	return p
}

func length(data []byte) int { return int(int32(binary.BigEndian.Uint32(data))) }
