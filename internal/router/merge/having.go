package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// filterEarly repeats in WHERE the conditions of HAVING that PostgreSQL would move there. They may guard an aggregate's input.
// Groups are the items of GROUP BY, in terms of the parts.
func (s *splitter) filterEarly(groups []*pg.Node) error {
	var common []*pg.Node // the keys of every grouping set
	for i, key := range s.parts {
		if indexOf(groups, columnRef(columnName(i))) >= 0 {
			common = append(common, key)
		}
	}
	movable := slices.DeleteFunc(conjuncts(s.body.GetHavingClause()), func(c *pg.Node) bool { return !s.concernsRows(c, common) })
	if slices.ContainsFunc(movable, func(c *pg.Node) bool { return !s.onlyCompares(c, nil) }) {
		plain, err := s.plainKeys(common)
		if err != nil {
			return err
		}
		movable = slices.DeleteFunc(movable, func(c *pg.Node) bool { return len(plain) < len(common) && !s.onlyCompares(c, plain) })
	}
	if len(movable) > 0 {
		conditions := append(conjuncts(s.body.GetWhereClause()), movable...)
		s.body = proto.CloneOf(s.body)
		s.body.WhereClause = proto.CloneOf(pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, 0))
	}
	return nil
}

// concernsRows reports whether a condition needs no more of a group than any of its rows has.
func (s *splitter) concernsRows(condition *pg.Node, common []*pg.Node) bool {
	fit := !s.Planner.Varies(s.Scope, condition)
	walk(condition, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.Node:
			return fit && s.keyLike(common, m) == nil
		case *pg.ColumnRef:
			fit = fit && !s.groupingSets
		case *pg.FuncCall:
			fit = fit && !s.isAggregate(m)
		case *pg.GroupingFunc, *pg.JsonAggConstructor:
			fit = false
		case *pg.SubLink:
			fit = fit && runsOnce(m)
			return false
		}
		return fit
	})
	return fit
}

// plainKeys are those of a built-in type, under no collation that groups different texts together. Any other key's
// rows could be told apart by other operators than its own, and PostgreSQL leaves such a condition in HAVING.
func (s *splitter) plainKeys(keys []*pg.Node) (plain []*pg.Node, _ error) {
	if route, err := s.routeOf(s.rows(keys...)); route == nil {
		return nil, err
	}
	text, err := s.render(s.rows(keys...))
	if err != nil {
		return nil, err
	}
	columns, err := s.probe(text, len(keys))
	for i, col := range columns {
		if col.oid < firstUserOID && (col.collation == "" || col.equalsByBytes()) {
			plain = append(plain, keys[i])
		}
	}
	return plain, err
}

// onlyCompares reports whether a condition uses no column but in plain keys, and in keys that it compares with a literal or a parameter.
func (s *splitter) onlyCompares(condition *pg.Node, plain []*pg.Node) bool {
	only := true
	walk(condition, func(m proto.Message) bool {
		node, _ := m.(*pg.Node)
		if node != nil && (s.comparesKey(node) || s.keyLike(plain, node) != nil || node.GetSubLink() != nil) {
			return false
		}
		only = only && node.GetColumnRef() == nil
		return only
	})
	return only
}

// comparesKey is true of what takes a key's own collation and operators, so that all of a group's rows agree on it.
func (s *splitter) comparesKey(condition *pg.Node) bool {
	isValue := func(node *pg.Node) bool { return node.GetAConst() != nil || node.GetParamRef() != nil }
	e := condition.GetAExpr()
	key, values := e.GetLexpr(), []*pg.Node{e.GetRexpr()}
	switch schema, operator := lastTwo(e.GetName()); {
	case condition.GetNullTest() != nil:
		key, values = condition.GetNullTest().GetArg(), nil
	case schema != "" || !slices.Contains([]string{"=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN"}, operator):
		return false
	case e.GetRexpr().GetList() != nil:
		values = e.GetRexpr().GetList().GetItems()
	case isValue(key):
		key, values = e.GetRexpr(), nil
	}
	return key != nil && s.keyLike(s.parts, key) != nil && !slices.ContainsFunc(values, func(v *pg.Node) bool { return !isValue(v) })
}

// runsOnce is true of a subquery that gives all rows one value.
func runsOnce(link *pg.SubLink) bool {
	query := link.GetSubselect()
	ownsNames := len(query.GetSelectStmt().GetFromClause()) > 0 || !has[*pg.ColumnRef](query)
	return link.GetTestexpr() == nil && ownsNames && !isCorrelated(query)
}

// guardsSubquery is true of an expression that may skip a correlated subquery, and that the shards can evaluate whole.
func (s *splitter) guardsSubquery(node *pg.Node) bool {
	if node.GetCaseExpr() == nil && node.GetCoalesceExpr() == nil && node.GetBoolExpr() == nil || !hasCorrelated(node) {
		return false
	}
	whole := !s.Planner.Varies(s.Scope, node)
	walk(node, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.FuncCall:
			whole = whole && m.GetOver() == nil && !s.isAggregate(m)
		case *pg.GroupingFunc:
			whole = false
		case *pg.SelectStmt:
			return false
		}
		return whole
	})
	return whole
}

func hasCorrelated(tree proto.Message) bool {
	return slices.ContainsFunc(find[*pg.SubLink](tree), func(link *pg.SubLink) bool { return isCorrelated(link.GetSubselect()) })
}

// maySkipSubquery reports whether the final query may not need a correlated subquery for some group or row. The shards run it for all.
func (s *splitter) maySkipSubquery() bool {
	outputs := &pg.SelectStmt{TargetList: s.body.GetTargetList(), HavingClause: s.body.GetHavingClause()}
	skips := outputs.GetHavingClause() != nil && hasCorrelated(outputs)
	walk(outputs, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.Node:
			return !s.isAggregate(m.GetFuncCall()) && !s.guardsSubquery(m) && m.GetSubLink() == nil
		case *pg.CaseExpr, *pg.CoalesceExpr, *pg.BoolExpr:
			skips = skips || hasCorrelated(m)
		}
		return !skips
	})
	return skips
}
