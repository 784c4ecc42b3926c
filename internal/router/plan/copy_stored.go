package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
	"zoneproof/internal/terse"
)

// PostgreSQL computes an uncorrelated subquery once, so a write stores one value of it. Where no ORDER BY can make the copies agree
// on that, as in a view or under DISTINCT, the write must keep to one shard. Equal values give the same outcome in a comparison.

var comparisons = terse.SetOf(`= <> < <= > >=`)

// storedValues finds such subqueries.
type storedValues struct {
	// inTest is set within an expression of which only the outcome shows.
	inTest bool
	// doubtful says that another may differ between copies, and stores that the statement gives a table new values.
	doubtful, stores bool
}

func isTest(expression proto.Message) bool {
	switch node := expression.(type) {
	case *pg.SubLink:
		return node.GetTestexpr() != nil || node.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK
	case *pg.A_Expr:
		operator := ast.NameOf(node.GetName()).Builtin()
		return comparisons[operator] && node.GetKind() != pg.A_Expr_Kind_AEXPR_NULLIF || strings.Contains(operator, "BETWEEN")
	}
	return false
}

// noteStoredValue follows orderCalls. PostgreSQL too runs code anew for each row.
func (q *copyQuery) noteStoredValue() {
	a, s := q.a, &q.a.stored
	if !q.onlyCopies || a.subqueries == 0 || a.InCode || a.frame != nil || s.inTest || s.doubtful {
		return
	}
	s.doubtful = q.choosesBy(func(call *pg.FuncCall) bool {
		return call.GetAggOrder() == nil && !slices.Contains(q.sortable, call) && q.callChooses(call)
	}) && !q.correlated() && q.namesTable()
}
