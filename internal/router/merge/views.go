package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
)

// expandViews puts its query in the place of each view whose shards' rows don't add up to its own.
// A view reads its tables with its owner's privileges and policies, so this is only for the owner.
// Depth is that of the query in the whole statement.
func (c *compiler) expandViews(query *pg.Node, depth int) (err error) {
	ctes := allWithNames(query)
	var visit func(m proto.Message, depth int)
	visit = func(m proto.Message, depth int) {
		switch item, _ := m.(*pg.Node); {
		case err != nil:
		case depth > deparser.MaxTreeDepth:
			err = errTooComplex
		case item.GetRangeVar() == nil:
			ast.EachChild(m, func(child proto.Message) { visit(child, depth+1) })
		case !mentions(item, ctes):
			err = c.expandView(item, depth)
		}
	}
	visit(query, depth)
	return err
}

// allWithNames lists the WITH queries at every level of a tree.
func allWithNames(tree proto.Message) (names []string) {
	for _, stmt := range find[*pg.SelectStmt](tree) {
		names = append(names, withNames(stmt)...)
	}
	return names
}

// A definition names each relation with its schema, so no WITH query around it can take one's place.
func (c *compiler) expandView(item *pg.Node, depth int) error {
	name := item.GetRangeVar()
	view := c.Planner.Table(c.Scope, name)
	if view == nil || view.Definition == "" || view.Owner != c.Scope.Role {
		return nil
	}
	if plain, err := c.routeOf(newSelect(nil, item)); plain != nil || err != nil {
		return err
	}
	c.expanded += len(view.Definition)
	if err := c.spend(len(view.Definition)); err != nil {
		return err
	}
	definition, err := c.Planner.Parse(view.Definition)
	if err != nil {
		return errSyntax
	}
	if err := checkMergeable(definition); err != nil {
		return err
	}
	forgetLocations(definition)
	c.keepBuiltins(definition)
	renamed := name.GetAlias().GetColnames()
	columns := slices.Concat(renamed, dotted(view.Columns[min(len(renamed), len(view.Columns)):]...))
	item.Node = subquery(definition.GetSelectStmt(), aliasOf(name), columns...).GetNode()
	return c.expandViews(definition, depth+2)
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
