package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// A sharded table's column of type oid holds its own shard's numbers, as TG_RELID does, and the result of a function with that type.
// Each mention of one counts as an own number (see objects.go), until it turns out to be compared, made a name, or put in another such place.

// ErrOwnNumber refuses an OID that would be one shard's.
var ErrOwnNumber = sqlerr.Unsupported("an OID as a number, off shard 0,",
	"Each shard has its own OIDs. Cast the value to regclass or the like, or change its column's type to that, and give names in place of numbers.")

const firingTable = "tg_relid"

// noteNumberColumn follows the mention of a column, a star, a whole row or a variable.
func (o *objectUses) noteNumberColumn(n *confine.Namespace, ref *pg.ColumnRef) {
	name := ast.NameOf(ref.GetFields())
	o.metObjects = o.metObjects || o.frame.holdsObject(name)
	if f := o.frame; f != nil && f.holdsNumber(name) {
		o.metObjects = true
		o.noteOwnNumber(ref)
		return
	}
	if !o.metNumbers || o.frame != nil && o.frame.variables[name.Schema] != nil {
		return
	}
	if slices.ContainsFunc(o.mentioned(n, ref), func(c confine.Column) bool { return isOwnNumber(c.Lineage()) }) {
		o.noteOwnNumber(ref)
	}
}

// mentioned returns the column that a reference means, or those of its star or its whole row.
func (o *objectUses) mentioned(n *confine.Namespace, ref *pg.ColumnRef) []confine.Column {
	name, columns := ast.NameOf(ref.GetFields()), []confine.Column{{Holds: func() confine.Lineage { return o.lineageOfColumn(n, ref) }}}
	if name.Name == "" {
		columns = o.ExpandStar(n, &pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: ref}})
	} else if _, owner := o.Resolve(n, ref); owner == nil && name.Schema == "" && !confine.SystemColumns[name.Name] {
		columns, _ = o.Qualifier(n, &pg.ColumnRef{Fields: []*pg.Node{pg.MakeStrNode(name.Name), pg.MakeAStarNode()}})
	}
	return terse.Choose(o.Spend(len(columns)), columns, nil)
}

func (f *frame) holdsNumber(name ast.Name) bool {
	if name.Schema != "" {
		return f.variables[name.Schema] != nil && f.variables[name.Schema].record && catalogNumbers[name.Name] != nil
	}
	return name.Name == firingTable || f.variables[name.Name] != nil && f.variables[name.Name].number
}

// holdsObject is true of a variable of a type such as regclass. The frame may be nil.
func (f *frame) holdsObject(name ast.Name) bool {
	return f != nil && name.Schema == "" && f.variables[name.Name] != nil && f.variables[name.Name].object
}

// catalogNumbers has the columns of type oid in the system catalogs that describe users' objects.
var catalogNumbers = func() map[string]func() confine.Lineage {
	columns := map[string]func() confine.Lineage{}
	for name := range terse.SetOf(`oid adrelid attrelid atttypid confrelid conindid connamespace conrelid contypid enumtypid indexrelid indrelid inhparent inhrelid
		nspowner objid objoid pronamespace proowner prorettype refobjid relfilenode relnamespace relowner reltoastrelid reltype seqrelid
		tgconstraint tgfoid tgrelid typarray typbasetype typelem typnamespace typowner typrelid`) {
		columns[name] = holdsOwnNumbers
	}
	return columns
}()

// noteCatalogNumbers takes the columns of a system relation. They count as own numbers only once they are cast, stored or
// given out, since queries of the catalogs mention them everywhere. Those that use no sharded table run on shard 0, and are spared the search.
func (o *objectUses) noteCatalogNumbers(columns []confine.Column) {
	columns[0].Parts = catalogNumbers
	o.metObjects = o.metObjects || o.frame != nil || len(o.Needs) > 0
}

// givesCatalogNumber takes the outputs of a statement that reads the catalogs.
func givesCatalogNumber(columns []confine.Column) bool {
	return slices.ContainsFunc(columns, func(c confine.Column) bool { return c.Parts["oid"] != nil || isOwnNumber(c.Lineage()) })
}

