package plan

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// Serials describes the columns of a divided INSERT that may draw from an interleaved sequence. PostgreSQL
// would draw in the order of the source, and ORMs count on that to pair the values with their objects.
type Serials struct {
	// Table is its name as the statement has it, and Qualified has its schema too.
	Table, Qualified string
	Columns          []string
	// Unordered says that the rows can't be given their values beforehand.
	Unordered bool
	// InCode are the columns whose default draws inside a function, where no value can take the place of the call.
	// That counts only during an upgrade, since they are among the Computed.
	InCode   []string
	Computed Computed

	// given are the columns that the statement lists. If positional is set it lists none, and they are the table's.
	given      []string
	positional bool
	// cells counts those of a row, if the source is a VALUES list.
	cells int
	// overridden is set if the given values of identity columns don't count.
	overridden bool
}

// Drawn has values for some of the Serials' columns.
type Drawn struct {
	Columns map[string]*Serial
	// Width is the number of the source's columns, if it is a query.
	Width int
	// Cells has the SQL for each of the Computed's, and Outputs their values.
	Cells   map[[2]int][]byte
	Outputs map[int]*Serial
}

// Serial is a column's default, with the value of its nextval for each row of the source. If it has Texts instead, they are the whole values.
type Serial struct {
	Form   SerialForm
	Values Rising
	Texts  Texts
}

// SerialForm is a default as zoneproof.serial_form gives it.
type SerialForm struct {
	// Before and After are the SQL around its nextval, and Type is the column's, or that under its domain.
	Before string `json:"before"`
	After  string `json:"after"`
	Type   string `json:"type"`
	// Narrowed is the column's own type, if a modifier or a domain lets that reject a value of Type.
	Narrowed string `json:"narrowed"`
}

func (f SerialForm) bare() bool { return f.Before == "" && f.After == "" }

// with returns the default with an expression in the place of its nextval.
func (f SerialForm) with(value string) string {
	return terse.Choose(f.bare(), value, f.Before+"CAST("+value+" AS pg_catalog.int8)"+f.After)
}

var integerBytes = map[string]int{"smallint": 2, "integer": 4, "bigint": 8}

// IntegerBytes returns the size of a column that can take the drawn value itself, as an integer, or else zero.
func (f SerialForm) IntegerBytes() int {
	return terse.Choose(f.bare() && f.Narrowed == "", integerBytes[f.Type], 0)
}

// maxComputedBytes bounds a value that a router adds to each row of a COPY.
const maxComputedBytes = 256

// Carried returns what to select of a value that a COPY is to carry. One that is too long, or that a narrowed type rejects, is NULL.
func Carried(value, narrowed string, binary bool) string {
	text := "zoneproof.exact_text(" + value + ")"
	fits := terse.Choose(narrowed == "", "true", "pg_catalog.pg_input_is_valid("+text+", "+pgsql.Literal(narrowed)+")")
	return fmt.Sprintf("CASE WHEN pg_catalog.octet_length(%s) OPERATOR(pg_catalog.<=) %d AND %s THEN %s END", text, maxComputedBytes, fits, terse.Choose(binary, value, text))
}

// Query returns a query for the default's value with each element of $1, for a COPY.
func (f SerialForm) Query(binary bool) string {
	return fmt.Sprintf("SELECT %s FROM (SELECT CAST(%s AS %s) FROM pg_catalog.unnest($1::pg_catalog.int8[]) AS drawn OFFSET 0) AS computed (value)",
		Carried("value", f.Narrowed, binary), f.with("drawn"), f.Type)
}

func (s *Serial) at(row int) string {
	if s.Texts != nil {
		return s.Texts.at(row)
	}
	return s.Form.with(strconv.FormatInt(s.Values.At(row), 10))
}

// sql returns the value for the row that a share's query has reached.
func (s *Serial) sql() string {
	const row = "CAST(pg_catalog.current_setting(" + rowSetting + ") AS pg_catalog.int8)"
	if s.Texts != nil {
		return s.Texts.sql(row, s.Form.Type)
	}
	return s.Form.with(s.Values.sql(row))
}

// Serials returns nil unless the statement is Divided, and has such columns.
func (p *Plan) Serials() *Serials { return p.placement.division.serials }

func (u *drawUses) serialsOf(stmt *pg.InsertStmt, table *catalog.Relation) *Serials {
	source, name := stmt.GetSelectStmt().GetSelectStmt(), stmt.GetRelation()
	s := &Serials{Table: ast.Spelled(name), Qualified: pgsql.Qualified(table.Schema, table.Name), given: table.Columns, positional: len(stmt.GetCols()) == 0}
	s.overridden = stmt.GetOverride() == pg.OverridingKind_OVERRIDING_USER_VALUE
	width, _ := ast.WidthOf(source)
	s.cells = terse.Choose(len(source.GetValuesLists()) > 0, width, 0)
	defaulted := func(meaning *catalog.Relation, name string) bool {
		return takesDefault(meaning, stmt, make([]confine.Column, width), name)
	}
	s.Columns = u.Names.SerialColumns(name, func(meaning *catalog.Relation, numbered string) bool {
		return numbered != table.Key && (s.overridden || defaulted(meaning, numbered))
	})
	s.InCode, s.Computed = u.serialsInCode(name, defaulted), u.computedOf(name, source, defaulted)
	if !s.positional {
		s.given = nil
		for _, col := range stmt.GetCols() {
			s.given = append(s.given, col.GetResTarget().GetName())
		}
	}
	// currval would miss a value that was drawn beforehand. And each shard must count the same rows.
	s.Unordered = u.Has(effect.Recalls) || s.overridden
	for i, target := range source.GetTargetList() {
		if u.Names.ReturnsSet(target) && !u.sameEverywhere(source, i) {
			s.Unordered, s.Computed.Unordered = true, true
		}
	}
	return terse.Choose(s.Columns != nil || s.InCode != nil || s.Computed.Any(), s, nil)
}

