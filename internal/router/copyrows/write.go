package copyrows

import (
	"bytes"
	"strings"
)

// AppendLine adds a row in the text or CSV format, as PostgreSQL writes it. A nil value is
// NULL. Quoted says, for each column, whether FORCE_QUOTE names it.
func (f *Format) AppendLine(dst []byte, values [][]byte, quoted []bool) []byte {
	for i, value := range values {
		if i > 0 {
			dst = append(dst, f.Delimiter)
		}
		switch {
		case value == nil:
			dst = append(dst, f.Null...)
		case !f.CSV:
			dst = f.appendEscaped(dst, value)
		case quoted[i] || string(value) == f.Null || len(values) == 1 && string(value) == `\.` ||
			bytes.ContainsAny(value, string([]byte{f.Delimiter, f.Quote, '\n', '\r'})):
			dst = f.appendQuoted(dst, value)
		default:
			dst = append(dst, value...)
		}
	}
	return append(dst, '\n')
}

func (f *Format) appendEscaped(dst, value []byte) []byte {
	for _, c := range value {
		if i := strings.IndexByte(controlBytes, c); i >= 0 {
			dst = append(dst, '\\', controlLetters[i])
		} else if c == '\\' || c == f.Delimiter {
			dst = append(dst, '\\', c)
		} else {
			dst = append(dst, c)
		}
	}
	return dst
}

func (f *Format) appendQuoted(dst, value []byte) []byte {
	dst = append(dst, f.Quote)
	for _, c := range value {
		if c == f.Quote || c == f.Escape {
			dst = append(dst, f.Escape)
		}
		dst = append(dst, c)
	}
	return append(dst, f.Quote)
}
