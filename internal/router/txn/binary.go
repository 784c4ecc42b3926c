package txn

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/copyrows"
	"zoneproof/internal/router/pgmsg"
)

// layout says how the binary form of a user's type embeds OIDs. A domain has
// that of its base.
type layout struct {
	array, composite bool
	base             uint32
}

// MayEmbedOIDs reports whether a type's binary form may have OIDs that differ between shards.
func MayEmbedOIDs(oid uint32) bool {
	return oid >= FirstUserOID || oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID || oid == regtypeOID || oid == regtypeArrayOID || isUntranslated(oid)
}

const regtypeOID, regtypeArrayOID = 2206, 2211

// isUntranslated is true of regproc, regprocedure, regoper, regoperator, regclass, regnamespace, regrole, and their arrays.
func isUntranslated(oid uint32) bool {
	return slices.Contains([]uint32{24, 1008, 2202, 2207, 2203, 2208, 2204, 2209, 2205, 2210, 4089, 4090, 4096, 4097}, oid)
}

// CheckEmbedding refuses binary columns of some types from another shard than shard 0, if their OIDs would stay that shard's.
func CheckEmbedding(types []uint32) error {
	if slices.ContainsFunc(types, isUntranslated) {
		return pgmsg.Unsupported("a regclass or the like is not supported in binary format here, since each shard has its own OIDs", "Cast it to text.")
	}
	return nil
}

// translateRow changes a shard's OIDs inside binary values to those of shard 0.
// Parameters need no such care, since PostgreSQL ignores users' OIDs in them.
func (co *Coordinator) translateRow(shard int, m pgmsg.Message, types []uint32) {
	if types == nil || shard == 0 || m.Kind() != pgmsg.DataRow && m.Kind() != pgmsg.CopyData {
		return
	}
	// A binary COPY has one row in each message, laid out alike. The first has the header too, and the last only the trailer.
	f := pgmsg.Fields{Rest: bytes.TrimPrefix(m.Body(), []byte(copyrows.BinaryHeader))}
	for _, oid := range types[:min(len(types), f.Count())] {
		co.translateValue(shard, oid, f.Value())
	}
}

// translateValue takes the type's OID on shard 0.
func (co *Coordinator) translateValue(shard int, oid uint32, value []byte) {
	const word = 4
	if value == nil || !MayEmbedOIDs(oid) {
		return
	}
	f := pgmsg.Fields{Rest: value}
	nextType := func() uint32 {
		embedded := f.Bytes(word)
		if f.Bad {
			return 0
		}
		// A type that only this transaction knows keeps its OID.
		if paired, _ := co.pairType(direction{shard, 0}, binary.BigEndian.Uint32(embedded)); paired != 0 {
			binary.BigEndian.PutUint32(embedded, paired)
		}
		return binary.BigEndian.Uint32(embedded)
	}
	switch form := co.layoutOf(shard, oid); {
	case oid == regtypeOID:
		nextType()
	case form.base != 0:
		co.translateValue(shard, form.base, value)
	case form.array:
		dimensions, _, element := f.Number(word), f.Number(word), nextType()
		for f.Bytes(2 * word * int(dimensions)); len(f.Rest) > 0; {
			co.translateValue(shard, element, f.Value())
		}
	case form.composite:
		for f.Number(word); len(f.Rest) > 0; {
			co.translateValue(shard, nextType(), f.Value())
		}
	}
}

func (co *Coordinator) layoutOf(shard int, oid uint32) layout {
	if oid < FirstUserOID {
		return layout{array: oid == pgtype.RecordArrayOID || oid == regtypeArrayOID, composite: oid == pgtype.RecordOID}
	}
	_, _ = co.pairType(direction{0, shard}, oid) // loads the layouts, unless shard 0 can't be asked
	return co.types.layout(oid)
}
