package merge

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/sql/ast"
)

const systemSchema = "pg_catalog"

// walk visits a tree from the top, and enters each node for which visit is true.
func walk(node proto.Message, visit func(proto.Message) bool) {
	if node.ProtoReflect().IsValid() && visit(node) {
		ast.EachChild(node, func(child proto.Message) { walk(child, visit) })
	}
}

// find lists the nodes of one type in a tree.
func find[T proto.Message](tree proto.Message) (found []T) {
	walk(tree, func(node proto.Message) bool {
		if match, ok := node.(T); ok {
			found = append(found, match)
		}
		return true
	})
	return found
}

func has[T proto.Message](tree proto.Message) bool { return len(find[T](tree)) > 0 }

// forgetLocations makes equal expressions equal trees.
func forgetLocations(tree proto.Message) {
	walk(tree, func(node proto.Message) bool {
		m := node.ProtoReflect()
		if field := m.Descriptor().Fields().ByName("location"); field != nil {
			m.Clear(field)
		}
		return true
	})
}

func indexOf(nodes []*pg.Node, node *pg.Node) int {
	return slices.IndexFunc(nodes, func(other *pg.Node) bool { return proto.Equal(node, other) })
}

func selectNode(stmt *pg.SelectStmt) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: stmt}}
}

func newSelect(values []*pg.Node, from ...*pg.Node) *pg.SelectStmt {
	stmt := &pg.SelectStmt{FromClause: from, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	for _, value := range values {
		stmt.TargetList = append(stmt.TargetList, pg.MakeResTargetNodeWithVal(value, 0))
	}
	return stmt
}

func valuesOf(targets []*pg.Node) (values []*pg.Node) {
	for _, target := range targets {
		values = append(values, target.GetResTarget().GetVal())
	}
	return values
}

func dotted(parts ...string) (nodes []*pg.Node) {
	for _, part := range parts {
		nodes = append(nodes, pg.MakeStrNode(part))
	}
	return nodes
}

func columnRef(parts ...string) *pg.Node { return pg.MakeColumnRefNode(dotted(parts...), 0) }

func star() *pg.Node { return pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0) }

func integer(n int) *pg.Node { return pg.MakeAConstIntNode(int64(n), 0) }

func builtin(name string, args ...*pg.Node) *pg.Node {
	return pg.MakeFuncCallNode(dotted(systemSchema, name), args, 0)
}

func null() *pg.Node { return &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true}}} }

// cast keeps its operand in brackets of its own, whatever that is.
func cast(value *pg.Node, builtinType string) *pg.Node {
	if !isConstant(value) {
		value = coalesce(value)
	}
	name := &pg.TypeName{Names: dotted(systemSchema, builtinType), Typemod: -1}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: value, TypeName: name}}}
}

func subquery(stmt *pg.SelectStmt, alias string, columns ...*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{
		Subquery: selectNode(stmt), Alias: &pg.Alias{Aliasname: alias, Colnames: columns},
	}}}
}

func coalesce(args ...*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: args}}}
}

// lastTwo returns the end of a dotted name. A star has the empty name.
func lastTwo(parts []*pg.Node) (qualifier, name string) {
	for _, part := range parts {
		qualifier, name = name, part.GetString_().GetSval()
	}
	return qualifier, name
}

// bareName returns the name of an unqualified column, or "".
func bareName(node *pg.Node) string {
	if qualifier, name := lastTwo(node.GetColumnRef().GetFields()); qualifier == "" {
		return name
	}
	return ""
}

// position returns the index that an item such as ORDER BY 2 names, or -1.
func position(node *pg.Node) int { return int(node.GetAConst().GetIval().GetIval()) - 1 }

// isConstant is true of what takes its type from where it stands, and of casts of that.
func isConstant(node *pg.Node) bool {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().GetArg()
	}
	return node.GetAConst() != nil || node.GetParamRef() != nil
}

// isCorrelated reports whether a subquery names a table that is outside it. It
// misses a bare name, which PostgreSQL then rejects in the subquery alone.
func isCorrelated(query proto.Message) bool {
	inside := map[string]bool{"": true}
	for _, alias := range find[*pg.Alias](query) {
		inside[alias.GetAliasname()] = true
	}
	for _, table := range find[*pg.RangeVar](query) {
		inside[aliasOf(table)] = true
	}
	return slices.ContainsFunc(find[*pg.ColumnRef](query), func(ref *pg.ColumnRef) bool {
		qualifier, _ := lastTwo(ref.GetFields())
		return !inside[qualifier]
	})
}

func aliasOf(table *pg.RangeVar) string {
	if table.GetAlias() != nil {
		return table.GetAlias().GetAliasname()
	}
	return table.GetRelname()
}

// withNames lists the queries of a statement's own WITH.
func withNames(stmt *pg.SelectStmt) (names []string) {
	for _, cte := range stmt.GetWithClause().GetCtes() {
		names = append(names, cte.GetCommonTableExpr().GetCtename())
	}
	return names
}

// mentions reports whether a tree may use one of some WITH queries.
func mentions(tree proto.Message, ctes []string) bool {
	return slices.ContainsFunc(find[*pg.RangeVar](tree), func(table *pg.RangeVar) bool {
		return table.GetSchemaname() == "" && slices.Contains(ctes, table.GetRelname())
	})
}
