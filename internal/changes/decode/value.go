package decode

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/stepwise"
)

// A renderer appends what to_jsonb gives for a value, from the text that
// PostgreSQL's output function gives under Settings. Calling to_jsonb itself would
// run users' casts with privilege (rule 18). Any text yields valid JSON, except
// from the types that are JSON or numbers already.
type renderer func(out, text []byte) []byte

// Settings fix the text of values.
var Settings = map[string]string{
	"client_encoding": "UTF8", "TimeZone": "UTC", "DateStyle": "ISO", "IntervalStyle": "postgres",
	"extra_float_digits": "1", "bytea_output": "hex",
}

var scalars = map[uint32]renderer{
	pgtype.BoolOID:        renderBool,
	pgtype.Int2OID:        renderInteger,
	pgtype.Int4OID:        renderInteger,
	pgtype.Int8OID:        renderInteger,
	pgtype.Float4OID:      renderNumber,
	pgtype.Float8OID:      renderNumber,
	pgtype.NumericOID:     renderNumber,
	pgtype.TimestampOID:   renderTimestamp,
	pgtype.TimestamptzOID: renderTimestamp,
	pgtype.JSONOID:        renderJSON,
	pgtype.JSONBOID:       renderJSON,
}

// nullable is a renderer that also takes nil.
func (r renderer) nullable(out, text []byte) []byte {
	if text == nil {
		return stepwise.Append(out, "null")
	}
	return r(stepwise.Grow(out, len(text)), text)
}

func renderBool(out, text []byte) []byte { return strconv.AppendBool(out, string(text) == "t") }

func renderInteger(out, text []byte) []byte { return append(out, text...) }

// renderNumber writes as numeric does: with no exponent, and no negative zero.
func renderNumber(out, text []byte) []byte {
	switch string(text) {
	case "NaN", "Infinity", "-Infinity":
		return renderString(out, text)
	case "-0":
		return append(out, '0')
	}
	mantissa, exponent, scientific := bytes.Cut(text, []byte("e"))
	if !scientific {
		return append(out, text...)
	}
	mantissa, negative := bytes.CutPrefix(mantissa, []byte("-"))
	if negative {
		out = append(out, '-')
	}
	digits := bytes.Replace(mantissa, []byte("."), nil, 1)
	power, _ := strconv.Atoi(string(exponent))
	zeros := func(n int) []byte { return bytes.Repeat([]byte("0"), n) }
	switch whole := power + 1; {
	case whole <= 0:
		return append(append(append(out, "0."...), zeros(-whole)...), digits...)
	case whole >= len(digits):
		return append(append(out, digits...), zeros(whole-len(digits))...)
	default:
		return append(append(append(out, digits[:whole]...), '.'), digits[whole:]...)
	}
}

func renderTimestamp(out, text []byte) []byte {
	date, rest, finite := bytes.Cut(text, []byte(" "))
	if !finite {
		return renderString(out, text)
	}
	clock, ancient := bytes.CutSuffix(rest, []byte(" BC"))
	out = append(append(append(append(out, '"'), date...), 'T'), clock...)
	if bytes.HasSuffix(clock, []byte("+00")) {
		out = append(out, ":00"...)
	}
	if ancient {
		out = append(out, " BC"...)
	}
	return append(out, '"')
}

// renderJSON keeps the value on one line. In JSON a raw line break can only be a space.
func renderJSON(out, text []byte) []byte {
	start := len(out)
	out = stepwise.Append(out, text)
	for i, c := range text {
		if c == '\n' || c == '\r' {
			out[start+i] = ' '
		}
	}
	return out
}

var escapes = func() (table [256]string) {
	for c := range byte(' ') {
		table[c] = `\u00` + strconv.FormatUint(uint64(c)+0x100, 16)[1:]
	}
	table['"'], table['\\'], table['\n'], table['\r'], table['\t'] = `\"`, `\\`, `\n`, `\r`, `\t`
	table['\b'], table['\f'] = `\b`, `\f`
	return table
}()

const wordBytes = 8

// needsEscape tests eight bytes at once. To subtract from each sets the top bit of one that was lower, and of none if none was.
func needsEscape(word uint64) bool {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	quotes, backslashes := word^(ones*'"'), word^(ones*'\\')
	return ((word-ones*' ')&^word|(quotes-ones)&^quotes|(backslashes-ones)&^backslashes)&tops != 0
}

func renderString(out, text []byte) []byte {
	out = append(out, '"')
	plain := 0
	for i := 0; i < len(text); i++ {
		for len(text)-i > wordBytes && !needsEscape(binary.LittleEndian.Uint64(text[i:])) {
			i += wordBytes
		}
		if c := text[i]; escapes[c] != "" {
			out = append(stepwise.Append(out, text[plain:i]), escapes[c]...)
			plain = i + 1
		}
	}
	return append(stepwise.Append(out, text[plain:]), '"')
}

// label is a name as the key of an object, with its colon.
func label(name string) []byte { return append(renderString(nil, []byte(name)), ':') }
