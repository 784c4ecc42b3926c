package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan"
)

// reach says what to read beforehand, as inputs. Each includes the subqueries.
type reach uint8

const (
	nothing reach = iota
	subqueries
	unshardedTables
	shardedTables
)

// gather replaces what a query reads with inputs. Ctes are the WITH queries in
// sight. It reports whether it replaced anything of that kind.
func (c *compiler) gather(stmt *pg.SelectStmt, reach reach, ctes []string) (changed bool, err error) {
	if reach == nothing {
		return false, nil
	}
	g := gatherer{compiler: c, reach: reach, whole: proto.CloneOf(stmt)}
	g.level(stmt, ctes)
	return g.changed, g.err
}

type gatherer struct {
	*compiler
	reach reach
	// whole is the query as it was.
	whole   *pg.SelectStmt
	changed bool
	err     error
}

func (g *gatherer) level(stmt *pg.SelectStmt, ctes []string) {
	ctes = slices.Concat(ctes, withNames(stmt))
	var inner []*pg.SelectStmt
	walk(stmt, func(node proto.Message) bool {
		if link, ok := node.(*pg.SubLink); ok && link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
			if sub := link.GetSubselect().GetSelectStmt(); sub.GetLimitCount() == nil && standsAlone(sub, ctes) {
				sub.LimitCount, sub.LimitOption = integer(1), pg.LimitOption_LIMIT_OPTION_COUNT
			}
		}
		sub, ok := node.(*pg.SelectStmt)
		if ok && sub != stmt {
			inner = append(inner, sub)
		}
		return !ok || sub == stmt
	})
	if g.reach > subqueries {
		for _, item := range stmt.GetFromClause() {
			g.fromItem(item, stmt, ctes)
		}
	}
	for _, sub := range inner {
		if standsAlone(sub, ctes) {
			g.subquery(sub)
		} else {
			g.level(sub, ctes)
		}
	}
}

func standsAlone(sub *pg.SelectStmt, ctes []string) bool {
	return has[*pg.RangeVar](sub) && !isCorrelated(sub) && !mentions(sub, ctes)
}

func (g *gatherer) subquery(sub *pg.SelectStmt) {
	c, query := g.compiler, proto.CloneOf(sub)
	rows := c.newInput(&input{early: true, compile: func() (*step, []column, error) { return c.asInput(query, c.query) }})
	proto.Reset(sub)
	proto.Merge(sub, newSelect([]*pg.Node{star()}, rows))
	g.changed = g.changed || g.reach == subqueries
}

// asInput compiles a query, if need be with divide, and finds its columns.
func (c *compiler) asInput(query *pg.SelectStmt, divide func(*pg.SelectStmt, []Field) (*step, error)) (*step, []column, error) {
	text, err := c.render(query)
	if err != nil {
		return nil, nil, err
	}
	fields, err := c.Shards.Describe(text.sql)
	if err != nil {
		return nil, nil, err
	}
	columns, err := c.probe(text, len(fields))
	if err != nil {
		return nil, nil, err
	}
	for i := range columns {
		columns[i].name = fields[i].Name
	}
	st, err := c.direct(query)
	if st != nil {
		st.width = len(fields)
	} else if err == nil {
		st, err = divide(query, fields)
	}
	return st, columns, err
}

// fromItem replaces the tables in an item of FROM. Level is the query whose WHERE
// may filter them first, if any.
func (g *gatherer) fromItem(item *pg.Node, level *pg.SelectStmt, ctes []string) {
	if join := item.GetJoinExpr(); join != nil {
		left, right, kind := level, level, join.GetJointype()
		if join.GetAlias() != nil || kind == pg.JoinType_JOIN_FULL || kind == pg.JoinType_JOIN_RIGHT {
			left = nil
		}
		if join.GetAlias() != nil || kind == pg.JoinType_JOIN_FULL || kind == pg.JoinType_JOIN_LEFT {
			right = nil
		}
		g.fromItem(join.GetLarg(), left, ctes)
		g.fromItem(join.GetRarg(), right, ctes)
	}
	table := item.GetRangeVar()
	if table == nil || mentions(table, ctes) || g.err != nil {
		return
	}
	var route *plan.Plan
	if route, g.err = g.routeOf(newSelect(nil, item)); route == nil || route.Scatters() != (g.reach == shardedTables) {
		return
	}
	c, whole, level := g.compiler, g.whole, proto.CloneOf(level)
	rows := c.newInput(&input{early: true, compile: func() (*step, []column, error) { return c.table(table, level, whole) }})
	item.Node = subquery(newSelect([]*pg.Node{star()}, rows), aliasOf(table)).GetNode()
	g.changed = true
}

// table compiles a scan of the rows and columns that a query can need of a table.
func (c *compiler) table(table *pg.RangeVar, level, whole *pg.SelectStmt) (*step, []column, error) {
	from := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: table}}
	fields, err := c.describe(newSelect([]*pg.Node{star()}, from))
	if err != nil {
		return nil, nil, err
	}
	used, all := usedNames(whole, aliasOf(table), fields)
	var values, filters []*pg.Node
	for _, field := range fields {
		if all || used[field.Name] {
			values = append(values, columnRef(field.Name))
		}
	}
	for _, condition := range conjuncts(level.GetWhereClause()) {
		if concernsOnly(condition, aliasOf(table), fields, level) {
			filters = append(filters, condition)
		}
	}
	scan := newSelect(values, from)
	if len(filters) > 0 {
		scan.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, filters, 0)
	}
	return c.asInput(scan, func(*pg.SelectStmt, []Field) (*step, error) { return nil, c.refusal })
}

// usedNames returns the names in a query, or says that it may use every column of a table.
func usedNames(query *pg.SelectStmt, alias string, fields []Field) (used map[string]bool, all bool) {
	used = map[string]bool{}
	walk(query, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.String:
			used[node.GetSval()] = true
		case *pg.ColumnRef:
			qualifier, name := lastTwo(node.GetFields())
			isCall := qualifier == alias && !hasField(fields, name) // t.f means f(t), and t.* is no field either
			all = all || name == alias || name == "" && qualifier == "" || isCall
		case *pg.JoinExpr:
			all = all || node.GetIsNatural() || node.GetAlias() != nil
		}
		return true
	})
	return used, all
}

func hasField(fields []Field, name string) bool {
	return slices.ContainsFunc(fields, func(f Field) bool { return f.Name == name })
}

func conjuncts(condition *pg.Node) (all []*pg.Node) {
	if condition == nil {
		return nil
	}
	if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{condition}
	}
	for _, arg := range condition.GetBoolExpr().GetArgs() {
		all = append(all, conjuncts(arg)...)
	}
	return all
}

// concernsOnly reports whether a condition depends on nothing but one table's row.
// A bare name may be that of a column that a join merged.
func concernsOnly(condition *pg.Node, alias string, fields []Field, level *pg.SelectStmt) bool {
	merges := slices.ContainsFunc(find[*pg.JoinExpr](level), func(j *pg.JoinExpr) bool { return j.GetIsNatural() || len(j.GetUsingClause()) > 0 })
	foreign := func(ref *pg.ColumnRef) bool {
		qualifier, name := lastTwo(ref.GetFields())
		return qualifier != alias && (qualifier != "" || merges) || !hasField(fields, name)
	}
	return !has[*pg.FuncCall](condition) && !has[*pg.SubLink](condition) && !slices.ContainsFunc(find[*pg.ColumnRef](condition), foreign)
}
