package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// NamedRows describes a statement that uses no rows but those that it lists, or picks from one table by equalities.
// Once such a write has changed as many rows as it names, those are locked. So it would have done the same at any later
// moment of its transaction, and may overlap with such statements on other shards. See journal/decisions/overlap.md.
type NamedRows struct {
	// Rows counts those that it names.
	Rows int
	// Serials are the columns of a lone row that it leaves to an interleaved sequence.
	Serials []string
	// Table is as the statement has it, and Qualified has its schema too.
	Table, Qualified string

	table *catalog.Relation
	// equalities are nil for an INSERT.
	equalities []equality
}

// equality compares a column with a parameter, whose index it has.
type equality struct {
	column string
	param  int
}

// These list all that such a statement may do. A write's code may only compute, and ask when the transaction began.
var (
	overlapsReads  = effect.Of(effect.KeyParams, effect.UserTypes, effect.TakesObjects)
	overlapsWrites = effect.Of(
		effect.KeyParams, effect.UserTypes, effect.TakesObjects, effect.Writes, effect.MayFill, effect.Advances, effect.Draws, effect.OneShard,
		effect.Opaque, effect.CallsVolatile, effect.ReachesVolatile, effect.FiresAfterRows,
		effect.Clock, effect.DefaultClock, effect.SharedClock, effect.WrappedClock, effect.HiddenClock, effect.GivenClock,
	)
)

// OnlySelects is true of a query that has no effect, and reads no clock.
func (p *Plan) OnlySelects() bool {
	effects := p.Effects
	effects.Remove(effect.OneShard, effect.ReadsCopies)
	return p.Kind == Query && p.Tag == "SELECT" && effects.Within(overlapsReads) && !p.Gathers() && p.Settings == nil
}

// namedRowsOf takes a finished plan, and returns nil unless its statement is such a one.
func namedRowsOf(n naming.Names, p *Plan, sql string, node *pg.Node) *NamedRows {
	if p.Kind != Query || !p.Effects.Within(overlapsWrites) || p.Settings != nil || p.Conflict != nil {
		return nil
	}
	w := &NamedRows{Rows: 1}
	var named bool
	switch stmt := ast.Unwrap(node).(type) {
	case *pg.InsertStmt:
		named = w.noteTable(n, stmt.GetRelation(), stmt.GetWithClause()) && w.noteRows(n, stmt)
	case *pg.UpdateStmt:
		named = w.noteTable(n, stmt.GetRelation(), stmt.GetWithClause()) && stmt.GetFromClause() == nil && w.noteEqualities(stmt.GetWhereClause())
	case *pg.DeleteStmt:
		named = w.noteTable(n, stmt.GetRelation(), stmt.GetWithClause()) && stmt.GetUsingClause() == nil && w.noteEqualities(stmt.GetWhereClause())
	case *pg.SelectStmt:
		from := stmt.GetFromClause()
		named = p.OnlySelects() && len(from) == 1 && w.noteTable(n, from[0].GetRangeVar(), stmt.GetWithClause()) && w.noteEqualities(stmt.GetWhereClause())
	}
	if !named || p.Has(effect.Draws) && (w.Serials == nil || !layoutOfInsert(sql).found()) || ast.HasSubquery(node) {
		return nil
	}
	return w
}

// noteTable reports whether a name surely means a sharded table, whose columns keep their names.
func (w *NamedRows) noteTable(n naming.Names, name *pg.RangeVar, with *pg.WithClause) bool {
	tables := n.Meanings(name)
	if with != nil || name.GetAlias().GetColnames() != nil || len(tables) != 1 || tables[0].Key == "" {
		return false
	}
	w.table, w.Table, w.Qualified = tables[0], ast.Spelled(name), pgsql.Qualified(tables[0].Schema, tables[0].Name)
	return true
}

func (w *NamedRows) noteRows(n naming.Names, stmt *pg.InsertStmt) bool {
	source := stmt.GetSelectStmt().GetSelectStmt()
	rows := source.GetValuesLists()
	if w.Rows = len(rows); w.Rows == 0 || !IsBareList(source) || slices.ContainsFunc(rows, func(row *pg.Node) bool { return n.ReturnsSet(row) }) {
		return false
	}
	if w.Rows > 1 || len(stmt.GetCols()) == 0 || stmt.GetOverride() != pg.OverridingKind_OVERRIDING_NOT_SET {
		return true
	}
	for _, use := range w.table.Sequences {
		if position(scan{relation: w.table}, use.Column, stmt.GetCols(), stmt.GetOverride()) < 0 && !slices.Contains(w.Serials, use.Column) {
			w.Serials = append(w.Serials, use.Column)
		}
	}
	return true
}

