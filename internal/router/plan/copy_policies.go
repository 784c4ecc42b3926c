package plan

import (
	"slices"

	"zoneproof/internal/sql/effect"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/terse"
)

// Each shard runs a policy or a view by itself, and no router can rewrite it then. So when either is stored, the sums in
// its subqueries of reference tables get an order, and a policy's ties are broken.

// policyStmt is a CREATE POLICY or an ALTER POLICY.
type policyStmt interface {
	GetPolicyName() string
	GetTable() *pg.RangeVar
	GetQual() *pg.Node
	GetWithCheck() *pg.Node
}

// orderStored returns the text that shards must run for DDL, or "" if that is its own.
// Code that no statement may run yet is no reason to leave the order out, since that can be replaced.
func orderStored(n naming.Names, node *pg.Node) (string, error) {
	_, isPolicy := ast.Unwrap(node).(policyStmt)
	if !isPolicy && node.GetViewStmt() == nil {
		return "", nil
	}
	node = proto.CloneOf(node)
	a := newAnalysis(new(reader), n, &Statement{breaksTies: isPolicy, sortsInputs: true, stored: true}, Plan{})
	a.PastRefusals = true
	if stmt, ok := ast.Unwrap(node).(policyStmt); ok {
		table := a.Relation(stmt.GetTable())
		row := confine.RowSource{Columns: a.columnsOf(table, confine.NoSlot)}.Aliased(stmt.GetTable().GetRelname(), nil)
		row.Tables[0].Sharded = true // or it may become so
		a.walk(confine.NewLevel(nil).Seeing(row), stmt.GetQual(), stmt.GetWithCheck())
	} else {
		a.query(node.GetViewStmt().GetQuery(), confine.NewLevel(nil))
	}
	if !a.Has(effect.LeavesRounding) && (!isPolicy || !a.Has(effect.LeavesTies)) {
		return "", nil
	}
	return deparser.Deparse(node)
}

// needsOrder is true of DDL that can't be stored as it was written.
func needsOrder(n naming.Names, stmt proto.Message) bool {
	var node pg.Node
	switch stmt := stmt.(type) {
	case *pg.CreatePolicyStmt:
		node.Node = &pg.Node_CreatePolicyStmt{CreatePolicyStmt: stmt}
	case *pg.AlterPolicyStmt:
		node.Node = &pg.Node_AlterPolicyStmt{AlterPolicyStmt: stmt}
	case *pg.ViewStmt:
		node.Node = &pg.Node_ViewStmt{ViewStmt: stmt}
	default:
		return false
	}
	ordered, err := orderStored(n, &node)
	return ordered != "" || err != nil
}

// shownColumns stands in for a table's key, which a role may not be allowed to read. It looks only at
// the query's own outputs and HAVING, where a name can't mean an output or a column of another subquery.
func (q *copyQuery) shownColumns(t copyScan) (values []*pg.Node) {
	shown := map[string]bool{} // "" is a star
	var visit func(proto.Message)
	visit = func(node proto.Message) {
		switch node := node.(type) {
		case *pg.SelectStmt:
		case *pg.ColumnRef:
			if name := ast.NameOf(node.GetFields()); name.Schema == "" || name.Schema == t.alias {
				wholeRow := name.Schema == "" && name.Name == t.alias && !slices.Contains(t.Columns, name.Name)
				shown[terse.Choose(wholeRow, "", name.Name)] = true
			}
		default:
			ast.EachChild(node, visit)
		}
	}
	for _, output := range q.stmt.GetTargetList() {
		visit(output)
	}
	if having := q.stmt.GetHavingClause(); having != nil {
		visit(having)
	}
	for _, name := range t.Columns {
		if value := t.qualified(pg.MakeStrNode(name)); shown[name] || shown[""] {
			values = append(values, terse.Choose(slices.Contains(t.Sortable, name), value, textInC(value)))
		}
	}
	return values
}
