package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
)

// grain says how values from a reference table can show the order of its rows. Each is safer than the one before.
type grain uint8

const (
	// rounded values may be floats, whose sum depends on that order. It also stands for what is not known.
	rounded grain = iota
	// spelled values may differ though they are equal, as 1.0 and 1.00 do.
	spelled
	// scaled values are those of a numeric(p, s). What is computed from them is spelled.
	scaled
	plain
)

var (
	plainTypes = setOf(`bool bytea date int2 int4 int8 time timestamp timestamptz uuid`)
	exactTypes = setOf(`interval jsonb money numeric`)
	// plainFunctions give integers or booleans.
	plainFunctions = setOf(`array_length array_position bool_and bool_or cardinality char_length count dense_rank every
		jsonb_array_length length ntile octet_length position rank row_number strpos width_bucket`)
	// These give a float only if they are given one. So do roundingFunctions, but for a lone integer.
	closedFunctions   = setOf(`abs bit_and bit_or date_bin date_trunc gcd lcm mod sum timezone`)
	decimalFunctions  = setOf(`age avg div extract stddev stddev_pop stddev_samp var_pop var_samp variance`)
	roundingFunctions = setOf(`ceil ceiling floor round sign trunc`)
	closedOperators   = setOf(`+ - * / % & | << >> || -> ->> #> #>>`)
	comparisons       = setOf(`= <> < <= > >= ~ ~* ~~ ~~* !~ !~* !~~ !~~*`)
)

func storedGrain(r *catalog.Relation, column string) grain {
	switch {
	case slices.Contains(r.Floats, column):
		return rounded
	case slices.Contains(r.Spelled, column):
		return spelled
	case slices.Contains(r.Scaled, column):
		return scaled
	}
	return plain
}

// mixed is the grain of a value that is computed from others, or that may be any of them.
func mixed(parts ...grain) grain {
	least := slices.Min(append(parts, plain))
	return choose(least == scaled, spelled, least)
}

// grainOf takes an expression that has been walked.
func (a *analysis) grainOf(n *namespace, node *pg.Node) grain {
	if a.copyScans == 0 || !a.spend(1) {
		return rounded
	}
	switch e := unwrap(node).(type) {
	case nil, *pg.BoolExpr, *pg.NullTest, *pg.BooleanTest, *pg.SQLValueFunction:
		return plain
	case *pg.A_Const:
		return choose(e.GetFval() != nil, scaled, plain)
	case *pg.ColumnRef:
		if _, owner := a.resolve(n, e); owner != nil {
			return a.namedColumn(a.columnsSeenBy(owner, e), nameOf(e.GetFields()).name).grain
		}
	case *pg.TypeCast:
		return a.grainOfCast(n, e)
	case *pg.FuncCall:
		return a.grainOfCall(n, e)
	case *pg.CollateClause:
		return min(a.grainOf(n, e.GetArg()), spelled)
	case *pg.A_Expr:
		switch name := nameOf(e.GetName()); {
		case e.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF, closedOperators[name.builtin()] && a.names.candidates(name) == nil:
			return a.grainOfAll(n, e.GetLexpr(), e.GetRexpr())
		case e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || comparisons[name.builtin()]:
			return plain
		}
	case *pg.SubLink:
		if columns := a.sublinks[e.GetSubselect().GetSelectStmt()]; !givesColumns(e) {
			return plain
		} else if len(columns) == 1 {
			return columns[0].grain
		}
	default:
		if choices := choicesOf(e); choices != nil {
			return a.grainOfAll(n, choices...)
		}
	}
	return rounded
}

// columnsSeenBy returns those among which a reference has been resolved.
func (a *analysis) columnsSeenBy(owner *namespace, ref *pg.ColumnRef) []column {
	if len(ref.GetFields()) == 1 {
		return owner.columns
	}
	columns, _ := a.qualifier(owner, ref)
	return columns
}

func (a *analysis) grainOfAll(n *namespace, nodes ...*pg.Node) grain {
	all := plain
	for _, node := range nodes {
		all = mixed(all, a.grainOf(n, node))
	}
	return all
}

