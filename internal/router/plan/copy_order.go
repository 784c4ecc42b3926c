package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
)

// Copies store their rows in different orders. A subquery that can tell would give each shard
// another value, where PostgreSQL computes one for the whole statement.

// orderlessAggregates give one result for any order of their rows.
var orderlessAggregates = setOf(`avg bit_and bit_or bit_xor bool_and bool_or count every max min sum`)

// noteArrayQuery comes before an expression's children are walked.
func (a *analysis) noteArrayQuery(expression proto.Message) {
	switch node := expression.(type) {
	case *pg.SubLink:
		if node.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
			a.arrayQueries = append(a.arrayQueries, node.GetSubselect().GetSelectStmt())
		}
	case *pg.JsonArrayQueryConstructor:
		a.arrayQueries = append(a.arrayQueries, node.GetQuery().GetSelectStmt())
	}
}

// noteOrderOfCopies follows a query that uses no sharded table.
func (a *analysis) noteOrderOfCopies(n *namespace, stmt *pg.SelectStmt) {
	if a.copyScans == 0 || a.perShard || !a.showsOrder(n, stmt) { // zoneproof.shards() asks for each one's own value
		return
	}
	// PostgreSQL too runs it anew for each row that it depends on.
	correlated := a.holds(stmt.GetWhereClause(), func(node proto.Message) bool {
		ref, ok := node.(*pg.ColumnRef)
		if !ok {
			return false
		}
		_, owner := a.resolve(n, ref)
		return owner != nil && slices.ContainsFunc(owner.tables, func(t table) bool { return t.sharded })
	})
	a.oneShard = a.oneShard || !correlated && a.holds(stmt, func(node proto.Message) bool {
		_, isTable := node.(*pg.RangeVar)
		return isTable
	})
}

func (a *analysis) showsOrder(n *namespace, stmt *pg.SelectStmt) bool {
	if !keepsKeysApart(stmt) || len(n.windows) > 0 || a.spend(len(a.arrayQueries)) && slices.Contains(a.arrayQueries, stmt) {
		return true
	}
	return n.aggregates && a.holds(stmt, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.JsonAggConstructor:
			return true
		case *pg.FuncCall:
			name := nameOf(node.GetFuncname())
			return aggregateFunctions[name.builtin()] && !orderlessAggregates[name.builtin()] ||
				slices.ContainsFunc(a.names.candidates(name), func(f *catalog.Function) bool { return f.Aggregate })
		}
		return false
	})
}

// holds reports whether a tree has a node that passes a test.
func (a *analysis) holds(node proto.Message, test func(proto.Message) bool) bool {
	found := a.spend(1) && test(node)
	eachChild(node, func(child proto.Message) { found = found || a.holds(child, test) })
	return found
}
