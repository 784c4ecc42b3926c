package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
)

// from adds the items of a FROM clause to rows.
func (a *analysis) from(n *confine.Namespace, rows confine.RowSource, items []*pg.Node) confine.RowSource {
	for _, item := range items {
		rows = a.Beside(rows, a.fromItem(n.Seeing(rows), item))
	}
	return rows
}

// fromItem is given the namespace that a LATERAL item sees.
func (a *analysis) fromItem(n *confine.Namespace, node *pg.Node) confine.RowSource {
	switch item := node.GetNode().(type) {
	case *pg.Node_RangeVar:
		v := item.RangeVar
		if columns, ok := a.UseCTE(n, v); ok {
			return confine.RowSource{Columns: columns}.Aliased(v.GetRelname(), v.GetAlias())
		}
		return a.open(v, catalog.Select).RowSource
	case *pg.Node_RangeTableSample:
		sample := item.RangeTableSample
		a.walk(n, append(sample.GetArgs(), sample.GetRepeatable())...)
		rows := a.fromItem(n, sample.GetRelation())
		a.system.noteSample(sample, rows)
		return rows
	case *pg.Node_RangeSubselect:
		sub := item.RangeSubselect
		rows := a.query(sub.GetSubquery(), terse.Choose(sub.GetLateral(), n, n.Seeing(confine.RowSource{})))
		a.objects.passNumbers(sub.GetSubquery())
		a.system.passRowVersions(sub.GetSubquery(), rows.Columns)
		return rows.Aliased("", sub.GetAlias())
	case *pg.Node_JoinExpr:
		return a.join(n, item.JoinExpr)
	}
	a.walk(confine.NewLevel(n), node)
	if rows, found := a.draws.eachShard(node.GetRangeFunction()); found {
		return rows
	}
	var alias *pg.Alias
	if function, ok := ast.Unwrap(node).(interface{ GetAlias() *pg.Alias }); ok {
		alias = function.GetAlias()
	}
	if node.GetRangeFunction() != nil {
		a.functionItems = append(a.functionItems, alias)
	}
	if alias != nil && a.Names.IsSeries(node.GetRangeFunction()) {
		form := func() string { return a.formOf(n, node.GetRangeFunction().GetFunctions()[0].GetList().GetItems()[0]) }
		return confine.RowSource{Columns: []confine.Column{{Name: alias.GetAliasname(), Time: form}}}.Aliased("", alias)
	}
	results := confine.Column{Gap: true}
	if calls := node.GetRangeFunction().GetFunctions(); calls != nil {
		results.Holds = func() confine.Lineage { return a.objects.lineageOf(n, calls...) }
		results.Time = func() string { return a.formOf(n, calls...) }
	}
	rows := confine.RowSource{Columns: []confine.Column{results}}.Aliased("", alias)
	rows.Columns[0].Parts = a.objects.resultParts(n, node) // its table has the same slice
	return rows
}

// scan is one mention of a table. Only a sharded one has a relation and a key.
type scan struct {
	confine.RowSource
	relation *catalog.Relation
	key      confine.Slot
}

func (a *analysis) open(v *pg.RangeVar, events catalog.Events, assigned ...*pg.Node) scan {
	var s scan
	r := a.Relation(v)
	if a.code.fire(v, events, assigned...); a.locking {
		a.code.meetUpdatePolicies(v, map[*catalog.Relation]bool{})
	}
	if slices.ContainsFunc(a.Names.Meanings(v), func(r *catalog.Relation) bool { return r.UserTypes }) {
		a.Add(effect.UserTypes)
		a.objects.storedTypes = true
	}
	switch {
	case r == nil && a.statistics.noteStatisticsView(v):
	case r == nil && ast.IsSystemRelation(v) && a.PerShard && events == catalog.Select: // each shard tells of its own
		a.statistics.hideOwn(v)
	case r == nil && ast.IsSystemRelation(v):
		a.statistics.hideOwn(v)
		a.statistics.noteShardsColumns(v)
		a.system.catalogs++
		a.Add(effect.PrefersHome, effect.OneShard, effect.Unsharded)
	case r == nil:
		a.Add(effect.NeedsHome, effect.UnknownRelation, effect.Unsharded)
	case r.ReadsSharded && events == catalog.Select:
		return scan{RowSource: a.inline(r).Aliased(v.GetRelname(), v.GetAlias())}
	case r.ReadsSharded:
		a.refuseView(r)
	case r.Stride != 0:
		a.draws.readSequence(r)
	case r.Reference:
		a.copies.useCopies(v, events, a.system.physical)
	case r.Key == "":
		a.Add(effect.NeedsHome, effect.Unsharded)
	default:
		s.relation, s.key = r, a.Require(r, events == catalog.Insert)
		s.Drivers = []confine.Slot{s.key}
	}
	if s.Columns = a.columnsOf(r, s.key); s.relation != nil {
		a.indexes.addIndexed(&s, events)
	} else if r == nil && ast.IsSystemRelation(v) {
		a.objects.noteCatalogNumbers(s.Columns)
	}
	if s.RowSource = s.Aliased(v.GetRelname(), v.GetAlias()); r != nil && v.GetAlias() == nil {
		s.Tables[0].Schema = r.Schema
	}
	s.Tables[0].Sharded = s.relation != nil
	return s
}

