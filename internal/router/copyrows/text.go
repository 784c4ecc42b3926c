package copyrows

import (
	"bytes"
	"strings"
	"unicode/utf8"
)

// ending is how lines end. The first line decides it for all.
type ending uint8

const (
	undecided ending = iota
	newline
	carriageReturn
	both
)

// lineScanner frames the text and CSV formats.
type lineScanner struct {
	Format
	column int
	// stops marks the bytes that can end a line, or change what ends it.
	stops  [256]bool
	ending ending
	value  []byte
	// unended says that the last line has no end, and dangling that a backslash would escape one.
	unended, dangling bool
	partial
}

// partial is what is known of a line whose end has not come.
type partial struct {
	scanned           int
	quoted, escaped   bool
	returns, newlines int // in quotes
}

func newLineScanner(f Format, column int) *lineScanner {
	s := &lineScanner{Format: f, column: column}
	s.stops['\r'], s.stops['\n'] = true, true
	if f.CSV {
		s.stops[f.Quote], s.stops[f.Escape] = true, true
	} else {
		s.stops['\\'] = true
	}
	return s
}

func (s *lineScanner) scan(data []byte, last bool) piece {
	for i := s.scanned; i < len(data); i++ {
		if plain := s.plainBytes(data[i:]); plain > 0 {
			i, s.escaped = i+plain-1, false
			continue
		}
		c := data[i]
		// An end marker with its line's end is the most that has to be seen ahead.
		if !last && (c == '\r' || c == '\\') && len(data)-i < len("\\.\r\n") {
			s.scanned = i
			return piece{}
		}
		switch {
		case s.CSV && s.inQuotes(c):
		case c == '\n':
			return s.endLine(data, i, newline)
		case c == '\r' && s.ending != carriageReturn && bytes.HasPrefix(data[i+1:], []byte("\n")):
			return s.endLine(data, i, both)
		case c == '\r':
			return s.endLine(data, i, carriageReturn)
		case s.CSV:
		case bytes.HasPrefix(data[i+1:], []byte(".")):
			return s.endMarker(data, i)
		default:
			i++
			s.dangling = i == len(data)
		}
	}
	if s.scanned = len(data); !last {
		return piece{}
	}
	s.unended = !s.quoted // or else it is an error, which a further line's end would move
	return s.line(data, len(data), len(data))
}

// missingEnd is for [Dealer.EndRows]. PostgreSQL looks past a carriage return before it ends the line.
func (s *lineScanner) missingEnd() (end string, ok bool) {
	switch {
	case s.dangling || s.ending == carriageReturn:
		return "", false
	case !s.unended:
		return "", true
	case s.ending == both:
		return "\r\n", true
	}
	return "\n", true
}

func (s *lineScanner) plainBytes(data []byte) int {
	stops := &s.stops
	for i, c := range data {
		if stops[c] {
			return i
		}
	}
	return len(data)
}

// inQuotes takes in one of the stops, and reports whether quotes are open after it.
func (s *lineScanner) inQuotes(c byte) bool {
	isEscape := c == s.Escape && s.Escape != s.Quote
	if c == s.Quote && !s.escaped {
		s.quoted = !s.quoted
	}
	s.escaped = isEscape && s.quoted && !s.escaped
	switch {
	case s.quoted && c == '\r':
		s.returns++
	case s.quoted && c == '\n':
		s.newlines++
	}
	return s.quoted
}

func (s *lineScanner) endLine(data []byte, at int, found ending) piece {
	// After a shard's first line, this newline would be taken for part of that line's ending.
	if s.ending == carriageReturn && found == newline && at == 0 {
		if s.CSV {
			return piece{kind: malformed, complaint: "unquoted newline found in data"}
		}
		return piece{kind: malformed, complaint: "literal newline found in data"}
	}
	if s.ending != undecided && s.ending != found {
		return piece{kind: malformed}
	}
	size := at + 1
	if found == both {
		size++
	}
	p := s.line(data, at, size)
	s.ending = found
	return p
}

// line counts lines as PostgreSQL does, which until it knows their ending counts returns.
func (s *lineScanner) line(data []byte, end, size int) piece {
	p := piece{kind: row, size: size, lines: 1 + s.returns, linesIfFirst: 1 + s.returns}
	if s.ending == newline {
		p.lines = 1 + s.newlines
		if s.returns+s.newlines > 0 {
			sound := s.wellEncoded(data[:end])
			p.fault = &shift{uint64(bytes.Count(sound, []byte("\r"))), uint64(bytes.Count(sound, []byte("\n")))}
		}
	}
	switch s.partial = (partial{}); {
	case s.Header:
		p.kind, s.Header = preamble, false
	case s.CSV:
		p.key = s.csvKey(data[:end])
	default:
		p.key = s.textKey(data[:end])
	}
	return p
}

