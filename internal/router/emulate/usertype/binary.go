package usertype

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/pgmsg"
)

// ErrBinaryObject refuses a value whose binary form is an OID.
var ErrBinaryObject = pgmsg.Unsupported("a regclass or the like is not supported in binary format here, since each shard has its own OIDs", "Use text.")

// layout says how the binary form of a user's type embeds OIDs. A domain has
// that of its base.
type layout struct {
	array, composite bool
	base, element    uint32
	// bound is the type of a range's bounds, and member that of a multirange's ranges.
	bound, member uint32
}

// MayEmbedOIDs reports whether a type's binary form may have OIDs that differ between shards.
func MayEmbedOIDs(oid uint32) bool {
	return oid >= FirstUserOID || oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID || oid == regtypeOID || oid == regtypeArrayOID || isUntranslated(oid)
}

const (
	regtypeOID, regtypeArrayOID = 2206, 2211
	word                        = 4
)

// isUntranslated is true of regproc, regprocedure, regoper, regoperator, regclass, regnamespace, regrole, and their arrays.
func isUntranslated(oid uint32) bool {
	return slices.Contains([]uint32{24, 1008, 2202, 2207, 2203, 2208, 2204, 2209, 2205, 2210, 4089, 4090, 4096, 4097}, oid)
}

// IsObjectType is true of regclass and the like, their arrays, and domains over those. The shard is any but shard 0.
func (tr *Translator) IsObjectType(shard int, oid uint32) bool {
	if base := tr.layoutOf(shard, oid).base; base != 0 {
		return tr.IsObjectType(shard, base)
	}
	return isUntranslated(oid) || oid == regtypeOID || oid == regtypeArrayOID || NamesLanguage(oid)
}

// NamesLanguage is true of regconfig, regdictionary, regcollation and their arrays. Their built-in values are the same on every shard.
func NamesLanguage(oid uint32) bool {
	return slices.Contains([]uint32{3734, 3735, 3769, 3770, 4191, 4192}, oid)
}

// HoldsRows is true of a composite type, and of arrays and domains of those. The shard is any but shard 0.
func (tr *Translator) HoldsRows(shard int, oid uint32) bool {
	form := tr.layoutOf(shard, oid)
	if inner := max(form.base, form.element); inner != 0 {
		return tr.HoldsRows(shard, inner)
	}
	return form.composite || oid == pgtype.RecordArrayOID
}

// CheckEmbedding refuses binary columns of some types from another shard than shard 0, if their OIDs would stay that shard's.
func CheckEmbedding(types []uint32) error {
	if slices.ContainsFunc(types, isUntranslated) {
		return ErrBinaryObject
	}
	return nil
}

// TranslateRow changes a shard's OIDs inside binary values to those of shard 0.
// Arrays and composites need no such care as parameters, since PostgreSQL ignores the OIDs of users' types in them.
func (tr *Translator) TranslateRow(shard int, m pgmsg.Message, types []uint32) {
	if types == nil || shard == 0 || m.Kind() != pgmsg.DataRow && m.Kind() != pgmsg.CopyData {
		return
	}
	// A binary COPY has one row in each message, laid out alike. The first has the header too, and the last only the trailer.
	f := pgmsg.Fields{Rest: bytes.TrimPrefix(m.Body(), []byte(copyrows.BinaryHeader))}
	for _, oid := range types[:min(len(types), f.Count())] {
		if value := f.Value(); oid == regtypeOID || oid == regtypeArrayOID {
			tr.translateTypes(shard, oid == regtypeArrayOID, value)
		} else {
			tr.translateValue(shard, oid, value)
		}
	}
}

// translateTypes takes a regtype, or an array of them. One inside a user's type stays as it is, since a client may store that again.
func (tr *Translator) translateTypes(shard int, array bool, value []byte) {
	f := pgmsg.Fields{Rest: value}
	if !array {
		tr.translateOID(shard, &f)
		return
	}
	dimensions, _, _ := f.Number(word), f.Number(word), f.Number(word)
	for f.Bytes(2 * word * int(dimensions)); len(f.Rest) > 0; {
		tr.translateTypes(shard, false, f.Value())
	}
}

// translateOID changes the next field, which is a type's OID, and returns it.
func (tr *Translator) translateOID(shard int, f *pgmsg.Fields) uint32 {
	embedded := f.Bytes(word)
	if f.Bad {
		return 0
	}
	// A type that only this transaction knows keeps its OID.
	if paired, _ := tr.pairType(direction{shard, 0}, binary.BigEndian.Uint32(embedded)); paired != 0 {
		binary.BigEndian.PutUint32(embedded, paired)
	}
	return binary.BigEndian.Uint32(embedded)
}

// translateValue takes the type's OID on shard 0.
func (tr *Translator) translateValue(shard int, oid uint32, value []byte) {
	if value == nil || !MayEmbedOIDs(oid) {
		return
	}
	f := pgmsg.Fields{Rest: value}
	switch form := tr.layoutOf(shard, oid); {
	case form.base != 0:
		tr.translateValue(shard, form.base, value)
	case form.array:
		dimensions, _, element := f.Number(word), f.Number(word), tr.translateOID(shard, &f)
		for f.Bytes(2 * word * int(dimensions)); len(f.Rest) > 0; {
			tr.translateValue(shard, element, f.Value())
		}
	case form.bound != 0:
		for f.Bytes(1); len(f.Rest) > 0; { // the flags
			tr.translateValue(shard, form.bound, f.Value())
		}
	case form.member != 0:
		for f.Number(word); len(f.Rest) > 0; {
			tr.translateValue(shard, form.member, f.Value())
		}
	case form.composite:
		for f.Number(word); len(f.Rest) > 0; {
			tr.translateValue(shard, tr.translateOID(shard, &f), f.Value())
		}
	}
}

func (tr *Translator) layoutOf(shard int, oid uint32) layout {
	if oid < FirstUserOID {
		return layout{array: oid == pgtype.RecordArrayOID, composite: oid == pgtype.RecordOID}
	}
	if own, ok := tr.host.OwnTypes().layouts[oid]; ok {
		return own
	}
	_, _ = tr.pairType(direction{0, shard}, oid) // loads the layouts, unless shard 0 can't be asked
	return tr.types.layout(oid)
}
