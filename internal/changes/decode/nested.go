package decode

import (
	"bytes"
	"strings"

	"zoneproof/internal/stepwise"
)

// shape says how a type is made of others. A type that has none is a scalar.
type shape struct {
	// Base is a domain's.
	Base uint32
	// Element and Delimiter are an array's. Int2vector and oidvector have a space.
	Element   uint32
	Delimiter string
	// Fields are a composite type's.
	Fields []field
	Hstore bool
}

type field struct {
	Name string
	Type uint32
}

// shapes are keyed by the OID of the type.
type shapes map[uint32]shape

func (all shapes) renderer(oid uint32) renderer {
	switch s := all[oid]; {
	case s.Base != 0:
		return all.renderer(s.Base)
	case s.Element != 0:
		return arrayRenderer(all.renderer(s.Element), s.Delimiter)
	case s.Fields != nil:
		return all.compositeRenderer(s.Fields)
	case s.Hstore:
		return renderHstore
	case scalars[oid] != nil:
		return scalars[oid]
	}
	return renderString
}

// item takes a quoted value from the front of text, or a bare one that ends before
// any of the stops. A bare one that spells null is nil.
func item(text []byte, stops, null string) (value, rest []byte) {
	if len(text) == 0 || text[0] != '"' {
		end := bytes.IndexAny(text, stops)
		if end < 0 {
			end = len(text)
		}
		if string(text[:end]) == null {
			return nil, text[end:]
		}
		return text[:end], text[end:]
	}
	value = []byte{}
	for i := 1; i < len(text); i++ {
		escaped := i+1 < len(text) && (text[i] == '\\' || text[i] == '"' && text[i+1] == '"')
		if escaped {
			i++
		} else if text[i] == '"' {
			return value, text[i+1:]
		}
		value = stepwise.Append(value, text[i:i+1])
	}
	return value, nil
}

func arrayRenderer(element renderer, delimiter string) renderer {
	stops := delimiter + "}"
	return func(out, text []byte) []byte {
		if delimiter == " " {
			text = []byte("{" + string(text) + "}")
		}
		_, text, _ = bytes.Cut(text, []byte("{")) // the bounds may come first
		out = append(out, '[')
		for len(text) > 0 && len(out) <= maxLineBytes+blockBytes { // past that, the line will be omitted
			if i := strings.IndexByte("{}"+delimiter, text[0]); i >= 0 {
				out, text = append(out, "[],"[i]), text[1:]
				continue
			}
			var value []byte
			value, text = item(text, stops, "NULL")
			out = element.nullable(out, value)
		}
		return out
	}
}

func (all shapes) compositeRenderer(fields []field) renderer {
	columns := all.columns(fields)
	return func(out, text []byte) []byte {
		values := make([][]byte, len(columns))
		for i := 0; i < len(values) && len(text) > 0; i++ {
			values[i], text = item(text[1:], ",)", "")
		}
		return renderObject(out, columns, values)
	}
}

// renderHstore stands for the cast to json that the extension brings.
func renderHstore(out, text []byte) []byte {
	out = append(out, '{')
	for len(text) > 0 {
		var key, value []byte
		key, text = item(text, "=", "")
		value, text = item(bytes.TrimPrefix(text, []byte("=>")), ",", "NULL")
		out = renderer(renderString).nullable(append(renderString(out, key), ':'), value)
		if text = text[min(len(", "), len(text)):]; len(text) > 0 {
			out = append(out, ',')
		}
	}
	return append(out, '}')
}

// column renders one of a row's values as a member of an object.
type column struct {
	index  int
	label  []byte
	render renderer
}

func (all shapes) columns(fields []field) []column {
	columns := make([]column, len(fields))
	for i, f := range fields {
		columns[i] = column{index: i, label: label(f.Name), render: all.renderer(f.Type)}
	}
	return columns
}

func renderObject(out []byte, columns []column, values [][]byte) []byte {
	out = append(out, '{')
	for i, c := range columns {
		if i > 0 {
			out = append(out, ',')
		}
		out = c.render.nullable(append(out, c.label...), values[c.index])
	}
	return append(out, '}')
}