func (a *analysis) columnsOf(r *catalog.Relation, key confine.Slot) []confine.Column {
	switch {
	case r == nil || !a.Spend(len(r.Columns)):
		return []confine.Column{{Gap: true, Holds: holdsStored}}
	case len(r.Columns) == 0:
		return append(confine.UnknownColumns(), confine.Column{Name: r.Key, Slot: key})
	}
	columns := make([]confine.Column, len(r.Columns))
	for i, name := range r.Columns {
		columns[i] = confine.Column{Name: name, Slot: terse.Choose(name == r.Key, key, confine.NoSlot), Holds: a.objects.storedColumn(name, r)}
		columns[i].Time = func() string { return storedForm(r, name) }
	}
	return columns
}

func (a *analysis) join(n *confine.Namespace, join *pg.JoinExpr) confine.RowSource {
	kind := join.GetJointype()
	keepsLeft := kind == pg.JoinType_JOIN_LEFT || kind == pg.JoinType_JOIN_FULL
	keepsRight := kind == pg.JoinType_JOIN_RIGHT || kind == pg.JoinType_JOIN_FULL

	first := a.NextSlot()
	left := a.fromItem(n, join.GetLarg())
	leftSlots := a.Since(first)
	right := a.fromItem(n.Seeing(a.Beside(n.RowSource, left)), join.GetRarg())
	filtered := confine.JoinedSlots(leftSlots, a.Since(leftSlots.End), keepsLeft, keepsRight)
	if keepsLeft {
		right.Drivers = nil
	}
	if keepsRight {
		left.Drivers = nil
	}

	rows := a.Beside(left, right)
	a.code.runOperators(n, join)
	a.filter(n.Seeing(rows), join.GetQuals(), filtered)
	if names, known := a.UsingNames(join, left.Columns, right.Columns); !known {
		rows.Columns = confine.UnknownColumns()
	} else if len(names) > 0 {
		rows.Columns = a.joinUsing(names, left.Columns, right.Columns, filtered)
		if alias := join.GetJoinUsingAlias(); alias != nil {
			rows.Tables = append(rows.Tables, confine.Table{Name: alias.GetAliasname(), Columns: rows.Columns[:len(names)]})
		}
	}
	if join.GetAlias() != nil {
		return rows.Aliased("", join.GetAlias())
	}
	return rows
}

// joinUsing returns the merged columns, and then the others.
func (a *analysis) joinUsing(names []string, left, right []confine.Column, filtered confine.Span) []confine.Column {
	merged := make([]confine.Column, len(names))
	for i, name := range names {
		var l, r confine.Slot
		merged[i].Holds = a.objects.mixedColumns(a.NamedColumn(left, name), a.NamedColumn(right, name))
		l, left = a.Take(left, name)
		r, right = a.Take(right, name)
		a.Equate(confine.Equality{Left: confine.Operand{Slot: l}, Right: confine.Operand{Slot: r}}, filtered)
		merged[i].Name = name
		// A merged column is that of a side whose every row may appear.
		if a.Slots[l].KeyType != "" && a.Slots[l].KeyType == a.Slots[r].KeyType {
			merged[i].Slot = terse.Choose(filtered.Has(r), l, terse.Choose(filtered.Has(l), r, confine.NoSlot))
		}
	}
	return slices.Concat(merged, left, right)
}

// filter analyzes a condition that drops the rows of the filtered slots.
func (a *analysis) filter(n *confine.Namespace, condition *pg.Node, filtered confine.Span) {
	a.walk(n, condition)
	for _, e := range a.Equalities(n, condition) {
		a.Equate(e, filtered)
	}
}
