package merge

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
)

// Filled is a statement with the values written out that shards must not each
// compute on their own: an INSERT's keys and times, or the arguments of setval.
type Filled struct {
	// Ask is a query to run first, or empty. It takes the client's parameters.
	Ask string
	// Apart says that Ask reads no table, and so needs no part in the transaction.
	Apart bool
	// SQL takes each value that Ask gave as a further parameter, in text format.
	SQL string
	// Checked is SQL, but computes the keys again, and fails with 40001 unless they are the given ones. It is empty if they have no steady value.
	Checked string
	// NamesTable says that SQL names a table besides its own.
	NamesTable bool
	// Table is an INSERT's, and Rest is what is left of its source beside Ask, if that calls or names anything.
	Table, Rest    string
	RestNamesTable bool
	// Defaulted is set if Ask draws the keys from their default. It has the columns that take theirs.
	Defaulted []string
	// Keys is set if Ask gives nothing but so many values of KeyDefault.
	Keys       int
	KeyDefault string
}

// Fill rewrites a statement whose plan has MayFill. It returns nil if that can't help.
// SchemaOf is asked about a bare name that several schemas of the path have, since the role may not use them all.
func Fill(x *Execution, schemaOf func(name string) (string, error), ask Ask) (*Filled, error) {
	f := &filler{compiler: compiler{Execution: x}, askFact: ask}
	node, err := f.parse()
	if err != nil {
		return nil, err
	}
	if call := plan.SetvalOf(node.GetSelectStmt()); call != nil {
		return f.setval(node.GetSelectStmt(), call)
	}
	f.stmt = node.GetInsertStmt()
	target := f.stmt.GetRelation()
	ambiguous := len(x.Planner.Meanings(x.Scope, target)) > 1
	if ambiguous {
		if target.Schemaname, err = schemaOf(pgsql.Identifier(target.GetRelname())); err != nil {
			return nil, err
		}
	}
	if f.table = x.Planner.Table(x.Scope, target); f.table == nil || f.table.Columns == nil {
		return nil, nil
	}
	if err := cmp.Or(f.fill(), f.refusal); err != nil || !f.changed && !ambiguous {
		return nil, ownError(err)
	}
	filled := &Filled{Apart: !has[*pg.RangeVar](f.ask), Table: pgsql.Qualified(f.table.Schema, f.table.Name)}
	if f.drawsKeys {
		filled.Defaulted, filled.Keys, filled.KeyDefault = f.defaulted(), f.onlyKeys, f.keyDefault
	}
	if filled.RestNamesTable = has[*pg.RangeVar](f.source); f.ask != nil && (filled.RestNamesTable || has[*pg.FuncCall](f.source)) {
		if filled.Rest, err = f.deparse(selectNode(f.source)); err != nil {
			return nil, err
		}
	}
	if f.ask != nil {
		if filled.Ask, err = f.deparse(selectNode(f.ask)); err != nil {
			return nil, err
		}
	}
	if filled.SQL, err = f.deparse(node); err != nil || f.checks == nil {
		return filled, err
	}
	filled.NamesTable = ast.Holds(node, func(m proto.Message) bool {
		table, named := m.(*pg.RangeVar)
		return named && table != target
	})
	for cell, value := range f.checks {
		cell.Node = confine.CheckedKey(&pg.Node{Node: cell.GetNode()}, value).GetNode()
	}
	filled.Checked, err = f.deparse(node)
	return filled, err
}

