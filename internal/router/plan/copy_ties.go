package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/effect"
)

// PostgreSQL may give rows that tie in any order. So an ORDER BY may be made longer, until
// only rows that are alike can tie. Every copy then gives the same answer.

// BreakTies gives a statement's subqueries of reference tables one order. It returns "" if that can't help.
func (p *Planner) BreakTies(scope Scope, sql string) (string, error) {
	sql, err := p.reordered(scope, &Statement{SQL: sql, source: sql, shape: sql, breaksTies: true})
	if err != nil {
		return "", err
	}
	plan, err := p.Prepare(scope, sql)
	if err != nil || plan.Has(effect.LeavesTies) || !plan.Scatters() && !plan.MayPick() {
		return "", err
	}
	return sql, nil
}

// reordered returns a statement's text as its analysis leaves it.
func (p *Planner) reordered(scope Scope, s *Statement) (string, error) {
	node, err := p.Parse(s.SQL)
	if err != nil {
		return "", err
	}
	if _, err := classify(naming.New(p.cache.indexOf(scope.Catalog), scope), s, node); err != nil {
		return "", err
	}
	return deparser.Deparse(node)
}

// tie is an ORDER BY, and the values that it lacks.
type tie struct {
	order  *[]*pg.Node
	values []*pg.Node
}

func (t tie) sort() {
	for _, value := range t.values {
		*t.order = append(*t.order, pg.MakeSortByNode(value, pg.SortByDir_SORTBY_DEFAULT, pg.SortByNulls_SORTBY_NULLS_DEFAULT, 0))
	}
}

// copyScan is a reference table, under the name that a query has for it.
type copyScan struct {
	*catalog.Relation
	alias string
}

// readFrom leaves tables nil for any other source, whose own order the query may rely on.
func (q *copyQuery) readFrom() {
	var tables []copyScan
	for rest := slices.Clone(q.stmt.GetFromClause()); len(rest) > 0; rest = rest[1:] {
		if join := rest[0].GetJoinExpr(); join != nil && join.GetAlias() == nil {
			rest = append(rest, join.GetLarg(), join.GetRarg())
			continue
		}
		v := rest[0].GetRangeVar()
		if v == nil || len(v.GetAlias().GetColnames()) > 0 {
			return
		}
		for n := q.n; n != nil && v.GetSchemaname() == "" && q.a.Spend(1); n = n.Outer {
			if n.CTEs[v.GetRelname()] != nil {
				return
			}
		}
		r := q.a.Relation(v)
		if r == nil || !r.Reference {
			return
		}
		tables = append(tables, copyScan{r, cmp.Or(v.GetAlias().GetAliasname(), v.GetRelname())})
	}
	q.tables = tables
}

func (t copyScan) qualified(field *pg.Node) *pg.Node {
	return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(t.alias), field}, 0)
}

// key returns values that tell a table's rows apart, and sort alike on every shard. OIDs don't.
func (t copyScan) key() (values []*pg.Node) {
	if len(t.PrimaryKey) > 0 && !slices.ContainsFunc(t.PrimaryKey, func(name string) bool { return slices.Contains(t.Objects, name) }) {
		for _, name := range t.PrimaryKey {
			values = append(values, t.qualified(pg.MakeStrNode(name)))
		}
		return values
	}
	row := &pg.RowExpr{Args: []*pg.Node{t.qualified(pg.MakeAStarNode())}, RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}
	return []*pg.Node{textInC(&pg.Node{Node: &pg.Node_RowExpr{RowExpr: row}})}
}

// textInC gives an expression's text, in an order that tells any two apart.
func textInC(value *pg.Node) *pg.Node {
	builtin := func(name string) []*pg.Node {
		return []*pg.Node{pg.MakeStrNode(ast.SystemSchema), pg.MakeStrNode(name)}
	}
	text := &pg.TypeCast{Arg: value, TypeName: &pg.TypeName{Names: builtin("text"), Typemod: -1}}
	collated := &pg.CollateClause{Arg: &pg.Node{Node: &pg.Node_TypeCast{TypeCast: text}}, Collname: builtin("C")}
	return &pg.Node{Node: &pg.Node_CollateClause{CollateClause: collated}}
}

// orderByKeys is for the rows of the FROM. An ORDER BY must begin with the values of DISTINCT ON.
func (q *copyQuery) orderByKeys(order *[]*pg.Node, distinctOn []*pg.Node) {
	var keys []*pg.Node
	for _, t := range q.tables {
		key := t.key()
		if q.a.statement.stored && len(q.lacking(*order, key)) > 0 {
			key = q.shownColumns(t)
		}
		keys = append(keys, key...)
	}
	q.unordered = q.unordered || q.tables == nil
	q.orderBy(order, distinctOn, keys)
}