// wellEncoded is how much of a line PostgreSQL reads before it can find fault with it.
func (s *lineScanner) wellEncoded(line []byte) []byte {
	for i := 0; i < len(line); {
		r, size := utf8.DecodeRune(line[i:])
		if s.Charset != nil {
			r, size = s.Charset.DecodeByte(line[i]), 1
		}
		if r == 0 || r == utf8.RuneError && size == 1 {
			return line[:i]
		}
		i += size
	}
	return line
}

func (s *lineScanner) endMarker(data []byte, at int) piece {
	for found, text := range [...]string{newline: "\\.\n", carriageReturn: "\\.\r", both: "\\.\r\n"} {
		if at == 0 && text != "" && bytes.HasPrefix(data, []byte(text)) && (s.ending == undecided || s.ending == ending(found)) {
			return piece{kind: ignored}
		}
	}
	return piece{kind: malformed}
}

// textKey, like csvKey, gives a NULL or DEFAULT marker as text. Its row fails on any shard.
func (s *lineScanner) textKey(line []byte) []byte {
	start, column, plain := 0, 0, true
	for i := 0; i <= len(line); i++ {
		switch {
		case i < len(line)-1 && line[i] == '\\':
			i, plain = i+1, false
		case i < len(line) && line[i] != s.Delimiter:
			plain = plain && line[i] != '\\'
		case column < s.column:
			start, column, plain = i+1, column+1, true
		case plain && s.Charset == nil:
			return line[start:i]
		default:
			return s.unescape(line[start:i])
		}
	}
	return nil
}

// The text format writes each of these bytes as a backslash and its letter.
const controlBytes, controlLetters = "\b\f\n\r\t\v", "bfnrtv"

func (s *lineScanner) unescape(field []byte) []byte {
	s.value = s.value[:0]
	for len(field) > 0 {
		c, rest := field[0], field[1:]
		if c != '\\' {
			s.keep(c)
			field = rest
			continue
		}
		if len(rest) == 0 {
			break
		}
		octal, octalDigits := number(rest, 8, 3)
		hex, hexDigits := number(rest[1:], 16, 2)
		switch c, field = rest[0], rest[1:]; {
		case octalDigits > 0:
			s.value, field = append(s.value, octal), rest[octalDigits:]
		case c == 'x' && hexDigits > 0:
			s.value, field = append(s.value, hex), field[hexDigits:]
		case strings.IndexByte(controlLetters, c) >= 0:
			s.value = append(s.value, controlBytes[strings.IndexByte(controlLetters, c)])
		default:
			s.keep(c)
		}
	}
	return s.value
}

// number reads up to most digits, and keeps the low byte of their value.
func number(text []byte, base byte, most int) (value byte, digits int) {
	for ; digits < min(most, len(text)); digits++ {
		digit := base
		switch c := text[digits]; {
		case '0' <= c && c <= '9':
			digit = c - '0'
		case 'a' <= c|0x20 && c|0x20 <= 'f':
			digit = c | 0x20 - 'a' + 10
		}
		if digit >= base {
			break
		}
		value = value*base + digit
	}
	return value, digits
}

func (s *lineScanner) csvKey(line []byte) []byte {
	s.value = s.value[:0]
	column, quoted := 0, false
	for i := 0; i < len(line) && column <= s.column; i++ {
		switch c := line[i]; {
		case quoted && c == s.Escape && i+1 < len(line) && (line[i+1] == s.Escape || line[i+1] == s.Quote):
			i++
		case c == s.Quote:
			quoted = !quoted
			continue
		case !quoted && c == s.Delimiter:
			column++
			continue
		}
		if column == s.column {
			s.keep(line[i])
		}
	}
	return s.value
}

// keep adds a byte of the file to the key, in UTF-8.
func (s *lineScanner) keep(c byte) {
	if c < utf8.RuneSelf || s.Charset == nil {
		s.value = append(s.value, c)
	} else {
		s.value = utf8.AppendRune(s.value, s.Charset.DecodeByte(c))
	}
}
