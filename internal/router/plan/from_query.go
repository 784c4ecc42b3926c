package plan

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/deparser"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
)

// FromQuery is a CREATE TABLE AS, a SELECT INTO or a CREATE MATERIALIZED VIEW that stores rows. It runs as two statements: DDL that
// makes the empty table on every shard, and an INSERT of the query, or a REFRESH. See journal/decisions/tables-from-queries.md.
type FromQuery struct{ stmt *pg.CreateTableAsStmt }

// FromQuery returns nil for any other statement.
func (p *Plan) FromQuery() *FromQuery { return p.placement.fromQuery }

// planFromQuery returns neither a plan nor an error unless the statement makes a table from a query.
func planFromQuery(n naming.Names, node proto.Message) (*Plan, error) {
	stmt := asCreateTable(node)
	if stmt == nil {
		return nil, nil
	}
	if stmt.GetQuery().GetSelectStmt() == nil {
		return nil, sqlerr.Unsupported("CREATE TABLE AS EXECUTE", "Write the query in its place.")
	}
	if table := stmt.GetInto().GetRel(); table.GetRelpersistence() == unlogged && !isView(stmt) { // only SELECT INTO has got past planLogged
		table.Relpersistence = "p"
	}
	if err := cmp.Or(checkPath(n), checkDefinition(stmt)); err != nil {
		return nil, err
	}
	plan := ddlPlan()
	var err error
	if stmt.GetInto().GetSkipData() { // a shard knows this spelling to run no query
		plan.Definition, err = deparser.Deparse(&pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: stmt}})
	} else {
		plan.placement.fromQuery = &FromQuery{stmt}
	}
	return plan, err
}

// asCreateTable returns a copy of a CREATE ... AS, or the one that a SELECT INTO stands for, or nil.
func asCreateTable(node proto.Message) *pg.CreateTableAsStmt {
	switch stmt := node.(type) {
	case *pg.CreateTableAsStmt:
		return proto.CloneOf(stmt)
	case *pg.SelectStmt:
		if leftmost(stmt).GetIntoClause() == nil {
			return nil
		}
		query := proto.CloneOf(stmt)
		into := leftmost(query).GetIntoClause()
		leftmost(query).IntoClause = nil
		return &pg.CreateTableAsStmt{Query: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, Into: into, Objtype: pg.ObjectType_OBJECT_TABLE}
	}
	return nil
}

func leftmost(stmt *pg.SelectStmt) *pg.SelectStmt {
	for stmt.GetLarg() != nil {
		stmt = stmt.GetLarg()
	}
	return stmt
}

// Table is its name, as the client gave it.
func (f *FromQuery) Table() ast.Name {
	return ast.Name{Schema: f.stmt.GetInto().GetRel().GetSchemaname(), Name: f.stmt.GetInto().GetRel().GetRelname()}
}

func isView(stmt *pg.CreateTableAsStmt) bool {
	return stmt.GetObjtype() == pg.ObjectType_OBJECT_MATVIEW
}

// IsView reports whether it makes a materialized view.
func (f *FromQuery) IsView() bool { return isView(f.stmt) }

// refresh notes a REFRESH MATERIALIZED VIEW. Routers don't have the view's query, so it counts as dynamic SQL, and may read the clock in any way.
func (a *analysis) refresh() {
	a.Add(effect.Dynamic, effect.Undeclarable, effect.HiddenClock, effect.CodeWrites, effect.Unsharded)
}

// IfNotExists reports whether the statement says so.
func (f *FromQuery) IfNotExists() bool { return f.stmt.GetIfNotExists() }

// In returns the two statements for a table in a schema. The first fails if it exists.
func (f *FromQuery) In(schema string) (create, fill string, _ error) {
	stmt := proto.CloneOf(f.stmt)
	stmt.IfNotExists, stmt.Into.SkipData, stmt.Into.Rel.Schemaname = false, true, schema
	create, err := deparser.Deparse(&pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: stmt}})
	if err != nil {
		return "", "", err
	}
	if f.IsView() {
		fill, err = deparser.Deparse(&pg.Node{Node: &pg.Node_RefreshMatViewStmt{RefreshMatViewStmt: &pg.RefreshMatViewStmt{Relation: stmt.GetInto().GetRel()}}})
		return create, fill, err
	}
	// A WITH that writes must be at the top.
	query := stmt.GetQuery().GetSelectStmt()
	insert := &pg.InsertStmt{Relation: stmt.GetInto().GetRel(), SelectStmt: stmt.GetQuery(), Override: pg.OverridingKind_OVERRIDING_NOT_SET}
	for _, cte := range query.GetWithClause().GetCtes() {
		if cte.GetCommonTableExpr().GetCtequery().GetSelectStmt() == nil {
			insert.WithClause = query.GetWithClause()
		}
	}
	if insert.GetWithClause() != nil {
		query.WithClause = nil
	}
	fill, err = deparser.Deparse(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	return create, fill, err
}

// MayNameItsTable takes the second statement of In. It reports whether the query there may have the table's name with no schema, even in a string.
func (f *FromQuery) MayNameItsTable(fill string) bool {
	plain := func(text string) string {
		return lexer.LowerASCII(strings.NewReplacer(`"`, "", `'`, "", `\`, "").Replace(text))
	}
	words, name := lexer.Tokenize(fill), plain(f.Table().Name)
	for i := range words.Tokens {
		word := words.Word(i)
		if words.Word(i-1) != "." && (plain(word) == name || lexer.IsString(word) && strings.Contains(plain(word), name)) {
			return true
		}
	}
	return false
}
