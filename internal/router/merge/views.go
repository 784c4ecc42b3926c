package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
)

// expandedView is a view that has become a subquery in the FROM of level.
type expandedView struct {
	*member
	level *pg.SelectStmt
}

// expandViews puts its query in the place of each view whose shards' rows don't add up to its own.
// A view reads its tables with its owner's privileges and policies, so this is only for the owner.
// Depth is that of the query in the whole statement.
func (c *compiler) expandViews(query *pg.Node, depth int) (views []expandedView, err error) {
	ctes := allWithNames(query)
	var visit func(m proto.Message, level *pg.SelectStmt, depth int)
	visit = func(m proto.Message, level *pg.SelectStmt, depth int) {
		if stmt, ok := m.(*pg.SelectStmt); ok {
			level = stmt
		}
		switch item, _ := m.(*pg.Node); {
		case err != nil:
		case depth > deparser.MaxTreeDepth:
			err = errTooComplex
		case item.GetRangeVar() == nil:
			ast.EachChild(m, func(child proto.Message) { visit(child, level, depth+1) })
		case !mentions(item, ctes):
			var more []expandedView
			more, err = c.expandView(item, level, depth)
			views = append(views, more...)
		}
	}
	visit(query, nil, depth)
	return views, err
}

// typeViews gives their types back to the whole rows of views, as to those of gathered tables.
func (c *compiler) typeViews(query *pg.SelectStmt, views []expandedView) error {
	if len(views) == 0 {
		return nil
	}
	g := gatherer{compiler: c, whole: query, names: countNames(query)}
	for _, view := range views {
		if err := g.typeRows(view.member, view.level); err != nil {
			return err
		}
	}
	return nil
}

// allWithNames lists the WITH queries at every level of a tree.
func allWithNames(tree proto.Message) (names []string) {
	for _, stmt := range find[*pg.SelectStmt](tree) {
		names = append(names, withNames(stmt)...)
	}
	return names
}

// A definition names each relation with its schema, so no WITH query around it can take one's place.
func (c *compiler) expandView(item *pg.Node, level *pg.SelectStmt, depth int) ([]expandedView, error) {
	name := item.GetRangeVar()
	view := c.Planner.Table(c.Scope, name)
	if view == nil || view.Definition == "" || view.Owner != c.Scope.Role {
		return nil, nil
	}
	if plain, err := c.routeOf(newSelect(nil, item)); plain != nil || err != nil {
		return nil, err
	}
	c.expanded += len(view.Definition)
	if err := c.spend(len(view.Definition)); err != nil {
		return nil, err
	}
	definition, err := c.Planner.Parse(view.Definition)
	if err != nil {
		return nil, errSyntax
	}
	if err := checkMergeable(definition); err != nil {
		return nil, err
	}
	forgetLocations(definition)
	c.keepBuiltins(definition)
	renamed := name.GetAlias().GetColnames()
	columns := slices.Concat(renamed, dotted(view.Columns[min(len(renamed), len(view.Columns)):]...))
	item.Node = subquery(definition.GetSelectStmt(), aliasOf(name), columns...).GetNode()
	m := &member{alias: aliasOf(name), table: name}
	for _, column := range columns {
		m.fields = append(m.fields, Field{Name: column.GetString_().GetSval()})
	}
	inner, err := c.expandViews(definition, depth+2)
	return append(inner, expandedView{m, level}), err
}

// overloaded are the operators that an extension, intarray, defines for operands which PostgreSQL's own take too. No catalog lists them.
var overloaded = []string{"@>", "<@", "&&"}

// keepBuiltins keeps the session's search_path from giving another meaning to a definition's
// functions and operators. Those that it names with no schema are PostgreSQL's.
func (c *compiler) keepBuiltins(definition *pg.Node) {
	qualified := func(name []*pg.Node) []*pg.Node {
		if len(name) != 1 || c.Planner.Functions(c.Scope, &pg.FuncCall{Funcname: name}) == nil && !slices.Contains(overloaded, name[0].GetString_().GetSval()) {
			return name
		}
		return append(dotted(systemSchema), name...)
	}
	for _, call := range find[*pg.FuncCall](definition) {
		call.Funcname = qualified(call.GetFuncname())
	}
	for _, link := range find[*pg.SubLink](definition) {
		link.OperName = qualified(link.GetOperName())
	}
	for _, e := range find[*pg.A_Expr](definition) {
		if kind := e.GetKind(); kind == pg.A_Expr_Kind_AEXPR_OP || kind == pg.A_Expr_Kind_AEXPR_OP_ANY || kind == pg.A_Expr_Kind_AEXPR_OP_ALL {
			e.Name = qualified(e.GetName())
		}
	}
}
