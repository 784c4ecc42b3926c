package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// walk finds the subqueries and calls in expressions.
func (a *analysis) walk(n *namespace, nodes ...*pg.Node) {
	for _, node := range nodes {
		a.visit(n, node)
	}
}

func (a *analysis) visit(n *namespace, message proto.Message) {
	switch node := message.(type) {
	case *pg.Node:
		if node == nil || node.GetAConst() != nil || node.GetParamRef() != nil {
			return
		}
	case *pg.SelectStmt:
		a.sublinks[node] = a.selectRows(node, n).columns
		return
	case *pg.ColumnRef:
		// t.f means f(t) if t has no such column.
		if name := nameOf(node.GetFields()); name.schema != "" {
			if _, owner := a.resolve(n, node); owner == nil {
				a.call(n, qualifiedName{name: name.name}, nil)
			}
		}
		return
	case *pg.A_Indirection:
		for _, field := range node.GetIndirection() {
			a.call(n, qualifiedName{name: field.GetString_().GetSval()}, nil)
		}
	case *pg.FuncCall:
		a.call(n, nameOf(node.GetFuncname()), node)
	case *pg.WindowDef:
		n.windows = true
	case *pg.JsonAggConstructor, *pg.GroupingFunc:
		a.aggregate(n, nil)
	case *pg.TypeName:
		if strings.HasPrefix(nameOf(node.GetNames()).builtin(), "reg") {
			a.plan.placement.prefersHome = true
		}
	case *pg.CurrentOfExpr:
		a.oneShard = true
	}
	eachChild(message, func(child proto.Message) { a.visit(n, child) })
}

// call notes what a function does. The node is nil for the notation x.f.
func (a *analysis) call(n *namespace, name qualifiedName, node *pg.FuncCall) {
	builtin := name.builtin()
	aggregate, opaque := a.names.function(name)
	a.plan.Opaque = a.plan.Opaque || opaque || queryFunctions[builtin]
	if aggregate || aggregateFunctions[builtin] || node.GetAggStar() || node.GetAggDistinct() {
		a.aggregate(n, node)
	}
	switch own, args := a.names.own(name), node.GetArgs(); {
	case node != nil && routerFunctions[own] != "":
		a.refuse(misusedRouterFunction(own))
	case builtin == "set_config" && len(args) == 3 && args[2].GetAConst().GetBoolval().GetBoolval():
		a.refuseIfSharded(errSetConfig) // the transaction's other shards would miss it
	case refusedFunction(builtin) != nil:
		a.refuse(refusedFunction(builtin))
	case homeWriters[builtin]:
		a.plan.placement.home, a.plan.Writes = true, true
	case homeReaders[builtin]:
		a.plan.placement.home = true
	case readsCatalog(builtin):
		a.plan.placement.prefersHome = true
	}
}

// aggregate marks the levels that an aggregate may belong to: that is the
// innermost whose columns it uses.
func (a *analysis) aggregate(n *namespace, call *pg.FuncCall) {
	n.aggregates = true
	if call.GetAggStar() && call.GetAggFilter() == nil {
		return
	}
	for _, arg := range call.GetArgs() {
		if _, owner := a.resolve(n, arg.GetColumnRef()); owner == n {
			return
		}
	}
	for ; n != nil && a.spend(1); n = n.outer {
		n.aggregates = true
	}
}
