package plan

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/builtin"
	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// ordered has the effects of an expression whose values tell in which order they were computed.
var ordered = effect.Of(effect.Draws, effect.Ticks)

// orderless are the extensions' volatile functions whose values don't. Any other that is compiled may.
var orderless = terse.SetOf(`
	gen_random_bytes gen_random_uuid gen_salt normal_rand pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea uuid_generate_v4`)

// noteOrder follows a call that may be of a built-in function.
func (u *drawUses) noteOrder(name string, args []*pg.Node) {
	u.AddIf(slices.Contains(builtin.RunningClocks, name), effect.Ticks)
	u.AddIf(name == "nextval" || name == "uuidv7", effect.MakesIDs)
	if (name == "nextval" || name == "setval") && u.Names.NumbersKeys && !u.Names.IsInterleaved(args) {
		u.Add(effect.UsesHomeSequence)
		u.AddIf(name == "setval", effect.SetsHomeSequence)
	}
	if name == "nextval" {
		u.noteNextval(args)
	}
}

// Computed describes the values of an INSERT or a COPY that one backend must compute for all its rows, in their order.
type Computed struct {
	// Columns are those with such a default that some row takes.
	Columns []string
	// Cells has the row and the place of each such expression in a VALUES list, and Outputs the places of those in a SELECT.
	Cells   [][2]int
	Outputs []int
	// AtHome says that one draws from a sequence which lives on shard 0.
	AtHome bool
	// Unordered says that they can't be computed beforehand, and InTrigger that a BEFORE trigger makes ids for the rows.
	Unordered, InTrigger bool

	// doesMore is the reverse of OnlyDraws.
	draws, doesMore bool
}

// OnlyDraws is as for a [Plan], but looks into users' functions.
func (c *Computed) OnlyDraws() bool { return !c.doesMore }

// Any reports whether there are such values.
func (c *Computed) Any() bool { return len(c.Columns)+len(c.Cells)+len(c.Outputs) > 0 || c.InTrigger }

// add reports whether an expression is ordered, given its analysis.
func (c *Computed) add(alone *analysis) bool {
	if !alone.Meets(ordered) {
		return false
	}
	draws := alone.Has(effect.Draws)
	c.AtHome = c.AtHome || draws && len(alone.Sequences) == 0
	effects := alone.Without(effect.Of(effect.Opaque, effect.CallsPure, effect.Varies))
	c.doesMore = c.doesMore || !effects.Within(onlyDrawing) || len(alone.Tables)+len(alone.Settings) > 0 || alone.Refusal != nil || alone.Err != nil
	c.draws = c.draws || draws
	return true
}

// computedOf looks at the defaults and the triggers of any table that a name may mean. Source may be nil.
func (u *drawUses) computedOf(name *pg.RangeVar, source *pg.SelectStmt, defaulted func(table *catalog.Relation, column string) bool) (c Computed) {
	recalls := u.Has(effect.Recalls)
	for _, table := range u.Names.Meanings(name) {
		c.InTrigger = c.InTrigger || u.code.makesIDsInTrigger(table)
		for _, column := range table.Columns {
			i := slices.IndexFunc(table.Defaults, func(d catalog.Default) bool { return d.Column == column && !d.Clock })
			if i < 0 || column == table.Key || slices.Contains(c.Columns, column) || !defaulted(table, column) {
				continue
			}
			alone := newAnalysis(u.code.reader, u.Names, &Statement{}, Plan{})
			alone.query(u.code.parseCode("SELECT "+table.Defaults[i].SQL), nil)
			if recalls = recalls || alone.Has(effect.Recalls); c.add(alone) {
				c.Columns = append(c.Columns, column)
			}
		}
	}
	u.addSource(&c, source)
	c.Unordered = c.Unordered || c.draws && recalls // currval would miss a value that was drawn beforehand
	return c
}

func (u *drawUses) addSource(c *Computed, source *pg.SelectStmt) {
	for row, list := range source.GetValuesLists() {
		for place, cell := range list.GetList().GetItems() {
			if u.addExpression(c, cell) {
				c.Cells, c.Unordered = append(c.Cells, [2]int{row, place}), c.Unordered || ast.IsStar(cell)
			}
		}
	}
	for place, target := range source.GetTargetList() {
		if u.addExpression(c, target) {
			c.Outputs, c.Unordered = append(c.Outputs, place), c.Unordered || slices.ContainsFunc(source.GetTargetList(), ast.IsStarTarget)
		}
	}
}

func (u *drawUses) addExpression(c *Computed, value *pg.Node) bool {
	if !u.Meets(ordered) || value.GetAConst() != nil || value.GetParamRef() != nil {
		return false
	}
	alone := newAnalysis(u.code.reader, u.Names, u.statement, Plan{})
	alone.walk(confine.NewLevel(nil), value)
	return c.add(alone)
}

