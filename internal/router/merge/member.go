package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"
)

// member is an item of FROM whose rows the router could gather: a table, or a subquery that it gathers anyway.
type member struct {
	alias  string
	fields []Field
	// item and table are nil for a subquery. Key is empty unless the table is sharded.
	item    *pg.Node
	table   *pg.RangeVar
	sharded bool
	key     string
	keyType catalog.KeyType
	// anchored says that it stays in the query. It is then gathered only if another is joined to it.
	anchored bool
	// conditions are those that each of its rows must meet to count.
	conditions []condition
	// filters are those among them that concern it alone.
	filters []*pg.Node
	// join is set if only rows that match another member's are gathered.
	join *join
	// version is a further output of its scan, if any.
	version *pg.Node
	// input and rows, the item of FROM that stands for that, are set once it is gathered.
	input *input
	rows  *pg.Node
}

// condition is one that AND joins in a WHERE or an ON. Sight has the members that it can name.
type condition struct {
	*pg.Node
	sight []*member
}

// fromClause reads the FROM and WHERE of one query.
type fromClause struct {
	*gatherer
	stmt    *pg.SelectStmt
	ctes    []string
	members []*member
}

func (g *gatherer) membersOf(stmt *pg.SelectStmt, ctes []string) []*member {
	f := fromClause{gatherer: g, stmt: stmt, ctes: ctes}
	var sight, exposed []*member
	for _, item := range stmt.GetFromClause() {
		visible, own := f.read(item)
		sight, exposed = append(sight, visible...), append(exposed, own...)
	}
	restrict(exposed, stmt.GetWhereClause(), sight)
	merges := mergesColumns(stmt)
	for _, m := range f.members {
		for _, c := range m.conditions {
			if m.concernsOnly(c.Node, merges) {
				m.filters = append(m.filters, proto.CloneOf(c.Node))
			}
		}
	}
	return f.members
}

func restrict(members []*member, clause *pg.Node, sight []*member) {
	for _, node := range conjuncts(clause) {
		for _, m := range members {
			m.conditions = append(m.conditions, condition{node, sight})
		}
	}
}

// concernsOnly reports whether a condition depends on nothing but the member's row.
// Merges says that a bare name may be that of a column which a join merged.
func (m *member) concernsOnly(condition *pg.Node, merges bool) bool {
	foreign := func(ref *pg.ColumnRef) bool {
		qualifier, name := lastTwo(ref.GetFields())
		return qualifier != m.alias && (qualifier != "" || merges) || !hasField(m.fields, name)
	}
	return !has[*pg.FuncCall](condition) && !has[*pg.SubLink](condition) && !slices.ContainsFunc(find[*pg.ColumnRef](condition), foreign)
}

// read returns an item's members that can be named outside it, and those exposed to conditions
// there. To drop a row of any other would add a row of nulls, which might meet the condition.
func (f *fromClause) read(item *pg.Node) (visible, exposed []*member) {
	join := item.GetJoinExpr()
	if join == nil {
		if m := f.member(item); m != nil {
			f.members = append(f.members, m)
			return []*member{m}, []*member{m}
		}
		return nil, nil
	}
	left, exposedLeft := f.read(join.GetLarg())
	right, exposedRight := f.read(join.GetRarg())
	var matched []*member
	switch join.GetJointype() {
	case pg.JoinType_JOIN_INNER:
		matched = slices.Concat(exposedLeft, exposedRight)
		exposed = matched
	case pg.JoinType_JOIN_LEFT:
		matched, exposed = exposedRight, exposedLeft
	case pg.JoinType_JOIN_RIGHT:
		matched, exposed = exposedLeft, exposedRight
	default:
	}
	visible = slices.Concat(left, right)
	restrict(matched, join.GetQuals(), visible)
	if !mergesColumns(join.GetLarg()) && !mergesColumns(join.GetRarg()) {
		for _, name := range join.GetUsingClause() {
			restrict(matched, equality(left, right, name.GetString_().GetSval()), visible)
		}
	}
	if join.GetAlias() != nil {
		return nil, nil
	}
	return visible, exposed
}

// equality spells out a column of USING. It is nil unless members have both sides.
func equality(left, right []*member, name string) *pg.Node {
	a, b := withField(left, name), withField(right, name)
	if a == nil || b == nil {
		return nil
	}
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, dotted("="), columnRef(a.alias, name), columnRef(b.alias, name), 0)
}

func withField(members []*member, name string) *member {
	if i := slices.IndexFunc(members, func(m *member) bool { return hasField(m.fields, name) }); i >= 0 {
		return members[i]
	}
	return nil
}

// mergesColumns reports whether a tree has a join that makes one column of two.
func mergesColumns(tree proto.Message) bool {
	return slices.ContainsFunc(find[*pg.JoinExpr](tree), func(j *pg.JoinExpr) bool { return j.GetIsNatural() || len(j.GetUsingClause()) > 0 })
}

// member returns nil for an item that is of no use at the gatherer's reach.
func (f *fromClause) member(item *pg.Node) *member {
	table := item.GetRangeVar()
	if f.err != nil {
		return nil
	}
	if table == nil || mentions(table, f.ctes) {
		return f.gathered(item)
	}
	var route *plan.Plan
	if route, f.err = f.routeOf(newSelect(nil, item)); route == nil || route.Scatters() && f.reach < unanchoredTables {
		return nil
	}
	m := &member{alias: aliasOf(table), item: item, table: table, sharded: route.Scatters()}
	if relation := f.Planner.Table(f.Scope, table); relation != nil && len(table.GetAlias().GetColnames()) == 0 {
		m.key, m.keyType = relation.Key, relation.KeyType
	}
	m.fields, f.err = f.describe(newSelect([]*pg.Node{star()}, item))
	return m
}

// gathered returns the member for a subquery, or a WITH query of this level, that has become an input.
func (f *fromClause) gathered(item *pg.Node) *member {
	query, alias := item.GetRangeSubselect().GetSubquery(), item.GetRangeSubselect().GetAlias()
	name := alias.GetAliasname()
	if table := item.GetRangeVar(); table != nil {
		name, alias = aliasOf(table), table.GetAlias()
		for _, node := range f.stmt.GetWithClause().GetCtes() {
			if cte := node.GetCommonTableExpr(); cte.GetCtename() == table.GetRelname() && len(cte.GetAliascolnames()) == 0 {
				query = cte.GetCtequery()
			}
		}
	}
	in := f.subqueries[query.GetSelectStmt()]
	if in == nil || f.reach < unanchoredTables || name == "" || len(alias.GetColnames()) > 0 {
		return nil
	}
	m := &member{alias: name, input: in, rows: query.GetSelectStmt().GetFromClause()[0]}
	m.fields, f.err = f.describe(query.GetSelectStmt())
	return m
}
