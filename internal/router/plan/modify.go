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

func (a *analysis) insert(stmt *pg.InsertStmt, outer *confine.Namespace) confine.RowSource {
	n := a.with(stmt.GetWithClause(), outer)
	defer a.EndWith(stmt.GetWithClause(), n)

	source := a.query(stmt.GetSelectStmt(), n)
	spanning := conflictOf(stmt.GetOnConflictClause(), a.Names.Meanings(stmt.GetRelation()))
	if spanning != nil && outer == nil && !a.InCode {
		spanning.Skips = spanning.Skips && !a.Has(effect.Obliges) // or a WITH query's rows would be skipped too
		a.plan.Conflict = spanning
	} else {
		a.AddIf(spanning != nil, effect.Forgives)
	}
	target := a.open(stmt.GetRelation(), catalog.Insert)
	a.objects.storeInserted(n, stmt, target.relation, source.Columns)
	a.draws.noteDefaults(stmt, source.Columns, outer == nil)
	a.draws.noteAssignedDefaults(stmt.GetRelation(), stmt.GetOnConflictClause().GetTargetList())
	if target.relation != nil {
		value := func(column string) confine.Operand {
			return confine.Operand{Slot: confine.SlotAt(source.Columns, position(target, column, stmt.GetCols(), stmt.GetOverride()))}
		}
		a.Confine(target.key, value(target.relation.Key))
		a.indexes.noteStored(target, value)
	}
	moved := false
	if conflict := stmt.GetOnConflictClause(); conflict != nil {
		// The row in conflict is on the same shard. It has the same key too, unless the arbiter spans shards.
		both := n.Seeing(a.Beside(target.RowSource, target.Aliased("excluded", nil)))
		a.walk(both, conflict.GetWhereClause())
		if len(conflict.GetTargetList()) > 0 {
			a.code.fire(stmt.GetRelation(), catalog.Update, conflict.GetTargetList()...)
		}
		a.copies.lockAssigned(stmt.GetRelation(), conflict.GetTargetList(), true)
		anyKey := spanning != nil && len(conflict.GetTargetList()) > 0
		a.AddIf(anyKey, effect.AnyKey)
		moved = a.assign(both, target, conflict.GetTargetList()) || anyKey
	}
	a.stored.stores = true
	result := a.returning(n.Seeing(target.RowSource), stmt.GetReturningList(), moved)
	// Rows that get their keys from the rows that they are made of stay on those rows' shards.
	if outer == nil && target.relation != nil {
		a.inserted, result.Drivers = target.key, source.Drivers
	}
	return result
}

// position says which of an INSERT's values is for a column, or -1.
func position(target scan, column string, names []*pg.Node, override pg.OverridingKind) int {
	switch {
	case override == pg.OverridingKind_OVERRIDING_USER_VALUE:
		return -1
	case len(names) == 0:
		return slices.Index(target.relation.Columns, column)
	default:
		return slices.IndexFunc(names, func(name *pg.Node) bool { return name.GetResTarget().GetName() == column })
	}
}

func (a *analysis) change(stmt ast.ChangeStmt, from, assignments []*pg.Node, outer *confine.Namespace) confine.RowSource {
	n := a.with(stmt.GetWithClause(), outer)
	defer a.EndWith(stmt.GetWithClause(), n)

	first := a.NextSlot()
	target := a.open(stmt.GetRelation(), terse.Choose(assignments == nil, catalog.Delete, catalog.Update), assignments...)
	a.draws.noteAssignedDefaults(stmt.GetRelation(), assignments)
	a.copies.lockAssigned(stmt.GetRelation(), assignments, false)
	n = n.Seeing(a.from(n, target.RowSource, from))
	a.filter(n, stmt.GetWhereClause(), a.Since(first))
	if a.InCode && target.relation != nil && stmt.GetWhereClause().GetCurrentOfExpr() != nil {
		a.Confine(target.key, confine.Operand{Values: []confine.Constant{confine.AtHand(target.relation.KeyType)}})
	}
	a.stored.stores = a.stored.stores || len(assignments) > 0
	result := a.returning(n, stmt.GetReturningList(), a.assign(n, target, assignments))
	result.Drivers = target.Drivers
	return result
}