func (q *copyQuery) orderByGroups(distinctOn []*pg.Node) {
	groups := q.stmt.GetGroupClause()
	q.unordered = q.unordered || slices.ContainsFunc(groups, func(group *pg.Node) bool {
		// GROUP BY takes a bare name for a column first, and ORDER BY for an output.
		name := ast.NameOf(group.GetColumnRef().GetFields())
		isColumn, _ := q.a.Find(q.n.Columns, name.Name)
		return group.GetGroupingSet() != nil || name.Schema == "" && isColumn >= 0 && q.mayNameOutput(name.Name)
	})
	q.a.Exact = true // literals may be positions
	q.orderBy(&q.stmt.SortClause, distinctOn, groups)
}

// orderByOutputs is for DISTINCT, which allows no other order.
func (q *copyQuery) orderByOutputs() {
	var places []*pg.Node
	for i, output := range q.stmt.GetTargetList() {
		places, q.unordered = append(places, pg.MakeAConstIntNode(int64(i+1), 0)), q.unordered || ast.IsStarTarget(output)
	}
	q.a.Exact = true
	q.orderBy(&q.stmt.SortClause, nil, places)
}

func (q *copyQuery) orderBy(order *[]*pg.Node, first, values []*pg.Node) {
	if values = q.lacking(*order, values); len(values) > 0 {
		values = append(q.lacking(*order, first), values...)
		// Repeating a subquery could double the text at each level.
		q.unordered = q.unordered || slices.ContainsFunc(values, func(value *pg.Node) bool { return ast.HasSubquery(value) })
		q.ties = append(q.ties, tie{order, values})
	}
}

// lacking returns the values that an ORDER BY doesn't have.
func (q *copyQuery) lacking(order, values []*pg.Node) []*pg.Node {
	return slices.DeleteFunc(slices.Clone(values), func(value *pg.Node) bool {
		return q.a.Spend(len(order)) && slices.ContainsFunc(order, func(item *pg.Node) bool { return q.sortsBy(item.GetSortBy(), value) })
	})
}

func (q *copyQuery) sortsBy(item *pg.SortBy, value *pg.Node) bool {
	if len(item.GetUseOp()) > 0 {
		return false
	}
	if q.a.statement.stored && ast.Same(q.asPrinted(value).ProtoReflect(), q.asPrinted(item.GetNode()).ProtoReflect()) {
		return true
	}
	name := ast.NameOf(item.GetNode().GetColumnRef().GetFields())
	return ast.Same(value.ProtoReflect(), item.GetNode().ProtoReflect()) || len(q.tables) == 1 && name.Schema == "" &&
		ast.NameOf(value.GetColumnRef().GetFields()) == ast.Name{Schema: q.tables[0].alias, Name: name.Name} && name.Name != "" && !q.mayNameOutput(name.Name)
}

// asPrinted gives one form to an added value and to PostgreSQL's text of it, so that a stored order is known again.
func (q *copyQuery) asPrinted(value *pg.Node) *pg.Node {
	if place, outputs := int(value.GetAConst().GetIval().GetIval()), q.stmt.GetTargetList(); place > 0 && place <= len(outputs) {
		return outputs[place-1].GetResTarget().GetVal()
	}
	// An aggregate's ORDER BY takes on the implicit cast of its argument.
	if cast := value.GetTypeCast(); cast.GetArg().GetColumnRef() != nil && slices.Contains([]string{"text", "float8"}, ast.NameOf(cast.GetTypeName().GetNames()).Builtin()) {
		return cast.GetArg()
	}
	collated := value.GetCollateClause()
	if ast.NameOf(collated.GetCollname()).Builtin() != "C" {
		return value
	}
	if cast := collated.GetArg().GetTypeCast(); ast.NameOf(cast.GetTypeName().GetNames()).Builtin() == "text" && cast.GetTypeName().GetArrayBounds() == nil {
		return textInC(cast.GetArg())
	}
	return textInC(collated.GetArg())
}

// mayNameOutput reports whether an output may have the name of a column that it is not.
func (q *copyQuery) mayNameOutput(name string) bool {
	return slices.ContainsFunc(q.stmt.GetTargetList(), func(output *pg.Node) bool {
		target := output.GetResTarget()
		value := target.GetVal()
		switch {
		case target.GetName() != "":
			return target.GetName() == name
		case value.GetFuncCall() != nil:
			return ast.NameOf(value.GetFuncCall().GetFuncname()).Name == name
		case value.GetColumnRef() != nil:
			_, owner := q.a.Resolve(q.n, value.GetColumnRef())
			return ast.NameOf(value.GetColumnRef().GetFields()).Name == name && owner != q.n
		}
		return value.GetAExpr() == nil && value.GetAConst() == nil
	})
}
