package session

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
)

// layout says how the binary form of a user's type embeds OIDs. A domain has
// that of its base.
type layout struct {
	array, composite bool
	base             uint32
}

func mayEmbedOIDs(oid uint32) bool {
	return oid >= firstUserOID || oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID
}

// embeddingColumns returns the type of each binary column that may embed OIDs,
// with zero for the others, or nil if there is none.
func (d *description) embeddingColumns(formats []int16) (types []uint32) {
	if !d.embeds {
		return nil
	}
	for _, c := range columns(d.row) {
		oid := binary.BigEndian.Uint32(c.typeOID())
		if !mayEmbedOIDs(oid) || formats[min(len(types), len(formats)-1)] != pgtype.BinaryFormatCode {
			oid = 0
		}
		types = append(types, oid)
	}
	return types
}

// translateRow changes a shard's OIDs inside binary values to those of shard 0.
// Parameters need no such care, since PostgreSQL ignores users' OIDs in them.
func (s *session) translateRow(shard int, m message, types []uint32) {
	if types == nil || shard == 0 || m.kind() != msgDataRow {
		return
	}
	f := fields{rest: m.body()}
	for _, oid := range types[:min(len(types), f.count())] {
		s.translateValue(shard, oid, f.value())
	}
}

// translateValue takes the type's OID on shard 0.
func (s *session) translateValue(shard int, oid uint32, value []byte) {
	const word = 4
	if value == nil || !mayEmbedOIDs(oid) {
		return
	}
	f := fields{rest: value}
	nextType := func() uint32 {
		embedded := f.bytes(word)
		if f.bad {
			return 0
		}
		// A type that only this transaction knows keeps its OID.
		if paired, _ := s.pairType(direction{shard, 0}, binary.BigEndian.Uint32(embedded)); paired != 0 {
			binary.BigEndian.PutUint32(embedded, paired)
		}
		return binary.BigEndian.Uint32(embedded)
	}
	switch form := s.layoutOf(shard, oid); {
	case form.base != 0:
		s.translateValue(shard, form.base, value)
	case form.array:
		dimensions, _, element := f.number(word), f.number(word), nextType()
		for f.bytes(2 * word * int(dimensions)); len(f.rest) > 0; {
			s.translateValue(shard, element, f.value())
		}
	case form.composite:
		for f.number(word); len(f.rest) > 0; {
			s.translateValue(shard, nextType(), f.value())
		}
	}
}

func (s *session) layoutOf(shard int, oid uint32) layout {
	if oid < firstUserOID {
		return layout{array: oid == pgtype.RecordArrayOID, composite: oid == pgtype.RecordOID}
	}
	_, _ = s.pairType(direction{0, shard}, oid) // loads the layouts, unless shard 0 can't be asked
	return s.types.layout(oid)
}

// mayEmbedOIDs spares a plain statement the round trip for its description.
func (st *statement) mayEmbedOIDs(formats []int16) bool {
	return (st.description != nil || st.plan.UserTypes || slices.ContainsFunc(st.types, mayEmbedOIDs)) &&
		slices.Contains(formats, pgtype.BinaryFormatCode)
}
