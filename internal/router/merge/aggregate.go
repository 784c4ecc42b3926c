package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan"

	"zoneproof/internal/sql/ast"
)

const firstUserOID = 16384

// combiners are the aggregates that each shard can compute over its own rows,
// with the aggregate that then combines the results.
var combiners = map[string]string{
	"count": "sum", "sum": "sum", "avg": "sum", "min": "min", "max": "max", "any_value": "any_value",
	"bool_and": "bool_and", "every": "bool_and", "bool_or": "bool_or",
	"bit_and": "bit_and", "bit_or": "bit_or", "bit_xor": "bit_xor",
}

// usersOwn returns the users' functions that a call may mean.
func (s *splitter) usersOwn(call *pg.FuncCall) []*catalog.Function {
	return s.Planner.Functions(s.Scope, call)
}

// mayBeEither reports whether only the types of a call's arguments tell if it is of an aggregate.
func (s *splitter) mayBeEither(call *pg.FuncCall) bool {
	marked := call.GetAggStar() || call.GetAggDistinct() || len(call.GetAggOrder()) > 0 || call.GetAggFilter() != nil
	return !marked && s.isAggregate(call) && slices.ContainsFunc(s.usersOwn(call), func(f *catalog.Function) bool { return !f.Aggregate })
}

func (s *splitter) isAggregate(call *pg.FuncCall) bool {
	_, name := lastTwo(call.GetFuncname())
	return call != nil && call.GetOver() == nil &&
		(plan.IsBuiltinAggregate(name) || slices.ContainsFunc(s.usersOwn(call), func(f *catalog.Function) bool { return f.Aggregate }))
}

// combiner trusts an extension's compiled min or max, such as citext's, to be one.
func (s *splitter) combiner(call *pg.FuncCall) string {
	unknown := slices.ContainsFunc(s.usersOwn(call), func(f *catalog.Function) bool { return !f.Aggregate || f.Body != "" })
	if _, name := lastTwo(call.GetFuncname()); !call.GetAggDistinct() && len(call.GetAggOrder()) == 0 && !unknown {
		return combiners[name]
	}
	return ""
}

// groupsItsInputs reports whether it is enough for shards to give each of an aggregate's inputs once.
func groupsItsInputs(call *pg.FuncCall) bool {
	return call.GetAggDistinct() && slices.ContainsFunc(call.GetArgs(), func(arg *pg.Node) bool { return !isConstant(arg) })
}

// rewriteAggregate makes a call of an aggregate take the parts.
func (s *splitter) rewriteAggregate(node *pg.Node) {
	call := node.GetFuncCall()
	_, name := lastTwo(call.GetFuncname())
	lifts := s.raw || s.combiner(call) == ""
	// Both of these may evaluate an input twice, or take two that look alike for one.
	if (lifts || name == "avg") && s.Planner.Varies(s.Scope, call) {
		s.unfit = true
	}
	if lifts {
		s.liftInputs(call)
		return
	}
	for _, arg := range call.GetArgs() {
		s.operands = append(s.operands, single(arg))
	}
	if filter := call.GetAggFilter(); filter != nil {
		s.operands = append(s.operands, filter)
	}
	combine := func(name string) (*pg.Node, int) {
		partial := proto.CloneOf(call)
		qualifier := call.GetFuncname()[:len(call.GetFuncname())-1]
		partial.Funcname = slices.Concat(qualifier, dotted(name))
		s.parts = append(s.parts, &pg.Node{Node: &pg.Node_FuncCall{FuncCall: partial}})
		part := len(s.parts) - 1
		return pg.MakeFuncCallNode(slices.Concat(qualifier, dotted(combiners[name])), []*pg.Node{columnRef(columnName(part))}, 0), part
	}
	switch name {
	case "count", "sum":
		total, part := combine(name)
		s.sums[total] = part
		if node.Node = coalesce(total).GetNode(); name == "count" {
			node.Node = coalesce(total, integer(0)).GetNode()
		}
	case "avg": // PostgreSQL divides the same two numbers
		sum, part := combine("sum")
		count, _ := combine("count")
		s.means = append(s.means, part)
		node.Node = coalesce(pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, dotted(systemSchema, "/"), sum, count, 0)).GetNode()
	default:
		combined, _ := combine(name)
		node.Node = combined.GetNode()
	}
}

// liftInputs has the shards give an aggregate's inputs, for the rows that pass its FILTER.
func (s *splitter) liftInputs(call *pg.FuncCall) {
	var inputs []*pg.Node
	for _, arg := range call.GetArgs() {
		if call.GetAggWithinGroup() { // it is evaluated once for the group
			walk(arg, s.rewriteNode)
		} else {
			inputs = append(inputs, countedIn(call, arg)...)
		}
	}
	for _, by := range call.GetAggOrder() {
		inputs = append(inputs, by.GetSortBy().GetNode())
	}
	filter := proto.CloneOf(call.GetAggFilter())
	for _, input := range inputs {
		if isConstant(input) {
			continue
		}
		if filter != nil {
			input.Node = pg.MakeCaseExprNode(nil, []*pg.Node{pg.MakeCaseWhenNode(filter, proto.CloneOf(input), 0)}, 0).GetNode()
		}
		s.liftInput(input)
	}
	if filter != nil && !isConstant(filter) {
		s.liftInput(call.GetAggFilter())
	}
}

// countedIn returns the fields of a row that count(DISTINCT ...) takes, since no record can travel. Any other argument stays whole.
func countedIn(call *pg.FuncCall, arg *pg.Node) []*pg.Node {
	fields := arg.GetRowExpr().GetArgs()
	if _, name := lastTwo(call.GetFuncname()); name != "count" || len(call.GetAggOrder()) > 0 || len(fields) == 0 || slices.ContainsFunc(fields, ast.IsStar) {
		return []*pg.Node{arg}
	}
	return fields
}

func (s *splitter) liftInput(input *pg.Node) {
	column := s.lift(input)
	s.finer = append(s.finer, s.part(single(input)))
	input.Node = column.GetNode()
}
