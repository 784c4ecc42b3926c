package merge

import (
	"cmp"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
)

// A join by key gathers one member, its source, and then only those rows of another that equal
// some row of the source in the joined columns. The query itself then runs on both as it is
// written. So the choice of sources decides how many rows move, and never the result.

// join says which rows of a table can match its source's.
type join struct {
	source *member
	// own are the table's columns, and theirs the source's that they must equal.
	own, theirs []string
}

// keySource is the column of an input that has all the shard keys which a step can match.
type keySource struct {
	input   *input
	column  int
	keyType catalog.KeyType
}

// joinTypes have an = that is never true of NULL, and that can compare rows.
var joinTypes = []uint32{
	pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID,
	pgtype.UUIDOID, pgtype.ByteaOID, pgtype.BoolOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// How few rows a table is likely to give. The router has no statistics, so it goes by the query's form.
const (
	anyFilter = iota + 1
	equalColumn
	equalKey
	joinedByKey = 2 * equalKey
)

// planJoins gives tables their sources, and returns them in an order in which sources come first.
// Outer are the gathered members of the queries around.
func planJoins(members, outer []*member, level *pg.SelectStmt) (ordered []*member) {
	var sources, waiting []*member
	for _, m := range slices.Concat(outer, members) {
		if m.input == nil {
			waiting = append(waiting, m)
		} else {
			sources = append(sources, m)
		}
	}
	j := joiner{outer: outer, bareNames: !mergesColumns(level)}
	for len(waiting) > 0 {
		next, best := 0, -1
		for i, m := range waiting {
			m.join = j.bestJoin(m, sources)
			if score := j.promise(m, waiting); score > best {
				next, best = i, score
			}
		}
		ordered, sources = append(ordered, waiting[next]), append(sources, waiting[next])
		waiting = slices.Delete(waiting, next, next+1)
	}
	return ordered
}

// narrow reports whether a member may give less than a whole table.
func (m *member) narrow() bool { return m.table == nil || len(m.filters) > 0 || m.join != nil }

type joiner struct {
	outer     []*member
	bareNames bool
}

// promise is higher the sooner a table should be gathered.
func (j joiner) promise(m *member, waiting []*member) (score int) {
	for _, filter := range m.filters {
		score = max(score, m.strength(filter.GetAExpr()))
	}
	switch {
	case m.join.hasKey(m):
		return score + joinedByKey
	case m.join != nil:
		return score + equalColumn
	case slices.ContainsFunc(waiting, func(other *member) bool { return j.joinTo(other, m).hasKey(other) }):
		return score + 1 // it names another table's shards
	}
	return score
}

func (m *member) strength(filter *pg.A_Expr) int {
	ref := cmp.Or(filter.GetLexpr().GetColumnRef(), filter.GetRexpr().GetColumnRef())
	if _, operator := lastTwo(filter.GetName()); operator != "=" || ref == nil {
		return anyFilter
	}
	if _, name := lastTwo(ref.GetFields()); name == m.key {
		return equalKey
	}
	return equalColumn
}

func (j *join) hasKey(m *member) bool { return j != nil && slices.Contains(j.own, m.key) }

// bestJoin prefers one that has the table's shard key, and then the earliest source. A whole
// table's values are not worth sending to every shard.
func (j joiner) bestJoin(m *member, sources []*member) (best *join) {
	for _, source := range sources {
		if found := j.joinTo(m, source); best == nil && source.narrow() || found.hasKey(m) && !best.hasKey(m) {
			best = found
		}
	}
	return best
}

// joinTo returns nil unless some of a table's columns must equal a source's.
func (j joiner) joinTo(m, source *member) *join {
	found := &join{source: source}
	for _, c := range m.conditions {
		for left, right := range equalOperands(c.GetAExpr()) {
			a, own := j.resolve(left, c.sight)
			b, theirs := j.resolve(right, c.sight)
			if b == m {
				a, own, b, theirs = b, theirs, a, own
			}
			if a == m && b == source && a != b {
				found.own, found.theirs = append(found.own, own), append(found.theirs, theirs)
			}
		}
	}
	if found.own == nil {
		return nil
	}
	return found
}

// equalOperands lists the pairs in a = b, or in (a, b) = (c, d).
func equalOperands(e *pg.A_Expr) iter.Seq2[*pg.Node, *pg.Node] {
	return func(yield func(left, right *pg.Node) bool) {
		if schema, name := lastTwo(e.GetName()); e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || schema != "" || name != "=" {
			return
		}
		left, right := e.GetLexpr().GetRowExpr().GetArgs(), e.GetRexpr().GetRowExpr().GetArgs()
		if len(left) == 0 || len(left) != len(right) || slices.ContainsFunc(slices.Concat(left, right), plan.IsStar) {
			left, right = []*pg.Node{e.GetLexpr()}, []*pg.Node{e.GetRexpr()}
		}
		for i := range left {
			if !yield(left[i], right[i]) {
				return
			}
		}
	}
}

// resolve returns the member and the column that an operand is, if that has one of the joinTypes.
func (j joiner) resolve(operand *pg.Node, sight []*member) (m *member, name string) {
	parts := operand.GetColumnRef().GetFields()
	qualifier, name := lastTwo(parts)
	all := slices.Concat(sight, j.outer)
	if i := slices.IndexFunc(all, func(m *member) bool { return m.alias == qualifier }); len(parts) == 2 && i >= 0 {
		m = all[i]
	} else if len(parts) == 1 && j.bareNames {
		m = withField(sight, name) // PostgreSQL would have refused a second
	}
	if m == nil || !slices.ContainsFunc(m.fields, func(f Field) bool { return f.Name == name && slices.Contains(joinTypes, f.Type) }) {
		return nil, ""
	}
	return m, name
}

// filter is (own) IN (SELECT theirs FROM source).
func (j *join) filter() *pg.Node {
	const alias = "zoneproof_keys"
	own := &pg.RowExpr{RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}
	var theirs []*pg.Node
	for i := range j.own {
		own.Args, theirs = append(own.Args, columnRef(j.own[i])), append(theirs, columnRef(alias, j.theirs[i]))
	}
	return &pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{
		SubLinkType: pg.SubLinkType_ANY_SUBLINK, Testexpr: &pg.Node{Node: &pg.Node_RowExpr{RowExpr: own}},
		Subselect: selectNode(newSelect(theirs, subquery(newSelect([]*pg.Node{star()}, j.source.rows), alias))),
	}}}
}

// keys returns nil unless the source's values tell the table's shards. The source must have been compiled.
func (j *join) keys(m *member) *keySource {
	if !j.hasKey(m) {
		return nil
	}
	in, name := j.source.input, j.theirs[slices.Index(j.own, m.key)]
	i := slices.IndexFunc(in.columns, func(c column) bool { return c.name == name })
	if c := in.columns[i]; c.collation != "" && !c.bytewise { // under which other bytes may be equal
		return nil
	}
	return &keySource{input: in, column: i, keyType: m.keyType}
}

// shardsWithKeys is shardsOf, but for the shards that no key of a join names. It gathers those keys.
func (r *run) shardsWithKeys(st *step) ([]int, error) {
	shards, err := r.shardsOf(st)
	if st.keys == nil || err != nil {
		return shards, err
	}
	params, err := r.paramsOf(st.keys.input)
	if err != nil {
		return nil, err
	}
	named, ok := plan.ShardsOfKeys(r.Topology, st.keys.keyType, st.keys.input.columns[st.keys.column].oid, params[1+st.keys.column])
	return slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return ok && !slices.Contains(named, shard) }), nil
}
