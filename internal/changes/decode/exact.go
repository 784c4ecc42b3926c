package decode

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgtype"
)

// exactRenderer gives PostgreSQL's text for a value that blurs, since no two keys may read the same.
// The JSON of the type's other values is an array or an object, and so is no such string.
func (all shapes) exactRenderer(oid uint32) renderer {
	plain := all.renderer(oid)
	return func(out, text []byte) []byte {
		if all.blurs(oid, text, false) {
			return renderString(out, text)
		}
		return plain(out, text)
	}
}

// blurs reports whether a value's JSON would be read back as another value. JSON drops an array's bounds,
// has one null for SQL's and its own, and doesn't tell a further dimension from elements that are arrays.
func (all shapes) blurs(oid uint32, text []byte, nested bool) (found bool) {
	look := func(oid uint32) renderer {
		return func(out, text []byte) []byte {
			found = found || all.blurs(oid, text, true)
			return out[:0]
		}
	}
	switch oid = all.base(oid); {
	case all[oid].Element != 0:
		element := all.base(all[oid].Element)
		found = bytes.HasPrefix(text, []byte("[")) ||
			bytes.HasPrefix(text, []byte("{{")) && (element == pgtype.JSONBOID || all[element].Element != 0)
		arrayRenderer(look(element), all[oid].Delimiter)(nil, text)
	case all[oid].Fields != nil:
		for i, value := range fieldsOf(text, len(all[oid].Fields)) {
			look(all[oid].Fields[i].Type).nullable(nil, value)
		}
	}
	return found || nested && oid == pgtype.JSONBOID && string(text) == "null"
}

// base sees through domains.
func (all shapes) base(oid uint32) uint32 {
	for all[oid].Base != 0 {
		oid = all[oid].Base
	}
	return oid
}
