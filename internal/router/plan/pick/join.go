package pick

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/ast"
)

// join makes a claim of a change, whose search does all the reading. That finds the very rows to change, and the
// values that they get from other rows, under one snapshot. It returns nil if the last step would have to read more.
func (b *picker) join(node *pg.Node, params int) *Claim {
	c := b.cloneChange(node)
	stmt, tables := ast.Unwrap(c.stmt).(ast.ChangeStmt), c.tables()
	row := rowOf(stmt.GetRelation())
	readsMore := func(tree *pg.Node) bool { return b.readsMore(tree, stmt.GetRelation(), len(tables) > 1) }
	writes := func(m proto.Message) bool {
		cte, ok := m.(*pg.CommonTableExpr)
		return ok && cte.GetCtequery().GetSelectStmt() == nil
	}
	if ast.Holds(node, writes) || c.test != nil && c.tested != row {
		return nil
	}
	var found, returned []*pg.ResTarget
	for _, item := range stmt.GetReturningList() {
		if !readsMore(item) {
			continue
		}
		if !isJoinedColumn(item.GetResTarget().GetVal()) || row == `"old"` {
			return nil
		}
		returned = append(returned, item.GetResTarget())
	}
	for _, item := range c.stmt.GetUpdateStmt().GetTargetList() {
		switch set := item.GetResTarget(); {
		case !readsMore(item):
		case set.GetVal().GetMultiAssignRef() != nil || len(set.GetIndirection()) > 0:
			return nil
		default:
			found = append(found, set)
		}
	}
	if c.picked != nil {
		c.picked.LockingClause = nil
	}
	if c.test != nil {
		c.testVersions()
	}
	lock, find := b.lockOf(node), b.fragment("SELECT")
	lock.FromClause, find.FromClause = tables[:1], tables
	find.WithClause, find.WhereClause = stmt.GetWithClause(), stmt.GetWhereClause()
	claim := b.locksOf(stmt.GetRelation(), lock, params)
	if claim == nil {
		return nil
	}
	named := claim.last.GetSelectStmt().GetWhereClause()
	if update := c.stmt.GetUpdateStmt(); update != nil {
		update.WithClause, update.FromClause, update.WhereClause = nil, nil, named
	} else {
		remove := c.stmt.GetDeleteStmt()
		remove.WithClause, remove.UsingClause, remove.WhereClause = nil, nil, named
	}
	claim.last, claim.found, claim.returned = c.stmt, slices.Concat(found, returned), len(returned)
	claim.searchBy(find)
	return claim
}

// isJoinedColumn is given an output that reads more than the row at hand. Any other form might also read that row as it is changed.
func isJoinedColumn(output *pg.Node) bool {
	fields := output.GetColumnRef().GetFields()
	name := ast.NameOf(fields)
	return len(fields) == 2 && name.Name != "" && name.Schema != "old" && name.Schema != "new"
}

// readsMore reports whether an expression of a change may use more than the row at hand.
func (b *picker) readsMore(tree *pg.Node, target *pg.RangeVar, joins bool) bool {
	table := b.relation(target)
	return ast.Holds(tree, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.SubLink:
			return true
		case *pg.ColumnRef:
			fields := m.GetFields()
			first := fields[0].GetString_().GetSval()
			own := len(fields) == 1 && slices.Contains(table.Columns, first) || len(fields) == 2 && pgsql.Identifier(first) == rowOf(target)
			return joins && !own
		}
		return false
	})
}

// testVersions turns a test of ctid into one that means the same on every shard, and that an index can serve.
func (c *Change) testVersions() {
	b, from := c.picker, c.picked.GetFromClause()[0].GetRangeVar()
	test := b.fragment("SELECT WHERE (%s, %s) IN (SELECT %s, %s AS zoneproof_version)",
		b.keyOf(ast.Unwrap(c.stmt).(ast.ChangeStmt).GetRelation()), versionOf(c.tested), b.keyOf(from), versionOf(rowOf(from))).GetWhereClause()
	if b.err == nil {
		picked := test.GetSubLink().GetSubselect()
		c.picked.TargetList = picked.GetSelectStmt().GetTargetList()
		hideFromSort(c.picked, c.picked.GetTargetList()[1:])
		picked.Node, c.test.Node = &pg.Node_SelectStmt{SelectStmt: c.picked}, test.GetNode()
	}
}
