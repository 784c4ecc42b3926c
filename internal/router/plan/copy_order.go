package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// Copies store their rows in different orders. A subquery that can tell would give each shard
// another value, where PostgreSQL computes one for the whole statement.

var (
	// orderlessAggregates give one result for any order of their rows, and so do totals of anything but floats.
	orderlessAggregates = terse.SetOf(`bit_and bit_or bit_xor bool_and bool_or count every max min range_agg range_intersect_agg`)
	totals              = terse.SetOf(`avg stddev stddev_pop stddev_samp sum var_pop var_samp variance`)
	// ranks are the same for rows that tie, and positions are not.
	ranks     = terse.SetOf(`cume_dist dense_rank percent_rank rank`)
	positions = terse.SetOf(`lag lead ntile row_number`)
)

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

// noteOrderOfCopies follows a query that names no sharded table. OnlyCopies says that it reads none through a WITH query either.
func (a *analysis) noteOrderOfCopies(n *confine.Namespace, stmt *pg.SelectStmt, onlyCopies bool) {
	if a.CopyScans == 0 || a.PerShard { // zoneproof.shards() asks for each one's own value
		return
	}
	q := &copyQuery{a: a, n: n, stmt: stmt, onlyCopies: onlyCopies}
	q.readFrom()
	q.orderCalls(stmt, false)
	q.orderRows()
	q.noteStoredValue()
	q.unordered = q.unordered || onlyCopies && a.subqueries == 0 && a.frame == nil && q.choosesByOrder()
	if !q.unordered && q.ties == nil || q.correlated() || !q.namesTable() {
		return
	}
	a.Add(effect.OneShard)
	if q.unordered || !a.InStatement() {
		return
	}
	if a.Add(effect.LeavesTies); a.statement.breaksTies {
		for _, t := range q.ties {
			t.sort()
		}
	}
}

// copyQuery finds what in one SELECT can show the order of its rows.
type copyQuery struct {
	a    *analysis
	n    *confine.Namespace
	stmt *pg.SelectStmt
	// tables are those of its FROM. It is nil unless that has nothing but reference tables.
	tables []copyScan
	// onlyCopies says that it reads no sharded rows, even through a WITH query.
	onlyCopies bool
	// aggregated is set if it surely has an aggregate of its own.
	aggregated bool

	// sortable are the calls whose inputs SortInputs gives an order.
	sortable []*pg.FuncCall
	ties     []tie
	// unordered is set if breaking those would not be enough.
	unordered bool
}

func (q *copyQuery) namesTable() bool {
	return q.a.Holds(q.stmt, func(node proto.Message) bool {
		_, isTable := node.(*pg.RangeVar)
		return isTable
	})
}

// correlated is true of a query that PostgreSQL too runs anew for each sharded row.
func (q *copyQuery) correlated() bool {
	return q.names(q.stmt.GetWhereClause(), func(owner *confine.Namespace) bool {
		return slices.ContainsFunc(owner.Tables, func(t confine.Table) bool { return t.Sharded })
	})
}

// names reports whether an expression has a column of a query that passes a test.
func (q *copyQuery) names(expression proto.Message, test func(owner *confine.Namespace) bool) bool {
	return q.a.Holds(expression, func(node proto.Message) bool {
		ref, ok := node.(*pg.ColumnRef)
		if !ok {
			return false
		}
		_, owner := q.a.Resolve(q.n, ref)
		return owner != nil && test(owner)
	})
}

// orderCalls looks at aggregates and window functions. An aggregate in a subquery may belong to this query.
func (q *copyQuery) orderCalls(node proto.Message, nested bool) {
	if !q.n.Aggregates && len(q.n.Windows) == 0 || !q.a.Spend(1) {
		return
	}
	switch node := node.(type) {
	case *pg.SelectStmt:
		nested = node != q.stmt
	case *pg.JsonAggConstructor:
		q.aggregated = q.aggregated || !nested && node.GetOver() == nil
		q.orderInputs(&node.AggOrder, nested || node.GetOver() != nil)
	case *pg.FuncCall:
		q.orderCall(node, nested)
	}
	ast.EachChild(node, func(child proto.Message) { q.orderCalls(child, nested) })
}

