package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/pick"
)

// reach says what to read beforehand, as inputs. Each includes the subqueries.
type reach uint8

const (
	nothing reach = iota
	subqueries
	unshardedTables
	unanchoredTables // of the sharded ones
	shardedTables
)

// gather replaces what a query reads with inputs. Ctes are the WITH queries in
// sight. It reports whether it replaced anything of that kind.
func (c *compiler) gather(stmt *pg.SelectStmt, reach reach, ctes []string) (changed bool, err error) {
	if reach == nothing || reach == unanchoredTables && (takesVersions(stmt) || !hasCorrelated(stmt)) {
		return false, nil
	}
	g := gatherer{compiler: c, reach: reach, whole: proto.CloneOf(stmt), names: countNames(stmt), subqueries: map[*pg.SelectStmt]*input{}, exists: map[*pg.SelectStmt]bool{}}
	g.level(stmt, ctes, nil)
	return g.changed && (reach != unanchoredTables || g.looksUp), g.err
}

type gatherer struct {
	*compiler
	reach reach
	// whole is the query as it was.
	whole *pg.SelectStmt
	// names is its countNames, and subqueries has those that have become inputs.
	names      map[string]int
	subqueries map[*pg.SelectStmt]*input
	// exists has the subqueries of EXISTS.
	exists  map[*pg.SelectStmt]bool
	changed bool
	// looksUp says that a correlated subquery has an anchored table.
	looksUp bool
	err     error
}

