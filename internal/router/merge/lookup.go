package merge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// A correlated subquery runs once for each outer row, and an input has no index. So where the subquery equates some of
// an input's columns with the outer row's, PostgreSQL first hashes the input into buckets, and each run reads only one.
// The subquery keeps its conditions, so a bucket may have further rows. See journal/bugs/correlated-subquery-is-quadratic.md.

// buckets keeps them short for the largest input, and their jsonb small.
const buckets = 1 << 15

// steadyTypes print alike under any settings. To fix those for each bucket would take longer than the rest of the hashing.
var steadyTypes = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.UUIDOID, pgtype.BoolOID,
}

// lookup stands for the rows of an input that may match an outer row.
type lookup struct {
	member *member
	join   *join
	// lateral says that the other row is that of an earlier item of the same FROM.
	lateral bool
}

// lookupsFor takes a query's members in their order. One that joins an earlier one with a lookup gets its own
// by that, or each run would read all of it. Only inner joins surely allow LATERAL.
func lookupsFor(members, around []*member, level *pg.SelectStmt, exists bool) map[*member]*lookup {
	if len(around) == 0 {
		return nil
	}
	lookups := map[*member]*lookup{}
	inner := !slices.ContainsFunc(find[*pg.JoinExpr](level), func(j *pg.JoinExpr) bool { return j.GetJointype() != pg.JoinType_JOIN_INNER })
	for i, m := range members {
		joins := joiner{outer: around, bareNames: !mergesColumns(level), equalities: map[*pg.Node][]joinedColumns{}}.joinsOf(m)
		best := lookupFor(m, joins, around, level, exists)
		for _, earlier := range members[:i] {
			found := joins[earlier]
			if inner && found != nil && earlier.sharded && lookups[earlier] != nil && (best == nil || len(found.own) > len(best.join.own)) {
				best = &lookup{m, found, true}
			}
		}
		lookups[m] = best
	}
	return lookups
}

// lookupFor returns nil unless a member must equal an outer one in some column.
func lookupFor(m *member, joins map[*member]*join, around []*member, level *pg.SelectStmt, exists bool) *lookup {
	for _, outer := range around {
		found := joins[outer]
		if found == nil {
			continue
		}
		// PostgreSQL hashes an EXISTS itself if it has only equalities, and then reads no duplicates.
		uses := slices.DeleteFunc(find[*pg.ColumnRef](level), func(ref *pg.ColumnRef) bool {
			qualifier, _ := lastTwo(ref.GetFields())
			return qualifier != outer.alias
		})
		if !exists || len(uses) > len(found.own) {
			return &lookup{m, found, false}
		}
	}
	return nil
}

// spelling returns SQL that gives one text for all the equal values of a family of types, and names the family.
func spelling(oid uint32, value string) (sql string, family uint32) {
	switch oid {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		return value + "::pg_catalog.text", pgtype.NumericOID
	case pgtype.NumericOID:
		return "pg_catalog.trim_scale(" + value + ")::pg_catalog.text", oid
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID: // the last ignores trailing spaces, and may be compared with the others
		return "pg_catalog.rtrim(" + value + `::pg_catalog.text COLLATE pg_catalog."C")`, pgtype.TextOID
	}
	return value + "::pg_catalog.text", oid
}

// hashes returns SQL for the bucket of an input's row and for that of the outer row. Both are empty if no column can be hashed.
func (c *compiler) hashes(l *lookup) (own, outer string, err error) {
	var owns, outers []string
	columns, source := l.member.input.columns, l.join.source
	for i, name := range l.join.own {
		at := slices.IndexFunc(columns, func(col column) bool { return col.name == name })
		other := source.fields[slices.IndexFunc(source.fields, func(f Field) bool { return f.Name == l.join.theirs[i] })]
		ownSQL, family := spelling(columns[at].oid, columnName(at))
		outerSQL, outerFamily := spelling(other.Type, pgsql.Identifier(source.alias)+"."+pgsql.Identifier(other.Name))
		fit := family == outerFamily
		if fit && family == pgtype.TextOID { // under another collation, other bytes may be equal
			if fit, err = c.equalsByBytes(source, other.Name); err != nil {
				return "", "", err
			}
			fit = fit && columns[at].equalsByBytes()
		}
		if fit {
			owns, outers = append(owns, ownSQL), append(outers, outerSQL)
		}
	}
	if owns == nil {
		return "", "", nil
	}
	const hash = "(pg_catalog.hashtext(pg_catalog.concat(%s)) OPERATOR(pg_catalog.&) %d)::pg_catalog.text"
	return fmt.Sprintf(hash, strings.Join(owns, ", "), buckets-1), fmt.Sprintf(hash, strings.Join(outers, ", "), buckets-1), nil
}

// equalsByBytes reports whether its collation is sure to take no two texts for equal. A database's default never does.
func (col column) equalsByBytes() bool { return col.bytewise || col.collation == `"default"` }

func (c *compiler) equalsByBytes(m *member, name string) (bool, error) {
	from := m.rows
	if m.table != nil {
		from = &pg.Node{Node: &pg.Node_RangeVar{RangeVar: m.table}}
	}
	text, err := c.render(newSelect([]*pg.Node{columnRef(name)}, from))
	if err != nil {
		return false, err
	}
	columns, err := c.probe(text, 1)
	return err == nil && columns[0].equalsByBytes(), err
}

// bucketOf is rowsOf for one bucket of those rows. The subquery that makes the buckets has no outer column, and so runs once.
func (c *compiler) bucketOf(l *lookup, rows string) (string, error) {
	own, outer, err := c.hashes(l)
	if own == "" {
		return rows, err
	}
	var packed, unpacked []string
	for i, col := range l.member.input.columns {
		value := columnName(i)
		if col.asText {
			value = "zoneproof.exact_text(" + value + ")"
		}
		pack := terse.Choose(slices.Contains(steadyTypes, col.oid), "pg_catalog.concat", "zoneproof.exact_text")
		packed = append(packed, pack+"(pg_catalog.array_agg("+value+"))")
		unpacked = append(unpacked, col.unnest(fmt.Sprintf("(zoneproof_bucket OPERATOR(pg_catalog.->>) %d)", i))+" AS "+columnName(i))
	}
	c.hashed = true
	return fmt.Sprintf(`(SELECT %s FROM (SELECT (SELECT pg_catalog.jsonb_object_agg(hash, bucket) FROM (
		SELECT %s, pg_catalog.to_jsonb(ARRAY[%s]) FROM %s GROUP BY 1) AS zoneproof_buckets (hash, bucket)
		) OPERATOR(pg_catalog.->) %s OFFSET 0) AS zoneproof_found (zoneproof_bucket)) AS zoneproof_arrays`,
		strings.Join(unpacked, ", "), own, strings.Join(packed, ", "), rows, outer), nil
}