func isOwnNumber(l confine.Lineage) bool { return l.Object && l.Number }

// noteCopiedNumbers follows the table of a COPY TO, and takes its list of columns.
func (o *objectUses) noteCopiedNumbers(columns []confine.Column, listed []*pg.Node) {
	for _, c := range columns {
		named := func(name *pg.Node) bool { return name.GetString_().GetSval() == c.Name }
		o.AddIf(o.metNumbers && isOwnNumber(c.Lineage()) && (listed == nil || slices.ContainsFunc(listed, named)), effect.CopiesNumbers)
	}
}

// noteQueriedNumbers follows the query of a COPY TO. The plain columns of one that gives all of a sharded table count as those of the table's own COPY.
func (o *objectUses) noteQueriedNumbers(query *pg.SelectStmt) {
	from := query.GetFromClause()
	plain := &pg.SelectStmt{TargetList: query.GetTargetList(), FromClause: from, LimitOption: query.GetLimitOption(), Op: query.GetOp()}
	if len(o.ownNumbers) == 0 || len(from) != 1 || from[0].GetRangeVar() == nil || !proto.Equal(query, plain) {
		return
	}
	if tables := o.Names.Meanings(from[0].GetRangeVar()); len(tables) != 1 || tables[0].Key == "" {
		return
	}
	for _, output := range query.GetTargetList() {
		if value := output.GetResTarget().GetVal(); value.GetColumnRef() != nil && o.ownNumbers[ast.Unwrap(value)] {
			o.excuseNumbers(value)
			o.Add(effect.CopiesNumbers)
		}
	}
}

// noteNumberCall takes any call.
func (o *objectUses) noteNumberCall(n *confine.Namespace, call *pg.FuncCall) {
	name := ast.NameOf(call.GetFuncname())
	switch users := o.Names.Candidates(name); {
	case users != nil:
		for _, f := range users {
			if o.metObjects = o.metObjects || f.Gives != ""; f.Gives == catalog.AsNumber {
				o.noteOwnNumber(call)
			}
		}
		for i, p := range users[0].Params {
			if p.Holds != "" && len(users) == 1 { // its body is held to the same rules
				o.excuseNumbers(argumentFor(users[0], i, call.GetArgs()))
			}
		}
		o.passObjects(n, users, call.GetArgs())
	case readsCatalog(name.Builtin()):
		o.excuseNumbers(call.GetArgs()...)
		if objects := call.GetArgs()[:min(len(call.GetArgs()), objectArguments(name.Builtin()))]; o.frame != nil && len(objects) > 0 {
			o.takeForObject(o.lineageOf(n, objects...))
		}
	case o.metObjects && !passingFunctions[name.Builtin()] && name.Builtin() != "count" && !objectTypes[name.Builtin()] &&
		slices.ContainsFunc(call.GetArgs(), func(arg *pg.Node) bool { return isOwnNumber(o.lineageOf(n, arg)) }),
		o.metObjects && (strings.Contains(name.Builtin(), "oid") || strings.HasSuffix(name.Builtin(), "send")) && o.lineageOf(n, call.GetArgs()...).Object:
		o.noteOwnNumber(call)
	}
}

// passObjects takes the arguments of a call, and the functions that it may mean.
func (o *objectUses) passObjects(n *confine.Namespace, users []*catalog.Function, args []*pg.Node) {
	exact := slices.DeleteFunc(slices.Clone(users), func(f *catalog.Function) bool {
		return len(args) != len(slices.DeleteFunc(slices.Clone(f.Params), func(p catalog.Param) bool { return !f.Procedure && !isInput(p) }))
	})
	for _, f := range terse.Choose(len(exact) > 0, exact, users) {
		for i, p := range f.Params {
			if isOID(p.Holds) && isInput(p) {
				o.takeForObject(o.lineageOf(n, terse.Choose(p.Mode == "v", args[min(i, len(args)):], []*pg.Node{argumentFor(f, i, args)})...))
			}
		}
	}
}

// isOID is false of the form of a row that has one.
func isOID(form catalog.OIDForm) bool { return form == catalog.AsNumber || form == catalog.AsObject }