// assign analyzes a SET list, and reports whether it may change the key. A new
// key must be on the statement's shard, like every other.
func (a *analysis) assign(n *confine.Namespace, target scan, assignments []*pg.Node) (moved bool) {
	for i, node := range assignments {
		value := node.GetResTarget().GetVal()
		// Each column of SET (a, b) = ... has a copy of the whole source.
		multiple := value.GetMultiAssignRef()
		if multiple.GetColno() > 1 {
			if a.statement.breaksTies { // only the first has been sorted
				multiple.Source = assignments[i-1].GetResTarget().GetVal().GetMultiAssignRef().GetSource()
			}
			a.walk(n, node.GetResTarget().GetIndirection()...)
		} else {
			a.walk(n, node)
		}
		a.objects.storeValue(n, target.relation, node.GetResTarget().GetName(), value)
		a.indexes.noteStored(target, func(column string) confine.Operand {
			if column != node.GetResTarget().GetName() {
				return confine.Operand{}
			}
			return confine.Operand{Values: a.Text.Constants(value, false)}
		})
		if target.relation == nil || node.GetResTarget().GetName() != target.relation.Key {
			continue
		}
		if fields := ast.FieldsOf(multiple.GetSource()); len(fields) == int(multiple.GetNcolumns()) {
			value = fields[multiple.GetColno()-1]
		}
		if source := a.Operand(n, value); source.Slot != target.key {
			a.Confine(a.Require(target.relation, true), source)
			a.Needs[len(a.Needs)-1].Restated = source.Values != nil && target.relation.Uniques != nil
			moved = true
		}
	}
	return moved
}

// returning ends the analysis of any statement that modifies rows. If those
// may have got new keys, nothing is known of what it returns.
func (a *analysis) returning(n *confine.Namespace, targets []*pg.Node, moved bool) confine.RowSource {
	a.Add(effect.Writes)
	a.walk(n, targets...)
	if moved {
		return confine.RowSource{Columns: confine.UnknownColumns()}
	}
	return confine.RowSource{Columns: a.outputs(n, targets, confine.Span{})}
}

func (a *analysis) merge(stmt *pg.MergeStmt, outer *confine.Namespace) confine.RowSource {
	n := a.with(stmt.GetWithClause(), outer)
	defer a.EndWith(stmt.GetWithClause(), n)

	first := a.NextSlot()
	target := a.open(stmt.GetRelation(), catalog.Insert+catalog.Update+catalog.Delete)
	targetSlots := a.Since(first)
	source := a.fromItem(n, stmt.GetSourceRelation())
	sourceSlots := a.Since(targetSlots.End)
	both := n.Seeing(a.Beside(source, target.RowSource))

	keepsTarget, keepsSource := false, false
	for _, node := range stmt.GetMergeWhenClauses() {
		when, seen := node.GetMergeWhenClause(), both
		switch when.GetMatchKind() {
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			keepsTarget, seen = true, n.Seeing(target.RowSource)
		case pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET:
			keepsSource, seen = true, n.Seeing(source)
		default:
		}
		a.mergeAction(seen, target, when)
		a.draws.noteMergedDefaults(stmt.GetRelation(), when)
	}
	a.filter(both, stmt.GetJoinCondition(), confine.JoinedSlots(targetSlots, sourceSlots, keepsTarget, keepsSource))
	a.stored.stores = true
	return a.returning(both, stmt.GetReturningList(), true)
}

func (a *analysis) mergeAction(n *confine.Namespace, target scan, when *pg.MergeWhenClause) {
	a.walk(n, when.GetCondition())
	if when.GetCommandType() != pg.CmdType_CMD_INSERT {
		a.assign(n, target, when.GetTargetList())
		return
	}
	values := when.GetValues()
	a.walk(n, slices.Concat(when.GetTargetList(), values)...)
	if target.relation == nil {
		return
	}
	a.objects.storeRow(n, target.relation, when.GetTargetList(), values)
	key := a.Require(target.relation, true)
	if i := position(target, target.relation.Key, when.GetTargetList(), when.GetOverride()); i >= 0 && i < len(values) && !slices.ContainsFunc(values, ast.IsStar) {
		a.Confine(key, a.Operand(n, values[i]))
	}
}