// serialsInCode is SerialColumns for those whose default calls a function that may draw.
func (u *drawUses) serialsInCode(name *pg.RangeVar, wanted func(table *catalog.Relation, column string) bool) (columns []string) {
	for _, meaning := range u.Names.Meanings(name) {
		for _, column := range meaning.Columns {
			if calls := meaning.Called[column]; calls != "" && wanted(meaning, column) {
				alone := newAnalysis(u.code.reader, u.Names, &Statement{}, Plan{})
				if alone.query(u.code.parseCode(calls), nil); alone.Has(effect.Draws) {
					columns = append(columns, column)
				}
			}
		}
	}
	return columns
}

// Lists reports whether a source that is a query of so many columns has one for a column.
func (s *Serials) Lists(name string, width int) bool {
	return slices.Contains(s.given[:min(width, len(s.given))], name)
}

// Gives is Lists, if such a value is sure to count.
func (s *Serials) Gives(name string, width int) bool { return !s.overridden && s.Lists(name, width) }

// Counter returns a query whose one row has the number of the source's rows, and then a null for each
// of its columns. It is nil for a VALUES list.
func (p *Plan) Counter(sql string) *Share {
	if p.placement.division.listed {
		return nil
	}
	w := newShareWriter(layoutOfInsert(sql), sql)
	w.add("SELECT * FROM (SELECT pg_catalog.count(*) FROM (")
	w.copy(w.source, w.clauses)
	w.add(") AS s) AS zoneproof_count LEFT JOIN (SELECT * FROM (")
	w.copy(w.source, w.clauses)
	w.add(") AS s LIMIT 0) AS zoneproof_columns ON true")
	w.SQL = w.text.String()
	return &w.Share
}

// serialWriter writes drawn values into a share.
type serialWriter struct {
	values map[string]*Serial
	// given are the columns of the source, and added those that it lacks and that have values.
	given, added []string
	// arrays has the SQL of each added column, for a source that is a query.
	arrays string
	// cells and outputs have the SQL that takes the place of the source's own.
	cells   map[[2]int][]byte
	outputs map[int]string
}

// newSerialWriter returns one that writes nothing if no values were drawn.
func newSerialWriter(d *division, layout insertLayout, drawn Drawn) (sw serialWriter) {
	sw.cells, sw.outputs = drawn.Cells, map[int]string{}
	for place, output := range drawn.Outputs {
		sw.outputs[place] = output.sql()
	}
	if len(drawn.Columns) == 0 {
		return sw
	}
	if d.listed {
		row := layout.Items(layout.source+1, layout.clauses)[0]
		drawn.Width = len(layout.Items(row[0]+1, row[1]-1))
	}
	sw.values, sw.given = drawn.Columns, d.serials.given[:min(drawn.Width, len(d.serials.given))]
	for _, name := range slices.Sorted(maps.Keys(drawn.Columns)) {
		if !slices.Contains(sw.given, name) {
			sw.added = append(sw.added, name)
		}
	}
	for _, name := range terse.Choose(d.listed, nil, sw.added) {
		sw.arrays += ", " + drawn.Columns[name].sql()
	}
	return sw
}

// addHead writes all before the source. PostgreSQL has accepted the statement, so OVERRIDING allows nothing but these values.
func (w *shareWriter) addHead(d *division) {
	sw, end := &w.serials, w.source
	if sw.values == nil {
		w.copy(0, end)
		return
	}
	if w.Word(end-3) == "overriding" && w.Word(end-1) == "value" {
		end -= 3
	}
	var names []string
	for _, name := range slices.Concat(terse.Choose(d.serials.positional, sw.given, nil), sw.added) {
		names = append(names, pgsql.Identifier(name))
	}
	if d.serials.positional {
		w.copy(0, end)
		w.add(" (")
	} else {
		w.copy(0, end-1)
		w.add(terse.Choose(names != nil, ", ", ""))
	}
	w.add(strings.Join(names, ", ") + ") OVERRIDING SYSTEM VALUE")
}

// addCell writes the cell of a VALUES list that is at some place in a row.
func (w *shareWriter) addCell(cell [2]int, row, place int) {
	switch sw := &w.serials; {
	case sw.cells[[2]int{row, place}] != nil:
		w.add(" " + string(sw.cells[[2]int{row, place}]))
	case place < len(sw.given) && sw.values[sw.given[place]] != nil && w.isDefault(cell):
		w.add(" " + sw.values[sw.given[place]].at(row))
	default:
		w.copy(cell[0], cell[1])
	}
}

func (l insertLayout) isDefault(cell [2]int) bool {
	first := cell[0]
	for l.Word(first) == "(" {
		first++
	}
	return l.Word(first) == "default"
}
