package plan

import (
	"slices"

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
	// compared are those of which only the outcome of a test shows.
	compared []*pg.SelectStmt
	// inTest is set within one of them.
	inTest bool
	// doubtful says that another may differ between copies, and stores that the statement changes a table.
	doubtful, stores bool
}

// noteTests comes before an expression's children are walked.
func (s *storedValues) noteTests(expression proto.Message) {
	switch node := expression.(type) {
	case *pg.SubLink:
		if node.GetTestexpr() != nil || node.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK {
			s.compared = append(s.compared, node.GetSubselect().GetSelectStmt())
		}
	case *pg.A_Expr:
		if !comparisons[ast.NameOf(node.GetName()).Builtin()] {
			return
		}
		for _, operand := range []*pg.Node{node.GetLexpr(), node.GetRexpr()} {
			if link := operand.GetSubLink(); link != nil {
				s.compared = append(s.compared, link.GetSubselect().GetSelectStmt())
			}
		}
	}
}

// enter comes before a subquery in an expression is walked.
func (s *storedValues) enter(stmt *pg.SelectStmt) (leave func()) {
	was := s.inTest
	if i := slices.Index(s.compared, stmt); i >= 0 {
		s.inTest, s.compared = true, slices.Delete(s.compared, i, i+1)
	}
	return func() { s.inTest = was }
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
