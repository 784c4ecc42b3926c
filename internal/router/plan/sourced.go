package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
)

// Sourcing says where a write reads other tables or draws from sequences. Package execute/sourced can do that beforehand.
type Sourcing uint8

// The places.
const (
	// Unsourced does neither, or has an effect that might tie its reading to its writing.
	Unsourced Sourcing = iota
	// ByQuery is an INSERT of a query's rows.
	ByQuery
	// ByCells is an INSERT of a VALUES list.
	ByCells
	// BySearch is an UPDATE, a DELETE or a SELECT that locks.
	BySearch
)

// Sourcing matters only for a statement that has no route.
func (p *Plan) Sourcing() Sourcing {
	switch p.Tag { // not an EXPLAIN, a cursor or a COPY of one
	case "INSERT", "UPDATE", "DELETE", "SELECT":
		return p.placement.sourcing
	}
	return Unsourced
}

var (
	// separableText has what such a statement's own text may do. Its code is judged with the part that runs it.
	separableText = effect.Of(effect.Writes, effect.RepeatsEdits, effect.CallsPure, effect.CallsVolatile, effect.NamesTransaction,
		effect.Clock, effect.GivenClock, effect.HidesStart, effect.DefaultClock, effect.MayFill, effect.UserTypes, effect.GivesObjects,
		effect.TakesObjects, effect.KeyParams, effect.SortsLocks, effect.LeavesRounding)
	// entangling effects let one part reach the other by more than its rows.
	entangling = effect.Of(effect.Dynamic, effect.Declared, effect.TransactionLock, effect.Recalls, effect.GivesOwnNumber,
		effect.ReadsRowVersion, effect.LeavesTies)
)

// CallsReader says that a statement calls users' functions, none of them volatile, and that a table may be read with its snapshot.
func CallsReader(effects effect.Set) bool {
	return effects.Has(effect.Opaque) && !effects.Has(effect.CallsVolatile) && effects.Meets(effect.Of(effect.SharesSnapshot, effect.Unsharded))
}

// sourcingOf comes once a statement has been placed.
func sourcingOf(f *finding.Findings, node *pg.Node) Sourcing {
	var ofCode effect.Set
	ofCode.Inherit(f.Set)
	ofText := f.Without(ofCode)
	listsReaders := len(node.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetValuesLists()) > 0 && CallsReader(f.Set)
	if listsReaders && !f.Has(effect.CodeWrites) {
		ofText.Remove(effect.Opaque)
	}
	if !f.Has(effect.Writes) || !ofText.Within(separableText) || f.Meets(entangling) || f.Refusal != nil || f.PerShard || len(f.Settings) > 0 {
		return Unsourced
	}
	insert := node.GetInsertStmt()
	change, _ := ast.Unwrap(node).(ast.ChangeStmt)
	switch source := insert.GetSelectStmt().GetSelectStmt(); {
	case len(node.GetSelectStmt().GetLockingClause()) > 0, change != nil && hasSource(f, node, change.GetRelation()):
		return BySearch
	case len(source.GetValuesLists()) > 0 && !IsBareList(source): // whose keys are known only once it is sorted
	case len(source.GetValuesLists()) > 0 && (listsReaders || hasSource(f, node, insert.GetRelation())):
		return ByCells
	case source == nil || !hasSource(f, node, insert.GetRelation()):
		return Unsourced
	}
	return ByQuery
}

func hasSource(f *finding.Findings, write *pg.Node, target *pg.RangeVar) bool {
	return ast.Holds(write, func(m proto.Message) bool {
		table, named := m.(*pg.RangeVar)
		call, _ := m.(*pg.FuncCall)
		return named && table != target && len(f.Names.Meanings(table)) > 0 || ast.NameOf(call.GetFuncname()).Builtin() == "nextval"
	})
}
