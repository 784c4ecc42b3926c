package plan

import (
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/terse"
)

// variable is a parameter or a variable of users' code. All that share a name
// in one body are one.
type variable struct {
	// Its value can be traced if it has a key's type or a table's, or is a record.
	keyType catalog.KeyType
	rowType *catalog.Relation
	array   bool
	record  bool
	// number is set if it has the type oid, and object for regclass and the like.
	number, object bool
	// integer and takesOIDs are also set for arrays of such types, and for a column's type.
	integer, takesOIDs bool
	// numberFields are those of a record that have been given what may be a client's number.
	numberFields []string
	// time is the form of its type, if that may hold a time.
	time string
	// cutBy is set if it has the type of that table's key, and that cuts trailing spaces.
	cutBy *catalog.Relation
	// outermost is set if the whole body sees it.
	outermost bool

	initial  []confine.Constant
	assigned []assignment
}

// assignment gives a variable, or one of its fields, a query's row.
type assignment struct {
	field string
	row   []cell
}

// cell is a column of such a row. Its values are nil if unknown.
type cell struct {
	name   string
	values []confine.Constant
	// form is as in made_times.go.
	form string
}

// reference is a variable, or one of its fields.
type reference struct {
	variable *variable
	field    string
}

func (r reference) assign(row []cell) {
	if r.variable != nil {
		r.variable.assigned = append(r.variable.assigned, assignment{r.field, row})
	}
}

func (f *frame) refer(r reference) []confine.Constant {
	f.references = append(f.references, r)
	return []confine.Constant{{Origin: confine.FromVariable, Index: len(f.references) - 1}}
}

// lookup resolves a dotted name, whose first part may be a label.
func (f *frame) lookup(parts []string) reference {
	for i, part := range parts {
		if v := f.variables[part]; v != nil {
			return reference{v, append(parts[i+1:len(parts):len(parts)], "")[0]}
		}
	}
	return reference{}
}

// declare merges a variable with any of the same name, and forgets their types if those differ.
func (f *frame) declare(name string, v variable) {
	switch old := f.variables[name]; {
	case old == nil:
		f.variables[name] = &v
	case old.keyType != v.keyType || old.rowType != v.rowType || old.record != v.record || old.array != v.array || old.cutBy != v.cutBy:
		*old = variable{time: terse.Choose(old.time+v.time != "" || old.record || v.record, unknownType, ""), assigned: old.assigned}
	case old.time != v.time:
		old.time = unknownType
	}
}

// trace replaces variables with all the values that they can have, as keys of a type.
func (f *frame) trace(values []confine.Constant, keyType catalog.KeyType, seen map[reference]bool) (all []confine.Constant, traced bool) {
	for _, c := range values {
		if (c.Cast != "" && c.Cast != keyType) || !f.caller.Spend(1) {
			return nil, false
		}
		if c.Origin != confine.FromVariable {
			all = append(all, c)
			continue
		}
		r := f.references[c.Index]
		if c.Negated || c.Array != r.variable.array {
			return nil, false
		}
		found, ok := f.traceReference(r, keyType, seen)
		if !ok {
			return nil, false
		}
		all = append(all, found...)
	}
	return confine.WithCast(all, keyType), true
}

func (f *frame) traceReference(r reference, keyType catalog.KeyType, seen map[reference]bool) ([]confine.Constant, bool) {
	v := r.variable
	switch {
	case seen[r]:
		return nil, true
	case r.field == "" && (v.keyType != keyType || (v.array && len(v.assigned) > 0)),
		r.field != "" && !v.record && (v.rowType == nil || v.rowType.Key != r.field || v.rowType.KeyType != keyType):
		return nil, false
	}
	seen[r] = true
	values := slices.Clone(v.initial)
	for _, a := range v.assigned {
		if a.field == "" || a.field == r.field {
			source := f.source(r, a)
			if source == nil || f.mayCut(r, a, source) {
				return nil, false
			}
			values = append(values, source...)
		}
	}
	return f.trace(values, keyType, seen)
}

// cutBy returns the table whose key's type a traced reference has, if that cuts trailing spaces.
func (r reference) cutBy() *catalog.Relation {
	if table := r.variable.rowType; r.field != "" && table != nil && table.KeyCuts {
		return table
	}
	return r.variable.cutBy
}

// mayCut reports whether the type of a reference could make another key of the values that it is assigned.
// It keeps a key that was read from a row, or that had the same type before.
func (f *frame) mayCut(r reference, a assignment, values []confine.Constant) bool {
	table := r.cutBy()
	if table == nil || slices.ContainsFunc(a.row, func(c cell) bool { return c.name == table.Key }) {
		return false
	}
	return slices.ContainsFunc(values, func(c confine.Constant) bool {
		return c.Origin != confine.FromRow && (c.Origin != confine.FromVariable || f.references[c.Index].cutBy() != table)
	})
}

// source returns what an assignment gives to a reference, or nil if that is unknown.
func (f *frame) source(r reference, a assignment) []confine.Constant {
	v, position := r.variable, 0
	switch {
	case a.field != "" && v.record: // the field's type is unknown
		return nil
	case a.field == r.field:
	case len(a.row) == 1 && a.row[0].name == wholeValue:
		return f.copiedField(r, a.row[0].values)
	case v.record:
		position = slices.IndexFunc(a.row, func(c cell) bool { return c.name == r.field || c.name == "" })
		if position >= 0 && a.row[position].name == "" {
			return nil
		}
	default:
		position = slices.Index(v.rowType.Columns, r.field)
	}
	if position < 0 || position >= len(a.row) {
		return nil
	}
	return a.row[position].values
}

// wholeValue names the one cell of x := expression, which for a record is a whole row.
const wholeValue = "\x00"

func (f *frame) copiedField(to reference, values []confine.Constant) (fields []confine.Constant) {
	for _, c := range values {
		if c.Origin != confine.FromVariable {
			return nil
		}
		from := f.references[c.Index]
		if from.field != "" || (!to.variable.record && from.variable.rowType != to.variable.rowType) {
			return nil
		}
		fields = append(fields, f.refer(reference{from.variable, to.field})...)
	}
	return fields
}