func (a *analysis) grainOfCast(n *namespace, cast *pg.TypeCast) grain {
	switch name := nameOf(cast.GetTypeName().GetNames()).builtin(); {
	case plainTypes[name]:
		return plain
	case name == "numeric" && len(cast.GetTypeName().GetTypmods()) > 0:
		return scaled
	case exactTypes[name], name == "bpchar":
		return spelled
	case nameTypes[name]: // it keeps its collation
		return max(a.grainOf(n, cast.GetArg()), spelled)
	}
	return rounded
}

func (a *analysis) grainOfCall(n *namespace, call *pg.FuncCall) grain {
	name := nameOf(call.GetFuncname())
	switch builtin, args := name.builtin(), a.grainOfAll(n, call.GetArgs()...); {
	case a.names.candidates(name) != nil, roundingFunctions[builtin] && len(call.GetArgs()) == 1 && args == plain:
	case plainFunctions[builtin]:
		return plain
	case textFunctions[builtin]:
		return max(args, spelled)
	case closedFunctions[builtin], passingFunctions[builtin]:
		return args
	case decimalFunctions[builtin], roundingFunctions[builtin]:
		return min(args, spelled)
	}
	return rounded
}

// textInC gives an expression's text, in an order that tells any two apart.
func textInC(value *pg.Node) *pg.Node {
	builtin := func(name string) []*pg.Node { return []*pg.Node{pg.MakeStrNode(systemSchema), pg.MakeStrNode(name)} }
	text := &pg.TypeCast{Arg: value, TypeName: &pg.TypeName{Names: builtin("text"), Typemod: -1}}
	collated := &pg.CollateClause{Arg: &pg.Node{Node: &pg.Node_TypeCast{TypeCast: text}}, Collname: builtin("C")}
	return &pg.Node{Node: &pg.Node_CollateClause{CollateClause: collated}}
}

// orderSpellings takes a max or a min, which gives the first or the last of the values that are equal.
func (q *copyQuery) orderSpellings(call *pg.FuncCall, own bool) {
	if own && q.a.inStatement() && !call.GetAggDistinct() && !hasSubquery(call) {
		q.orderByValue(call, textInC(call.GetArgs()[0]))
	} else {
		q.picksSpelling = true
	}
}

// orderByValue makes an aggregate's ORDER BY longer by a form of its argument.
func (q *copyQuery) orderByValue(call *pg.FuncCall, value *pg.Node) {
	q.a.exact = q.a.exact || len(call.GetAggOrder()) > 0 // their literals are compared
	q.orderBy(&call.AggOrder, nil, []*pg.Node{value})
}

// sortsSpellings takes an aggregate with DISTINCT or WITHIN GROUP.
func (q *copyQuery) sortsSpellings(scope *namespace, call *pg.FuncCall) bool {
	inputs := call.GetArgs()
	if call.GetAggWithinGroup() {
		inputs = []*pg.Node{call.GetAggOrder()[0].GetSortBy().GetNode()}
	}
	return !q.n.varies && slices.ContainsFunc(inputs, func(input *pg.Node) bool { return q.a.grainOf(scope, input) <= spelled })
}

// foldsSpellings reports whether a query gives one row for several whose outputs may be spelled differently.
func (q *copyQuery) foldsSpellings(outputs []column) bool {
	if q.n.varies || !slices.ContainsFunc(outputs, func(c column) bool { return c.grain <= spelled }) {
		return false
	}
	stmt := q.stmt
	return stmt.GetLarg() != nil && (!stmt.GetAll() || stmt.GetOp() != pg.SetOperation_SETOP_UNION) ||
		slices.ContainsFunc(stmt.GetDistinctClause(), func(item *pg.Node) bool { return item.GetNode() == nil }) ||
		slices.ContainsFunc(stmt.GetGroupClause(), func(item *pg.Node) bool {
			return item.GetAConst() != nil || q.a.grainOf(q.n, item) <= spelled
		})
}

// noteCorrelation follows a name that a query has found among the columns of owner.
func noteCorrelation(n, owner *namespace) {
	if n == owner || owner == nil || !slices.ContainsFunc(owner.tables, func(t table) bool { return t.sharded || t.ofSharded }) {
		return
	}
	for ; n != owner; n = n.outer {
		n.varies = true
	}
}