// noteEqualities reports whether it knows of any.
func (w *NamedRows) noteEqualities(condition *pg.Node) bool {
	if all := condition.GetBoolExpr(); all.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, each := range all.GetArgs() {
			w.noteEqualities(each)
		}
	}
	if e := condition.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && ast.NameOf(e.GetName()).Builtin() == "=" {
		// With one table in sight, a name's last part is a column's or else an error.
		column, param := ast.NameOf(e.GetLexpr().GetColumnRef().GetFields()).Name, int(e.GetRexpr().GetParamRef().GetNumber())
		if param > 0 && slices.Contains(w.table.Columns, column) {
			w.equalities = append(w.equalities, equality{column, param - 1})
		}
	}
	return w.equalities != nil
}

// An equality counts only if it is the index's own: for a default operator class, on values of one type or family.
const uniqueSQL = `SELECT EXISTS (SELECT FROM pg_catalog.pg_namespace n
	JOIN pg_catalog.pg_class c ON c.relnamespace OPERATOR(pg_catalog.=) n.oid JOIN pg_catalog.pg_index i ON i.indrelid OPERATOR(pg_catalog.=) c.oid
	WHERE n.nspname OPERATOR(pg_catalog.=) %s AND c.relname OPERATOR(pg_catalog.=) %s AND (c.relkind OPERATOR(pg_catalog.=) 'p' OR NOT c.relhassubclass)
		AND i.indisunique AND i.indimmediate AND i.indisvalid AND i.indpred IS NULL
		AND NOT EXISTS (SELECT FROM pg_catalog.generate_series(0, i.indnkeyatts OPERATOR(pg_catalog.-) 1) AS place WHERE NOT EXISTS (
			SELECT FROM pg_catalog.pg_attribute a, pg_catalog.pg_opclass o, (VALUES %s) AS given (name, type)
			WHERE a.attrelid OPERATOR(pg_catalog.=) c.oid AND a.attnum OPERATOR(pg_catalog.=) i.indkey[place] AND a.attname OPERATOR(pg_catalog.=) given.name
				AND a.attcollation OPERATOR(pg_catalog.=) i.indcollation[place] AND o.oid OPERATOR(pg_catalog.=) i.indclass[place] AND o.opcdefault
				AND (a.atttypid OPERATOR(pg_catalog.=) given.type OR ARRAY[a.atttypid, given.type] OPERATOR(pg_catalog.<@) '{20,21,23}'
					OR ARRAY[a.atttypid, given.type] OPERATOR(pg_catalog.<@) '{25,1043}'))))`

// UniqueQuery asks whether a statement whose parameters have some types can match only one row. It is empty for an INSERT.
func (w *NamedRows) UniqueQuery(types []uint32) string {
	if w.equalities == nil {
		return ""
	}
	var given []string
	for _, e := range w.equalities {
		given = append(given, fmt.Sprintf("(%s::pg_catalog.name, %d::pg_catalog.oid)", pgsql.Literal(e.column), types[e.param]))
	}
	return fmt.Sprintf(uniqueSQL, pgsql.Literal(w.table.Schema), pgsql.Literal(w.table.Name), strings.Join(given, ", "))
}

// GivingSerials returns the text of an INSERT that takes the value of each of its Serials' nextval from a further parameter.
func (w *NamedRows) GivingSerials(sql string, params int, forms []SerialForm) string {
	l := layoutOfInsert(sql)
	columnsEnd, rowEnd := l.Tokens[l.source-1].Start, l.Tokens[l.clauses-1].Start
	var columns, values string
	for i, name := range w.Serials {
		columns += ", " + pgsql.Identifier(name)
		values += ", " + forms[i].with("$"+strconv.Itoa(params+i+1))
	}
	return sql[:columnsEnd] + columns + ") OVERRIDING SYSTEM VALUE " + sql[l.Tokens[l.source].Start:rowEnd] + values + sql[rowEnd:]
}