func (q *copyQuery) orderCall(call *pg.FuncCall, nested bool) {
	name := ast.NameOf(call.GetFuncname())
	users := slices.ContainsFunc(q.a.Names.Candidates(name), func(f *catalog.Function) bool { return f.Aggregate })
	if !users && !naming.AggregateFunctions[name.Builtin()] {
		return
	}
	orderless := !users && (orderlessAggregates[name.Builtin()] || totals[name.Builtin()] && !q.hasFloats(call))
	if call.GetOver() != nil {
		if !nested {
			q.orderWindow(call.GetOver(), terse.Choose(users, "", name.Builtin()), orderless)
		}
		return
	}
	own := !nested && (q.a.UsesOwnColumn(q.n, call) || !q.names(call, func(owner *confine.Namespace) bool { return owner != q.n }))
	q.aggregated = q.aggregated || own
	if !orderless && !call.GetAggDistinct() && !call.GetAggWithinGroup() { // those sort their inputs
		q.orderInputs(&call.AggOrder, !own)
	} else if orderless && own {
		q.noteRounding(call)
	}
}

// hasFloats knows the columns of the query's own tables, and casts.
func (q *copyQuery) hasFloats(call *pg.FuncCall) bool {
	return q.a.Holds(call, func(node proto.Message) bool {
		switch node := node.(type) {
		case *pg.TypeName:
			return strings.HasPrefix(ast.NameOf(node.GetNames()).Builtin(), "float")
		case *pg.ColumnRef:
			return slices.ContainsFunc(q.tables, func(t copyScan) bool { return slices.Contains(t.Floats, ast.NameOf(node.GetFields()).Name) })
		}
		return false
	})
}

// orderInputs takes an aggregate's ORDER BY. If that is another query's or a window's, it can't be made longer here.
func (q *copyQuery) orderInputs(order *[]*pg.Node, fixed bool) {
	if fixed {
		q.unordered = q.unordered || len(*order) == 0
	} else {
		q.orderByKeys(order, nil)
	}
}

// These are bits of a window's frame options.
const (
	frameIsGiven    = 1
	frameCountsRows = 4
)

func (q *copyQuery) orderWindow(over *pg.WindowDef, function string, orderless bool) {
	countsRows := slices.ContainsFunc(q.n.Windows, func(w *pg.WindowDef) bool { return w.GetFrameOptions()&frameCountsRows != 0 })
	switch {
	case ranks[function], orderless && !countsRows:
	case positions[function] && over.GetName()+over.GetRefname() == "" && over.GetFrameOptions()&frameIsGiven == 0 &&
		!q.n.Aggregates && len(q.stmt.GetGroupClause()) == 0:
		q.orderByKeys(&over.OrderClause, nil)
	default:
		q.unordered = true
	}
}

// orderRows looks at the clauses that keep some rows, or their order.
func (q *copyQuery) orderRows() {
	stmt := q.stmt
	distinctOn := slices.DeleteFunc(slices.Clone(stmt.GetDistinctClause()), func(n *pg.Node) bool { return n.GetNode() == nil })
	withTies := stmt.GetLimitOption() == pg.LimitOption_LIMIT_OPTION_WITH_TIES
	isArray := q.a.Spend(len(q.a.arrayQueries)) && slices.Contains(q.a.arrayQueries, stmt)
	switch {
	case !isArray && len(distinctOn) == 0 && stmt.GetLimitOffset() == nil && (stmt.GetLimitCount() == nil || withTies):
	case q.givesConstants(), q.aggregated && len(stmt.GetGroupClause()) == 0:
	case withTies || q.tables == nil:
		q.unordered = true
	case len(stmt.GetDistinctClause()) > len(distinctOn):
		q.orderByOutputs()
	case len(stmt.GetGroupClause()) > 0:
		q.orderByGroups(distinctOn)
	case q.n.Aggregates || stmt.GetHavingClause() != nil:
		q.unordered = true
	default:
		q.orderByKeys(&stmt.SortClause, distinctOn)
	}
}

// givesConstants is true of the SELECT 1 in an EXISTS.
func (q *copyQuery) givesConstants() bool {
	outputs := q.stmt.GetTargetList()
	return len(outputs) > 0 && !slices.ContainsFunc(outputs, func(output *pg.Node) bool { return output.GetResTarget().GetVal().GetAConst() == nil })
}