// makesIDsInTrigger reports whether a table or a partition has a trigger that may give each new row a rising id.
func (c code) makesIDsInTrigger(table *catalog.Relation) bool {
	for i := range table.Hooks {
		switch hook := &table.Hooks[i]; {
		case hook.After || hook.Spans != "" || hook.PerStatement || hook.SQL != "" || !strings.Contains(string(hook.On), string(catalog.Insert)):
		case hook.Relation != (catalog.Name{}):
			if child := c.Names.Relations[ast.Name{Schema: hook.Relation.Schema, Name: hook.Relation.Name}]; child != nil && table.Kind == catalog.PartitionedTable && c.makesIDsInTrigger(child) {
				return true
			}
		case c.reader.effectsOf(codeKeyOf(c.Names, nil, hook), func() *finding.Effects { return c.readHook(table, hook) }).Has(effect.MakesIDs):
			return true
		}
	}
	return false
}

// Texts has a computed value for each row of a statement, or nil for NULL.
type Texts [][]byte

func (t Texts) at(row int) string {
	if t[row] == nil {
		return "NULL"
	}
	return pgsql.Literal(string(t[row]))
}

// sql is like that of Rising. PostgreSQL finds an element of jsonb at once, but searches for one of text[].
func (t Texts) sql(row, valueType string) string {
	var list strings.Builder
	elements := json.NewEncoder(&list)
	elements.SetEscapeHTML(false)
	for i, text := range t {
		list.WriteString(terse.Choose(i == 0, "", ","))
		_ = elements.Encode(terse.Choose[any](text == nil, nil, string(text))) // strings always encode
	}
	return fmt.Sprintf("CAST(%s::pg_catalog.jsonb OPERATOR(pg_catalog.->>) CAST(%s OPERATOR(pg_catalog.-) 1 AS pg_catalog.int4) AS %s)", pgsql.Literal("["+list.String()+"]"), row, valueType)
}

// ByCell reports whether a column's default must be computed for just those rows of a VALUES list that take it, since it does more than draw.
func (s *Serials) ByCell(name string) bool {
	return s.Computed.doesMore && s.Lists(name, s.cells) && slices.Contains(s.Computed.Columns, name)
}

// Mixed lists those columns, and the ones that have one of the Computed's Cells in some row, and take an ordered default in another.
func (s *Serials) Mixed() []string {
	return slices.DeleteFunc(slices.Clone(s.given), func(name string) bool {
		place := slices.Index(s.given, name)
		ordered := slices.Contains(s.Columns, name) || slices.Contains(s.Computed.Columns, name)
		return !s.ByCell(name) && (!ordered || !slices.ContainsFunc(s.Computed.Cells, func(at [2]int) bool { return at[1] == place }))
	})
}

// CellsQuery returns a query with the SQL for the value of each of the Computed's Cells, and of
// each DEFAULT of the columns whose defaults it is given. It lists those cells in the order of its rows.
func (p *Plan) CellsQuery(sql string, defaults map[string]string) (_ *Share, asked [][2]int) {
	w, serials := newShareWriter(layoutOfInsert(sql), sql), p.Serials()
	left := serials.Computed.Cells
	for row, span := range w.Items(w.source+1, w.clauses) {
		for place, cell := range w.Items(span[0]+1, span[1]-1) {
			at, start := [2]int{row, place}, terse.Choose(asked == nil, "VALUES", ",")+" (zoneproof.literal("
			switch {
			case len(left) > 0 && left[0] == at:
				left = left[1:]
				w.add(start)
				w.copy(cell[0], cell[1])
			case place < len(serials.given) && defaults[serials.given[place]] != "" && w.isDefault(cell):
				w.add(start + defaults[serials.given[place]])
			default:
				continue
			}
			w.add("))")
			asked = append(asked, at)
		}
	}
	w.SQL = w.text.String()
	return &w.Share, asked
}

// OutputsQuery returns a query for the rows of the source, with the text of each of the Computed's Outputs, and then its type in the first row.
func (p *Plan) OutputsQuery(sql string) *Share {
	w, outputs := newShareWriter(layoutOfInsert(sql), sql), p.Serials().Computed.Outputs
	columns := sourceColumns(outputs[len(outputs)-1] + 1)
	for i, place := range outputs {
		w.add(fmt.Sprintf(`%s zoneproof.exact_text(%s), CASE WHEN pg_catalog.row_number() OVER () OPERATOR(pg_catalog.=) 1
			THEN pg_catalog.format_type(pg_catalog.pg_typeof(%[2]s), -1) END`, terse.Choose(i == 0, "SELECT", ","), columns[place]))
	}
	w.add(" FROM (SELECT * FROM (")
	w.copy(w.source, w.clauses)
	w.add(") AS zoneproof_source OFFSET 0) AS zoneproof_rows (" + strings.Join(columns, ", ") + ")")
	w.SQL = w.text.String()
	return &w.Share
}

func sourceColumns(count int) []string {
	columns := make([]string, count)
	for i := range columns {
		columns[i] = "zoneproof_" + strconv.Itoa(i)
	}
	return columns
}
