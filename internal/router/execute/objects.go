package execute

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/router/emulate/usertype"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// Clients know shard 0's OIDs, so no other shard may take a client's number for a regclass or the like.

var errGivenOID = pgmsg.Unsupported("a number for a regclass or the like is not supported here, since each shard has its own OIDs", "Give its name, in text format.")

// checkGivenObjects follows the reading of a placed portal's parameters.
func (s *placer) checkGivenObjects(p *portal) error {
	shard := slices.Max(append([]int{p.place.Shard}, p.place.Shards...))
	switch c := p.plan.Copy(); {
	case shard == 0:
		return nil
	case c != nil && c.From && c.Format.Binary && c.Table != nil && c.Table.Objects != nil:
		return s.checkCopiedObjects(p, c)
	case p.simple() || !p.plan.Has(effect.TakesObjects):
		return nil
	}
	st, params := p.statement, s.params
	for i, value := range params.Values {
		inBinary := merge.FormatAt(params.Formats, i) == pgtype.BinaryFormatCode
		if inBinary && !hasLargeWord(value) || !inBinary && !plan.MayHoldOID(string(value)) {
			continue
		}
		if err := s.describeStatement(st); err != nil {
			return err
		}
		_, meets := slices.BinarySearch(p.plan.ObjectParams, i)
		switch types := st.description.params; {
		case i >= len(types), slices.Contains(textTypes, types[i]) && !plan.MayHoldOID(string(value)):
		case meets, s.Co.IsObjectType(shard, types[i]), st.scope.Catalog.NestsObjects && s.Co.HoldsRows(shard, types[i]):
			return errGivenOID
		}
	}
	return nil
}

// hasLargeWord is true of a binary number, or an array of them, that may hold the OID of a user's object.
func hasLargeWord(value []byte) bool {
	const word = 4
	if len(value) < word { // a smallint
		value = append(make([]byte, word-len(value)), value...)
	}
	for chunk := range slices.Chunk(value[:len(value)/word*word], word) {
		if number := int32(binary.BigEndian.Uint32(chunk)); number >= usertype.FirstUserOID || number < -1 { // that is a null's length
			return true
		}
	}
	return false
}

// checkCopiedObjects lets a binary COPY have only such columns as a shard would also give untranslated.
func (s *placer) checkCopiedObjects(p *portal, c *plan.Copy) error {
	names := slices.DeleteFunc(slices.Clone(c.Table.Objects), func(name string) bool { return c.Columns != nil && !slices.Contains(c.Columns, name) })
	st := &statement{scope: p.statement.scope, plan: p.plan, sql: (&plan.CopyRows{Table: p.plan.Into}).Select(names)}
	if err := s.describeStatement(st); err != nil {
		return merge.Unplaced(err)
	}
	if st.description.embeds {
		return usertype.ErrBinaryObject
	}
	return s.checkBinaryObjects(p, st, executor.BinaryRows)
}

// checkBinaryObjects refuses the columns of a described statement whose binary form could hold an OID that is not translated.
func (s *placer) checkBinaryObjects(p *portal, st *statement, formats []int16) error {
	under, shard := st.scope.Catalog, slices.Max(append([]int{p.place.Shard}, p.place.Shards...))
	nests, i := under.NestsObjects || p.plan.Has(effect.GivesObjects), -1
	for _, c := range pgmsg.Columns(st.description.row) {
		oid := binary.BigEndian.Uint32(c.TypeOID())
		if i++; shard != 0 && merge.FormatAt(formats, i) == pgtype.BinaryFormatCode &&
			(under.OwnLanguages && usertype.NamesLanguage(oid) || nests && s.Co.HoldsRows(shard, oid)) {
			return usertype.ErrBinaryObject
		}
	}
	return usertype.CheckEmbedding(p.place.Embedding)
}
