package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// Each shard runs a policy by itself, and no router can rewrite it then. So the ties of its
// subqueries of reference tables are broken when it is stored.

// policyStmt is a CREATE POLICY or an ALTER POLICY.
type policyStmt interface {
	GetTable() *pg.RangeVar
	GetQual() *pg.Node
	GetWithCheck() *pg.Node
}

// breakPolicyTies returns the text that several shards must run for DDL, or "" if that is its own.
func breakPolicyTies(n names, node *pg.Node) string {
	if _, ok := unwrap(node).(policyStmt); !ok {
		return ""
	}
	node = proto.CloneOf(node)
	stmt, _ := unwrap(node).(policyStmt)
	a := newAnalysis(new(reader), n, &Statement{breaksTies: true, definesPolicy: true}, Plan{})
	table, _ := n.relation(stmt.GetTable())
	row := rowSource{columns: a.columnsOf(table, noSlot)}.aliased(stmt.GetTable().GetRelname(), nil)
	row.tables[0].sharded = true // or it may become so
	if a.walk(newLevel(nil).seeing(row), stmt.GetQual(), stmt.GetWithCheck()); a.err != nil || a.reach&leavesTies == 0 {
		return ""
	}
	sql, _ := Deparse(node)
	return sql
}

// usedKey is like key, but needs no privilege that the query doesn't. It can't tell rows apart that are alike in all the columns that it names.
func (q *copyQuery) usedKey(t copyScan) (values []*pg.Node) {
	named := func(name string) bool {
		return q.a.holds(q.stmt, func(node proto.Message) bool {
			ref, ok := node.(*pg.ColumnRef)
			found := nameOf(ref.GetFields())
			return ok && found.name == name && (found.schema == "" || found.schema == t.alias)
		})
	}
	if named("") || named(t.alias) && !slices.Contains(t.Columns, t.alias) || // a star, or the whole row
		len(t.PrimaryKey) > 0 && !slices.ContainsFunc(t.PrimaryKey, func(name string) bool { return !named(name) }) {
		return t.key()
	}
	for _, name := range t.Columns {
		if value := t.qualified(pg.MakeStrNode(name)); named(name) {
			values = append(values, choose(storedGrain(t.Relation, name) <= spelled, textInC(value), value))
		}
	}
	return values
}
