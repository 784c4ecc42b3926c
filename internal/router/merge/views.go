package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// expandViews puts its query in the place of each view whose shards' rows don't add up to its own.
// A view reads its tables with its owner's privileges and policies, so this is only for the owner.
func (c *compiler) expandViews(query *pg.Node) (err error) {
	var ctes []string
	for _, stmt := range find[*pg.SelectStmt](query) {
		ctes = append(ctes, withNames(stmt)...)
	}
	walk(query, func(m proto.Message) bool {
		if item, ok := m.(*pg.Node); ok && err == nil && item.GetRangeVar() != nil && !mentions(item, ctes) {
			err = c.expandView(item)
		}
		return err == nil
	})
	return err
}

func (c *compiler) expandView(item *pg.Node) error {
	name := item.GetRangeVar()
	view := c.Planner.Table(c.Scope, name)
	if view == nil || view.Definition == "" || view.Owner != c.Scope.Role {
		return nil
	}
	if plain, err := c.routeOf(newSelect(nil, item)); plain != nil || err != nil {
		return err
	}
	definition, err := c.Planner.Parse(view.Definition)
	if err != nil {
		return errSyntax
	}
	forgetLocations(definition)
	renamed := name.GetAlias().GetColnames()
	columns := slices.Concat(renamed, dotted(view.Columns[min(len(renamed), len(view.Columns)):]...))
	item.Node = subquery(definition.GetSelectStmt(), aliasOf(name), columns...).GetNode()
	return nil
}