// setval evaluates the arguments once, and has every shard apply them. It gives them one time, from which they number the reset.
func (f *filler) setval(stmt *pg.SelectStmt, call *pg.FuncCall) (*Filled, error) {
	args := append(call.GetArgs(), cast(pg.MakeAConstStrNode("true", 0), "bool"))
	name := stmt.GetTargetList()[0].GetResTarget().GetName()
	if name == "" {
		name = "setval"
	}
	if NamesOutput(stmt, 0, name) {
		return nil, nil
	}
	stmt.TargetList = newSelect([]*pg.Node{cast(cast(args[0], "regclass"), "text"), cast(args[1], "int8"), cast(args[2], "bool")}).GetTargetList()
	query, err := f.deparse(selectNode(stmt))
	first := len(f.Params.Values) + 1
	return &Filled{
		Ask: "SELECT pg_catalog.array_agg(s), pg_catalog.array_agg(v), pg_catalog.array_agg(c), EXTRACT(epoch FROM pg_catalog.clock_timestamp()) FROM (" + query + ") AS q (s, v, c)",
		SQL: fmt.Sprintf(`SELECT v AS %s FROM zoneproof.shards() AS shard, LATERAL (
			SELECT zoneproof.setval(pg_catalog.unnest($%d::pg_catalog.text[]), pg_catalog.unnest($%d::pg_catalog.int8[]), pg_catalog.unnest($%d::pg_catalog.bool[]), at)
			FROM pg_catalog.to_timestamp($%d::pg_catalog.float8) AS at) AS q (v) WHERE shard OPERATOR(pg_catalog.=) 0 OR v OPERATOR(pg_catalog.<>) v`, pgsql.Identifier(name), first, first+1, first+2, first+3),
	}, err
}

type filler struct {
	compiler
	askFact Ask
	stmt    *pg.InsertStmt
	table   *catalog.Relation
	// source is a VALUES list or a query, and names are the columns that it gives.
	source *pg.SelectStmt
	names  []string

	ask     *pg.SelectStmt
	changed bool
	// checks has the expression that each cell for a key had, if that may read a table and is not volatile.
	checks map[*pg.Node]*pg.Node
	// drawsKeys says that ask takes some key from a sequence, by its default.
	drawsKeys bool
	// onlyKeys and keyDefault are for those of Filled.
	onlyKeys   int
	keyDefault string
}

var keyTypes = map[catalog.KeyType]string{catalog.IntegerKey: "int8", catalog.TextKey: "text", catalog.UUIDKey: "uuid"}

func (f *filler) fill() error {
	if err := f.listColumns(); err != nil {
		return err
	}
	f.selectSets()
	for _, d := range f.table.Defaults {
		if d.Clock && d.Column != f.table.Key {
			if err := f.writeDefault(d); err != nil {
				return err
			}
		}
	}
	if f.table.Key == "" || !f.mayOverride() {
		return nil
	}
	if len(f.source.GetValuesLists()) > 0 && plan.IsBareList(f.source) {
		return f.askListed()
	}
	return f.askQueryKeys()
}

// listColumns gives the statement a list of columns, and DEFAULT VALUES a row.
func (f *filler) listColumns() error {
	if f.stmt.GetSelectStmt() == nil {
		f.stmt.SelectStmt = selectNode(newValues([]*pg.Node{useDefault()}))
	}
	f.source = f.stmt.GetSelectStmt().GetSelectStmt()
	if len(f.stmt.GetCols()) == 0 {
		query := proto.CloneOf(f.source)
		if rows := query.GetValuesLists(); len(rows) > 0 {
			query = newSelect(rows[0].GetList().GetItems())
		}
		width := len(query.GetTargetList())
		if query.GetLarg() != nil || slices.ContainsFunc(valuesOf(query.GetTargetList()), ast.IsStar) {
			fields, err := f.describe(f.underWith(query))
			if width = len(fields); err != nil {
				return err
			}
			f.changed = true // the planner can now tell whether it has the key
		}
		for _, name := range f.table.Columns[:width] {
			f.stmt.Cols = append(f.stmt.Cols, pg.MakeResTargetNodeWithName(name, 0))
		}
	}
	for _, col := range f.stmt.GetCols() {
		f.names = append(f.names, col.GetResTarget().GetName())
	}
	return nil
}

// underWith lets a query see the statement's WITH.
func (f *filler) underWith(query *pg.SelectStmt) *pg.SelectStmt {
	if with := f.stmt.GetWithClause(); with != nil {
		query = newSelect([]*pg.Node{star()}, subquery(query, "zoneproof_rows")) // it may have one of its own
		query.WithClause = with
	}
	return query
}

