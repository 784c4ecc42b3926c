package merge

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/sql/ast"
)

// A bare string or NULL among a query's outputs takes its type from the INSERT or set operation
// around it. In a subquery it would be text. So whoever makes a subquery of it repeats those outside.

// outputsOver returns an expression for each of a query's so many columns, which are named by columnName.
// It is nil if the query has no untyped output.
func outputsOver(query *pg.SelectStmt, width int) (values []*pg.Node, err error) {
	outputs := valuesOf(query.GetTargetList())
	for i, output := range outputs {
		at := i
		if slices.ContainsFunc(outputs[:i], ast.IsStar) {
			at = width - len(outputs) + i
		}
		if !ast.IsUntyped(output) || NamesOutput(query, at, query.GetTargetList()[i].GetResTarget().GetName()) { // which makes it text
			continue
		}
		if at != i && slices.ContainsFunc(outputs[i:], ast.IsStar) {
			return nil, cannotMerge("a literal of no type between two stars")
		}
		for column := len(values); column < width; column++ {
			values = append(values, columnRef(columnName(column)))
		}
		values[at] = output
	}
	return values, nil
}

// NamesOutput reports whether a query sorts, groups or compares the output that has some place and name.
func NamesOutput(query *pg.SelectStmt, place int, name string) bool {
	return slices.ContainsFunc(slices.Concat(query.GetDistinctClause(), query.GetSortClause(), query.GetGroupClause()), func(item *pg.Node) bool {
		item = cmp.Or(item.GetSortBy().GetNode(), item)
		return item.GetNode() == nil || position(item) == place || name != "" && bareName(item) == name
	})
}

// keepUntyped is given a branch of a set operation as it was, and as it now reads its rows from an input.
func (c *compiler) keepUntyped(was, branch *pg.SelectStmt) error {
	if !slices.ContainsFunc(valuesOf(was.GetTargetList()), ast.IsUntyped) {
		return nil
	}
	fields, err := c.describe(was)
	if err != nil {
		return err
	}
	values, err := outputsOver(was, len(fields))
	if values == nil {
		return err
	}
	selectFromInput(branch, fields, values)
	return nil
}

// selectFromInput replaces a branch's star with values, in terms of its columns' numbers.
func selectFromInput(branch *pg.SelectStmt, fields []Field, values []*pg.Node) {
	branch.FromClause = []*pg.Node{subquery(newSelect([]*pg.Node{star()}, branch.GetFromClause()...), "zoneproof_rows", dotted(columnNames(len(fields))...)...)}
	branch.TargetList = nil
	for i, field := range fields {
		branch.TargetList = append(branch.TargetList, pg.MakeResTargetNodeWithNameAndVal(field.Name, values[i], 0))
	}
}