// takeForObject takes the lineage of a value that PostgreSQL makes an object, or an oid.
func (o *objectUses) takeForObject(l confine.Lineage) {
	l.Object, o.metObjects = true, true
	o.meetObjects(l)
}

func (o *objectUses) excuseNumbers(nodes ...*pg.Node) {
	for _, node := range nodes {
		if node != nil {
			delete(o.ownNumbers, ast.Unwrap(node))
		}
	}
}

// passNumbers follows a query in FROM, whose plain columns count again where the outer one mentions them.
func (o *objectUses) passNumbers(node *pg.Node) {
	query := node.GetSelectStmt()
	if o.InCode || query.GetGroupClause() != nil || query.GetDistinctClause() != nil || query.GetSortClause() != nil {
		return
	}
	for _, output := range query.GetTargetList() {
		if value := output.GetResTarget().GetVal(); value.GetColumnRef() != nil && (ast.IsStar(value) || o.objectNames[outputLabel(value)]) {
			o.excuseNumbers(value)
		}
	}
}

// store follows the walk of a value for a sharded table's column. One that holds OIDs takes the shard's own numbers, and not a client's.
func (o *objectUses) store(table *catalog.Relation, column string, value *pg.Node, holds func() confine.Lineage) {
	switch {
	case table == nil || value == nil:
	case slices.Contains(table.Objects, column) || slices.Contains(table.Numbers, column):
		o.excuseNumbers(value)
		o.takeForObject(holds())
	case !o.metObjects:
	case slices.Contains(table.Integers, column) && holds().Object, isOwnNumber(holds()): // PostgreSQL casts it unasked
		o.noteOwnNumber(ast.Unwrap(value))
	}
}

func (o *objectUses) storeValue(n *confine.Namespace, table *catalog.Relation, column string, value *pg.Node) {
	o.store(table, column, value, func() confine.Lineage { return o.lineageOf(n, value) })
}

// storeRow takes one row of an INSERT, and its list of columns if it has one.
func (o *objectUses) storeRow(n *confine.Namespace, table *catalog.Relation, names, values []*pg.Node) {
	for i := 0; (o.metObjects || table != nil && len(table.Objects)+len(table.Numbers) > 0) && i < len(values); i++ {
		o.storeValue(n, table, insertedColumn(table, names, i), values[i])
	}
}

func (o *objectUses) storeInserted(n *confine.Namespace, stmt *pg.InsertStmt, table *catalog.Relation, source []confine.Column) {
	if !o.metObjects {
		return
	}
	query := stmt.GetSelectStmt().GetSelectStmt()
	for _, row := range query.GetValuesLists() {
		o.storeRow(n, table, stmt.GetCols(), row.GetList().GetItems())
	}
	for i := 0; query.GetValuesLists() == nil && i < len(source); i++ {
		value := stmt.GetSelectStmt() // a star or a set operation has no one expression for the column
		if outputs := query.GetTargetList(); len(outputs) == len(source) {
			value = outputs[i].GetResTarget().GetVal()
		}
		o.store(table, insertedColumn(table, stmt.GetCols(), i), value, source[i].Lineage)
	}
}

// retype follows the walk of ALTER COLUMN TYPE, which casts the column, or what USING gives, unasked.
func (o *objectUses) retype(n *confine.Namespace, table *catalog.Relation, column string, to *pg.ColumnDef) {
	l, typeName := o.storedColumn(column, table)(), ast.NameOf(to.GetTypeName().GetNames()).Builtin()
	if using := to.GetRawDefault(); using != nil {
		l = o.lineageOf(n, using)
	}
	if takes := objectTypes[typeName] || typeName == "oid"; takes && l.Foreign || !takes && numberTypes[typeName] && l.Object {
		o.RefuseIfSharded(terse.Choose(table.Key != "" || table.Reference, ErrOwnNumber, nil))
	}
}

func insertedColumn(table *catalog.Relation, names []*pg.Node, position int) string {
	switch {
	case position < len(names):
		return names[position].GetResTarget().GetName()
	case names == nil && table != nil && position < len(table.Columns):
		return table.Columns[position]
	}
	return ""
}
