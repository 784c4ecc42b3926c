package merge

import (
	"cmp"
	"iter"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/ast"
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
	j := joiner{outer: outer, bareNames: !mergesColumns(level), equalities: map[*pg.Node][]joinedColumns{}}
	joins, keyed := map[*member]map[*member]*join{}, map[*member]int{} // keyed counts the waiting tables whose shards one names
	for _, m := range waiting {
		joins[m] = j.joinsOf(m)
		countKeyed(keyed, m, joins[m], 1)
	}
	for len(waiting) > 0 {
		next, best := 0, -1
		for i, m := range waiting {
			for _, source := range sources {
				m.consider(joins[m][source])
			}
			if score := m.promise(keyed[m] > 0); score > best {
				next, best = i, score
			}
		}
		countKeyed(keyed, waiting[next], joins[waiting[next]], -1)
		ordered, sources = append(ordered, waiting[next]), []*member{waiting[next]}
		waiting = slices.Delete(waiting, next, next+1)
	}
	return ordered
}

func countKeyed(keyed map[*member]int, m *member, joins map[*member]*join, change int) {
	for source, found := range joins {
		if found.hasKey(m) {
			keyed[source] += change
		}
	}
}

// narrow reports whether a member may give less than a whole table.
func (m *member) narrow() bool { return m.table == nil || len(m.filters) > 0 || m.join != nil }

type joiner struct {
	outer     []*member
	bareNames bool
	// equalities has those of each condition that has been read.
	equalities map[*pg.Node][]joinedColumns
}

// joinedColumns are two members' columns that must be equal.
type joinedColumns struct {
	members [2]*member
	names   [2]string
}

// promise is higher the sooner a table should be gathered. NamesShards says that it names another table's.
func (m *member) promise(namesShards bool) (score int) {
	for _, filter := range m.filters {
		score = max(score, m.strength(filter.GetAExpr()))
	}
	switch {
	case m.join.hasKey(m):
		return score + joinedByKey
	case m.join != nil:
		return score + equalColumn
	case namesShards:
		return score + 1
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

// consider prefers a join that has the table's shard key, and then the earliest source. A whole
// table's values are not worth sending to every shard.
func (m *member) consider(found *join) {
	if found != nil && (m.join == nil && found.source.narrow() || found.hasKey(m) && !m.join.hasKey(m)) {
		m.join = found
	}
}

// joinsOf returns a join for each source whose columns some of a table's must equal.
func (j joiner) joinsOf(m *member) map[*member]*join {
	joins := map[*member]*join{}
	for _, c := range m.conditions {
		for _, e := range j.equalitiesOf(c) {
			own := slices.Index(e.members[:], m)
			if own < 0 {
				continue
			}
			source := e.members[1-own]
			if joins[source] == nil {
				joins[source] = &join{source: source}
			}
			found := joins[source]
			found.own, found.theirs = append(found.own, e.names[own]), append(found.theirs, e.names[1-own])
		}
	}
	return joins
}

func (j joiner) equalitiesOf(c condition) []joinedColumns {
	all, known := j.equalities[c.Node]
	if known {
		return all
	}
	for left, right := range equalOperands(c.GetAExpr()) {
		a, own := j.resolve(left, c.sight)
		b, theirs := j.resolve(right, c.sight)
		if a != nil && b != nil && a != b {
			all = append(all, joinedColumns{[2]*member{a, b}, [2]string{own, theirs}})
		}
	}
	j.equalities[c.Node] = all
	return all
}

// equalOperands lists the pairs in a = b, or in (a, b) = (c, d).
func equalOperands(e *pg.A_Expr) iter.Seq2[*pg.Node, *pg.Node] {
	return func(yield func(left, right *pg.Node) bool) {
		if schema, name := lastTwo(e.GetName()); e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || schema != "" || name != "=" {
			return
		}
		left, right := e.GetLexpr().GetRowExpr().GetArgs(), e.GetRexpr().GetRowExpr().GetArgs()
		if len(left) == 0 || len(left) != len(right) || slices.ContainsFunc(slices.Concat(left, right), ast.IsStar) {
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
	if c := in.columns[i]; c.collation != "" && c.collation != defaultCollation && !c.bytewise { // under which other bytes may be equal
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
	named, ok := plan.ShardsOfKeys(r.Owners, st.keys.keyType, st.keys.input.columns[st.keys.column].oid, params[1+st.keys.column])
	return slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return ok && !slices.Contains(named, shard) }), nil
}
