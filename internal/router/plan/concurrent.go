package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Concurrent describes CREATE INDEX or DROP INDEX CONCURRENTLY, whose plan is Maintenance.
type Concurrent struct {
	Drop bool
	// Relation is the table to index, or the index to drop, as to_regclass takes it.
	Relation string
	// Name is that of the index to create. It is empty if PostgreSQL would choose one.
	Name string
	// Watched is set if nodes must take note of the new index: it can run users'
	// code, or show that some has used an unsharded table. So is a unique one, since only a new
	// version of the catalog would show that a vouch has lost one shard's part.
	Watched bool

	table, columns string
}

// Concurrent returns nil for any other statement.
func (p *Plan) Concurrent() *Concurrent { return p.placement.concurrent }

// Bulk reports whether the statement is a COPY, or is Divided or Concurrent.
func (p *Plan) Bulk() bool { return p.Copy() != nil || p.Divided() || p.Concurrent() != nil }

// planConcurrent returns nil unless the statement builds or drops an index CONCURRENTLY.
func planConcurrent(n naming.Names, node proto.Message) (*Plan, error) {
	plan := &Plan{Kind: Maintenance, placement: placement{everywhere: true}}
	switch stmt := node.(type) {
	case *pg.IndexStmt:
		if stmt.GetConcurrent() {
			return plan, plan.createConcurrently(n, stmt)
		}
	case *pg.DropStmt:
		if stmt.GetConcurrent() {
			name := ast.NameOf(stmt.GetObjects()[0].GetList().GetItems())
			plan.placement.concurrent = &Concurrent{Drop: true, Relation: name.Quoted()}
			return plan, nil
		}
	case *pg.ReindexStmt:
		if slices.ContainsFunc(stmt.GetParams(), func(p *pg.Node) bool { return p.GetDefElem().GetDefname() == "concurrently" }) {
			plan.placement.revives, plan.placement.reindexes = cmp.Or(revivedBy(stmt, true), "false"), true
			return plan, nil
		}
	}
	return nil, nil
}

// createConcurrently checks what a shard could only once the index was built.
func (p *Plan) createConcurrently(n naming.Names, stmt *pg.IndexStmt) error {
	table, err := n.Relation(stmt.GetRelation())
	sharded := table != nil && table.Key != ""
	c := &Concurrent{
		Relation: ast.Name{Schema: stmt.GetRelation().GetSchemaname(), Name: stmt.GetRelation().GetRelname()}.Quoted(),
		Name:     stmt.GetIdxname(), Watched: !sharded || stmt.GetUnique() || stmt.GetWhereClause() != nil, table: stmt.GetRelation().GetRelname(),
	}
	hasKey := false
	var names []string
	for i, node := range slices.Concat(stmt.GetIndexParams(), stmt.GetIndexIncludingParams()) {
		column := node.GetIndexElem()
		c.Watched = c.Watched || column.GetExpr() != nil
		hasKey = hasKey || sharded && column.GetName() == table.Key && i < len(stmt.GetIndexParams()) &&
			len(column.GetCollation())+len(column.GetOpclass()) == 0
		base := cmp.Or(column.GetName(), labelOf(column.GetExpr()), "expr")
		name := base
		for number := 1; slices.Contains(names, name); number++ {
			name = base + strconv.Itoa(number)
		}
		names = append(names, name)
	}
	if sharded && stmt.GetUnique() && !hasKey {
		return sqlerr.Unsupported(fmt.Sprintf("a unique index of %q that doesn't compare its shard key", table.Name),
			fmt.Sprintf("Include %q among its columns, with no collation or operator class.", table.Key))
	}
	c.columns, p.placement.concurrent = strings.Join(names, "_"), c
	return err
}

// labelOf is the name that an expression gives its column in an index, if it gives one.
func labelOf(expression *pg.Node) string {
	if cast := expression.GetTypeCast(); cast != nil {
		return cmp.Or(labelOf(cast.GetArg()), ast.NameOf(cast.GetTypeName().GetNames()).Name)
	}
	return cmp.Or(ast.NameOf(expression.GetColumnRef().GetFields()).Name, ast.NameOf(expression.GetFuncCall().GetFuncname()).Name)
}

// Named returns a name that PostgreSQL would try for an index that has none, after so
// many were taken, and the statement's text with that name.
func (c *Concurrent) Named(sql string, taken int) (name, named string) {
	label := "_idx" + terse.Choose(taken == 0, "", strconv.Itoa(taken))
	table, columns := c.table, c.columns
	for len(table)+1+len(columns)+len(label) > lexer.MaxNameBytes {
		if len(table) > len(columns) {
			table = table[:len(table)-1]
		} else {
			columns = columns[:len(columns)-1]
		}
	}
	name = strings.ToValidUTF8(table+"_"+columns+label, "")
	p := lexer.Tokenize(sql)
	end := p.Tokens[slices.IndexFunc(p.Tokens, func(t lexer.Token) bool { return strings.EqualFold(sql[t.Start:t.End], "concurrently") })].End
	return name, sql[:end] + " " + pgsql.Identifier(name) + sql[end:]
}

// NoDDL is a statement that changes nothing, but has every shard go over its schema anew.
func NoDDL() (p *Plan, sql string) { return ddlPlan(), "SELECT" }