// selectSets makes a query of a lone row of VALUES that has a set, and so stands for several rows.
func (f *filler) selectSets() {
	rows := f.source.GetValuesLists()
	if len(rows) != 1 || !f.Planner.ReturnsSet(f.Scope, rows[0]) {
		return
	}
	cells := rows[0].GetList().GetItems()
	for i, cell := range slices.Backward(cells) {
		if cell.GetSetToDefault() != nil && !f.hasStarRow() {
			cells, f.names, f.stmt.Cols = slices.Delete(slices.Clone(cells), i, i+1), slices.Delete(f.names, i, i+1), slices.Delete(f.stmt.Cols, i, i+1)
		}
	}
	f.source.ValuesLists, f.source.TargetList, f.changed = nil, newSelect(cells).GetTargetList(), true
}

func newValues(rows ...[]*pg.Node) *pg.SelectStmt {
	stmt := newSelect(nil)
	for _, row := range rows {
		stmt.ValuesLists = append(stmt.ValuesLists, pg.MakeListNode(row))
	}
	return stmt
}

func useDefault() *pg.Node {
	return &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}}
}

// cells returns a column of the VALUES list. It adds the column if need be.
func (f *filler) cells(name string) (cells []*pg.Node) {
	given := slices.Contains(f.names, name)
	if !given {
		f.addColumn(name)
	}
	for _, row := range f.source.GetValuesLists() {
		values := &row.GetList().Items
		if !given {
			*values = append(*values, useDefault())
		}
		cells = append(cells, (*values)[len(*values)-len(f.names)+slices.Index(f.names, name)])
	}
	return cells
}

// defaulted lists the columns that take their default in some row.
func (f *filler) defaulted() []string {
	return slices.DeleteFunc(slices.Clone(f.table.Columns), func(name string) bool {
		return slices.Contains(f.names, name) && !slices.ContainsFunc(f.cells(name), func(cell *pg.Node) bool { return cell.GetSetToDefault() != nil })
	})
}

func (f *filler) addColumn(name string) {
	f.names, f.stmt.Cols = append(f.names, name), append(f.stmt.Cols, pg.MakeResTargetNodeWithName(name, 0))
}

// addOutput adds a column to a source that is a query.
func (f *filler) addOutput(name string, value *pg.Node, wrapped bool) {
	if wrapped {
		f.wrap()
	}
	f.source.TargetList, f.changed = append(f.source.TargetList, pg.MakeResTargetNodeWithNameAndVal(columnName(len(f.names)), value, 0)), true
	f.addColumn(name)
}

// wrap makes the source a subquery.
func (f *filler) wrap() {
	values, err := outputsOver(f.source, len(f.names))
	if f.refusal = cmp.Or(f.refusal, err); values == nil {
		values = []*pg.Node{star()}
	}
	f.source = newSelect(values, subquery(f.source, "zoneproof_rows", dotted(columnNames(len(f.names))...)...))
	f.stmt.SelectStmt = selectNode(f.source)
}

func (f *filler) expression(d catalog.Default) (*pg.Node, error) {
	node, err := f.Planner.Parse("SELECT " + d.SQL)
	if err != nil {
		return nil, err
	}
	return valuesOf(node.GetSelectStmt().GetTargetList())[0], nil
}

func (f *filler) writeDefault(d catalog.Default) error {
	value, err := f.expression(d)
	switch {
	case err != nil || f.hasStarRow():
	case len(f.source.GetValuesLists()) > 0:
		for _, cell := range f.cells(d.Column) {
			if cell.GetSetToDefault() != nil {
				cell.Node, f.changed = proto.CloneOf(value).GetNode(), true
			}
		}
	case !slices.Contains(f.names, d.Column):
		f.addOutput(d.Column, value, f.source.GetLarg() != nil || len(f.source.GetDistinctClause()) > 0)
	}
	return err
}

