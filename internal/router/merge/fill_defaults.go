package merge

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// An INSERT's defaults are computed by its last step. This file writes those out that belong with what an earlier step computes.

// Ask returns the one value of a query of the catalogs, or "".
type Ask func(sql string) (string, error)

// These are given a table and a column, and have a row only if the role may name that. The second is also given a sequence.
// It has a row if the default is just that one's next value, for which no other default asks.
const (
	fromColumn = ` FROM pg_catalog.pg_attribute LEFT JOIN pg_catalog.pg_attrdef ON adrelid OPERATOR(pg_catalog.=) attrelid AND adnum OPERATOR(pg_catalog.=) attnum
		WHERE attrelid OPERATOR(pg_catalog.=) %[1]s::pg_catalog.regclass AND attname OPERATOR(pg_catalog.=) %[2]s AND pg_catalog.has_column_privilege(attrelid, attnum, 'INSERT')`
	drawsSQL = `SELECT 1` + fromColumn + ` AND CASE WHEN attidentity OPERATOR(pg_catalog.=) ''
			THEN pg_catalog.pg_get_expr(adbin, adrelid) OPERATOR(pg_catalog.=) pg_catalog.format('nextval(%%L::regclass)', pg_catalog.to_regclass(%[3]s))
			ELSE pg_catalog.to_regclass(pg_catalog.pg_get_serial_sequence(%[1]s, %[2]s)) OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%[3]s) END
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_attrdef
			WHERE adrelid OPERATOR(pg_catalog.=) %[1]s::pg_catalog.regclass AND pg_catalog.pg_get_expr(adbin, adrelid) OPERATOR(pg_catalog.~) 'currval|lastval')`
)

// WriteSharedDraws writes out the serials whose sequence an INSERT's source calls too, so that each row draws all its values in turn.
func (x *Execution) WriteSharedDraws(stmt *pg.InsertStmt, ask Ask) error {
	return x.fillerOf(stmt, ask).writeSharedDraws()
}

func (x *Execution) fillerOf(stmt *pg.InsertStmt, ask Ask) *filler {
	return &filler{compiler: compiler{Execution: x}, stmt: stmt, table: x.Planner.Table(x.Scope, stmt.GetRelation()), askFact: ask}
}

func (f *filler) mayWriteDefaults() bool {
	source := f.stmt.GetSelectStmt().GetSelectStmt()
	return f.table != nil && f.table.Key != "" && f.stmt.GetOverride() != pg.OverridingKind_OVERRIDING_USER_VALUE &&
		(len(source.GetValuesLists()) == 0 || plan.IsBareList(source))
}

func (f *filler) about(query, column string, more ...any) string {
	table := pgsql.Qualified(f.table.Schema, f.table.Name)
	return fmt.Sprintf(query, append([]any{pgsql.Literal(table), pgsql.Literal(column)}, more...)...)
}

func (f *filler) writeSharedDraws() error {
	if !f.mayWriteDefaults() || f.Plan.HasAny(effect.Recalls, effect.Dynamic, effect.Declared) {
		return nil
	}
	var sequences []string
	for _, call := range find[*pg.FuncCall](f.stmt.GetSelectStmt()) {
		if args := call.GetArgs(); ast.NameOf(call.GetFuncname()).Builtin() == "nextval" && len(args) == 1 {
			if name := cmp.Or(args[0].GetTypeCast().GetArg(), args[0]).GetAConst().GetSval(); name != nil {
				sequences = append(sequences, pgsql.Literal(name.GetSval()))
			}
		}
	}
	var shared []catalog.Default
	for _, column := range f.table.Numbered {
		for _, sequence := range slices.Compact(slices.Sorted(slices.Values(sequences))) {
			if draws, err := f.askFact(f.about(drawsSQL, column, sequence)); err != nil {
				return err
			} else if draws != "" && column != f.table.Key {
				shared = append(shared, catalog.Default{Column: column, SQL: "pg_catalog.nextval(" + sequence + ")"})
			}
		}
	}
	err := f.writeDefaults(shared)
	if shared != nil && err == nil && len(f.source.GetValuesLists()) == 1 && !f.hasStarRow() {
		f.sortCells()
	}
	return err
}

func (f *filler) writeDefaults(defaults []catalog.Default) error {
	if f.source == nil && defaults != nil {
		if err := f.listColumns(); err != nil {
			return err
		}
	}
	for _, d := range defaults {
		if !f.mayOverride() {
			break
		}
		if err := f.writeDefault(d); err != nil {
			return err
		}
	}
	return f.refusal
}

// sortCells gives a lone row the order of the table's columns, in which PostgreSQL computes it.
func (f *filler) sortCells() {
	row, cells := f.source.GetValuesLists()[0].GetList().GetItems(), map[*pg.Node]*pg.Node{}
	for i, col := range f.stmt.GetCols() {
		cells[col] = row[i]
	}
	place := func(col *pg.Node) int { return slices.Index(f.table.Columns, col.GetResTarget().GetName()) }
	slices.SortStableFunc(f.stmt.GetCols(), func(a, b *pg.Node) int { return place(a) - place(b) })
	for i, col := range f.stmt.GetCols() {
		row[i], f.names[i] = cells[col], col.GetResTarget().GetName()
	}
}