// level gathers for one query. Outer are the members of those around it that it can name without doubt.
func (g *gatherer) level(stmt *pg.SelectStmt, ctes []string, outer []*member) {
	ctes = slices.Concat(ctes, withNames(stmt))
	var inner []*pg.SelectStmt
	walk(stmt, func(node proto.Message) bool {
		if link, ok := node.(*pg.SubLink); ok && link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
			g.exists[link.GetSubselect().GetSelectStmt()] = true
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
	var dependent []*pg.SelectStmt
	for _, sub := range inner {
		if standsAlone(sub, ctes) {
			g.subquery(sub, sub == stmt.GetLarg() || sub == stmt.GetRarg())
		} else {
			dependent = append(dependent, sub)
		}
	}
	if g.reach > subqueries {
		members := g.membersOf(stmt, ctes)
		g.tables(members, outer, stmt)
		outer = slices.Concat(outer, slices.DeleteFunc(members, func(m *member) bool { return g.names[m.alias] != 1 }))
	}
	for _, sub := range dependent {
		g.level(sub, ctes, outer)
	}
}

func standsAlone(sub *pg.SelectStmt, ctes []string) bool {
	return has[*pg.RangeVar](sub) && !isCorrelated(sub) && !mentions(sub, ctes)
}

// subquery makes an input of one, which may be a branch of a set operation.
func (g *gatherer) subquery(sub *pg.SelectStmt, branch bool) {
	c, query := g.compiler, proto.CloneOf(sub)
	g.subqueries[sub] = &input{early: true, compile: func() (*step, []column, error) { return c.asInput(query, c.query) }}
	rows := c.newInput(g.subqueries[sub])
	proto.Reset(sub)
	proto.Merge(sub, newSelect([]*pg.Node{star()}, rows))
	if g.changed = g.changed || g.reach == subqueries; branch && g.err == nil {
		g.err = c.keepUntyped(query, sub)
	}
	if branch && g.err == nil {
		g.err = c.keepBranchCollations(query, sub)
	}
}

func (c *compiler) columnsOf(query *pg.SelectStmt) ([]Field, []column, error) {
	text, err := c.render(query)
	if err != nil {
		return nil, nil, err
	}
	fields, err := c.Shards.Describe(text.sql)
	if err != nil {
		return nil, nil, err
	}
	columns, err := c.probe(text, len(fields))
	return fields, columns, err
}

// asInput compiles a query, if need be with divide, and finds its columns.
func (c *compiler) asInput(query *pg.SelectStmt, divide func(*pg.SelectStmt, []Field) (*step, error)) (*step, []column, error) {
	fields, columns, err := c.columnsOf(query)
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
	if st != nil {
		st.spellExactly(0, columns)
	}
	return st, columns, err
}

// tables replaces those of a query's members that are within reach, or are the source of a join.
func (g *gatherer) tables(members, outer []*member, level *pg.SelectStmt) {
	lookups := lookupsFor(members, outer, level, g.exists[level])
	if g.reach == unanchoredTables {
		anchor(members, outer, level)
	}
	if g.reach >= unanchoredTables {
		members = planJoins(members, slices.DeleteFunc(slices.Clone(outer), func(m *member) bool { return m.input == nil }), level)
	}
	c, whole, sources := g.compiler, g.whole, map[*member]bool{}
	for _, m := range slices.Backward(members) {
		if m.sharded != (g.reach >= unanchoredTables) && !sources[m] {
			continue
		}
		if m.join != nil {
			sources[m.join.source] = true
		}
		m.input = &input{early: true, compile: func() (*step, []column, error) { return c.table(m, whole) }}
		if m.rows = c.newInput(m.input); m.anchored {
			g.looksUp = g.looksUp || len(outer) > 0
			continue
		}
		if m.takeVersion(level); g.err == nil {
			g.err = g.typeRows(m, level)
		}
		rows, narrowed := m.rows, lookups[m]
		if narrowed != nil {
			rows = c.newInput(&input{lookup: narrowed})
		}
		m.item.Node = subquery(newSelect([]*pg.Node{star()}, rows), m.alias).GetNode()
		m.item.GetRangeSubselect().Lateral = narrowed != nil && narrowed.lateral
		g.changed = true
	}
}

var errWholeVersionedRow = unsupported("using whole rows of the table that is locked or changed is not supported in this join across shards",
	"Name its columns one by one.")

// takeVersion leaves it to a table's scan to compute the output that is its row's version. No gathered row has one.
func (m *member) takeVersion(level *pg.SelectStmt) {
	const name = "zoneproof_version"
	for _, output := range level.GetTargetList() {
		if target := output.GetResTarget(); m.version == nil && pick.VersionedRow(target.GetVal().GetFuncCall()) == m.alias {
			m.version, target.Val = pg.MakeResTargetNodeWithNameAndVal(name, target.GetVal(), 0), columnRef(m.alias, name)
		}
	}
}

// table compiles a scan of the rows and columns that a query can need of a table.
func (c *compiler) table(m *member, whole *pg.SelectStmt) (*step, []column, error) {
	used, all := usedNames(whole, m.alias, m.fields)
	outputs, err := c.outputsOf(m, func(name string) bool { return all || used[name] })
	if err != nil {
		return nil, nil, err
	}
	if m.version != nil {
		if outputs = append(outputs, m.version); all { // the row would have one more column
			return nil, nil, errWholeVersionedRow
		}
	}
	scan := func(filters []*pg.Node) *pg.SelectStmt {
		stmt := newSelect(nil, &pg.Node{Node: &pg.Node_RangeVar{RangeVar: m.table}})
		if stmt.TargetList = outputs; len(filters) > 0 {
			stmt.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, filters, 0)
		}
		return stmt
	}
	unjoined, columns, err := c.asInput(scan(m.filters), func(*pg.SelectStmt, []Field) (*step, error) { return nil, c.refusal })
	if m.join == nil || err != nil {
		return unjoined, columns, err
	}
	text, err := c.render(scan(append(slices.Clone(m.filters), m.join.filter())))
	if err != nil {
		return nil, nil, err
	}
	c.bytes += len(text.sql)
	joined := &step{text: text, route: unjoined.route, width: unjoined.width, keys: m.join.keys(m), unjoined: unjoined}
	joined.spellExactly(0, columns)
	return joined, columns, nil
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
			all = all || name == alias || isCall
			return qualifier == "" || qualifier == alias
		case *pg.FuncCall:
			return pick.VersionedRow(node) == ""
		case *pg.JoinExpr:
			all = all || node.GetIsNatural() || node.GetAlias() != nil
		case *pg.SelectStmt:
			all = all || starCovers(node, alias)
		}
		return true
	})
	return used, all
}

// starCovers reports whether a query has a bare star that may stand for the columns of a table.
func starCovers(query *pg.SelectStmt, alias string) (covers bool) {
	if !slices.ContainsFunc(query.GetTargetList(), func(target *pg.Node) bool {
		fields := target.GetResTarget().GetVal().GetColumnRef().GetFields()
		return len(fields) == 1 && fields[0].GetAStar() != nil
	}) {
		return false
	}
	for _, item := range query.GetFromClause() {
		walk(item, func(node proto.Message) bool {
			switch node := node.(type) {
			case *pg.RangeVar:
				covers = covers || node.GetRelname() == alias
			case *pg.Alias:
				covers = covers || node.GetAliasname() == alias
			}
			return true
		})
	}
	return covers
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