func (f *filler) hasStarRow() bool {
	return slices.ContainsFunc(f.source.GetValuesLists(), func(row *pg.Node) bool { return slices.ContainsFunc(row.GetList().GetItems(), ast.IsStar) })
}

// mayOverride lets the key be given even if it is GENERATED ALWAYS. PostgreSQL has
// accepted the statement, so that allows nothing else.
func (f *filler) mayOverride() bool {
	if f.stmt.GetOverride() == pg.OverridingKind_OVERRIDING_USER_VALUE || f.hasStarRow() {
		return false
	}
	f.stmt.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	return true
}

func (f *filler) defaultKey() (*pg.Node, error) {
	for _, d := range f.table.Defaults {
		if d.Column == f.table.Key {
			f.keyDefault = d.SQL
			return f.expression(d)
		}
	}
	return null(), nil
}

// askListed asks for the keys of a VALUES list, and for the cells that only call
// nextval, which would tie the statement to shard 0.
func (f *filler) askListed() error {
	byDefault, err := f.defaultKey()
	if err != nil || mentions(f.source, withNames(&pg.SelectStmt{WithClause: f.stmt.GetWithClause()})) || f.source.GetWithClause() != nil {
		return err
	}
	if err := f.writeDraws(); err != nil {
		return err
	}
	keys := f.cells(f.table.Key)
	computed := slices.ContainsFunc(keys, func(cell *pg.Node) bool { return !isConstant(cell) }) || !f.changed
	var asked [][]*pg.Node
	allDefault := !slices.ContainsFunc(keys, func(cell *pg.Node) bool { return cell.GetSetToDefault() == nil })
	for i, row := range f.source.GetValuesLists() {
		for _, cell := range row.GetList().GetItems() {
			value, valueType := &pg.Node{Node: cell.GetNode()}, "int8"
			switch {
			case cell == keys[i] && computed:
				if valueType = keyTypes[f.table.KeyType]; cell.GetSetToDefault() != nil {
					value, f.drawsKeys = byDefault, slices.Contains(f.table.Numbered, f.table.Key)
				}
				f.noteCheck(cell, cast(value, valueType))
			case !onlyDraws(cell):
				continue
			}
			asked = append(asked, []*pg.Node{cast(cast(value, valueType), "text")})
			cell.Node = cast(pg.MakeParamRefNode(int32(len(f.Params.Values)+len(asked)), 0), valueType).GetNode()
		}
	}
	if len(f.Params.Values)+len(asked) > maxParams {
		return cannotMerge("computing the keys of so many rows")
	}
	if allDefault && len(asked) == len(keys) {
		f.onlyKeys = len(keys)
	}
	if len(asked) > 0 {
		f.ask, f.changed = newValues(asked...), true
	}
	return nil
}

func (f *filler) noteCheck(cell, value *pg.Node) {
	if f.drawsKeys || !has[*pg.RangeVar](value) && !has[*pg.FuncCall](value) || has[*pg.RangeTableSample](value) || !f.Planner.Steady(f.Scope, value) {
		return
	}
	if f.checks == nil {
		f.checks = map[*pg.Node]*pg.Node{}
	}
	f.checks[cell] = value
}

// askQueryKeys counts the rows of a source that is the same each time, and numbers them.
func (f *filler) askQueryKeys() error {
	if slices.Contains(f.names, f.table.Key) || has[*pg.RangeVar](f.source) {
		return nil
	}
	byDefault, err := f.defaultKey()
	if err != nil {
		return err
	}
	keyType := keyTypes[f.table.KeyType]
	f.drawsKeys = slices.Contains(f.table.Numbered, f.table.Key)
	f.ask = newSelect([]*pg.Node{builtin("array_agg", cast(byDefault, keyType))}, subquery(proto.CloneOf(f.source), "zoneproof_rows"))
	key, err := f.expression(catalog.Default{SQL: fmt.Sprintf("($%d::pg_catalog.%s[])[pg_catalog.row_number() OVER ()]", len(f.Params.Values)+1, keyType)})
	f.addOutput(f.table.Key, key, true)
	return err
}
