package plan

import (
	"errors"
	"slices"

	"zoneproof/internal/footprint"
)

// reach is what a statement or its code uses besides the rows of its keys.
type reach uint32

const (
	reachesUnsharded reach = 1 << iota
	// reachesAnyKey is for code that stores a row under a key that it computes.
	reachesAnyKey
	// reachesCallersKey is for code that is declared to keep to that.
	reachesCallersKey
	// reachesCommit is for a trigger that may run as late as that.
	reachesCommit
	// writesIfAnalyzed is for the EXPLAIN of a statement that writes or locks.
	writesIfAnalyzed
	// readsCopies and writesCopies are for reference tables.
	readsCopies
	writesCopies
	// watchesCopies is for the code of sharded rows to which their writes cascade, if it reads one.
	watchesCopies
	// locksCopies is for their FOR UPDATE. The next two add NOWAIT and SKIP LOCKED.
	locksCopies
	locksCopiesAtOnce
	skipsLockedCopies
	// catchesCopies is for a write or such a lock in code that has an exception handler.
	catchesCopies
	// cascadesToCode is for any code of sharded rows to which their writes cascade, and cascadesToHome for such as needs shard 0.
	cascadesToCode
	cascadesToHome
	// leavesTies is for a subquery in the statement's own text that could show their order, but not with a longer ORDER BY.
	leavesTies
	// readsQueryText is for current_query.
	readsQueryText
	// hookUsesTables is for a trigger, a check or the like that does, and usesTablesAfterRows for one that runs once all rows are changed.
	hookUsesTables
	usesTablesAfterRows
	// cascadesToTables is for one that a cascade runs.
	cascadesToTables
)

func (f *frame) noteReturned(value phrase) {
	f.returnsOther = f.returnsOther || !value.without("new", "old", "null", "coalesce", "(", ",", ")").empty()
}

// mayChangeKey reports whether a trigger may give its row a key that the statement doesn't name.
func (f *frame) mayChangeKey() bool {
	if f.table.Key == "" || !f.shadowsColumns {
		return false
	}
	return f.returnsOther || slices.ContainsFunc([]string{"new", "old"}, func(row string) bool {
		keys, traced := f.trace(f.refer(reference{f.variables[row], f.table.Key}), f.table.KeyType, map[reference]bool{})
		return !traced || slices.ContainsFunc(keys, func(key constant) bool { return key.origin != fromRow })
	})
}

func (e *effects) useTables(marks ...uint32) { e.tables = withTables(e.tables, marks...) }

// withTables stops adding once there are too many for a footprint.
func withTables(tables []uint32, marks ...uint32) []uint32 {
	for _, mark := range marks {
		if len(tables) <= footprint.MaxTables && !slices.Contains(tables, mark) {
			tables = append(tables, mark)
		}
	}
	return tables
}

// knownTables stands for any table unless all of the statement's code and views have been followed.
func (a *analysis) knownTables() footprint.Tables {
	if a.dynamic || a.perShard || a.refusal != nil || a.reach&(reachesUnsharded|reachesCallersKey|writesCopies) != 0 {
		return footprint.Tables{}
	}
	return footprint.TablesOf(a.names.version, a.tables)
}

// AnalyzesWrite reports whether a statement is the EXPLAIN ANALYZE of one that writes or locks.
func (p *Plan) AnalyzesWrite() bool {
	return p.Explain.Analyze && p.placement.reach&writesIfAnalyzed != 0
}

// MayLock reports whether a statement may take an advisory or a table lock on purpose.
// A transaction that has only those on a shard has written nothing there.
func (p *Plan) MayLock() bool { return p.Kind == Lock || p.TransactionLock || p.placement.locks }

// Defers reports whether a statement may leave a trigger to run at the commit.
func (p *Plan) Defers() bool { return p.placement.reach&reachesCommit != 0 }

// footprint is given the keys that were collected, and why one shard won't do for them.
func (p *Plan) footprint(keys *keySet, refusal error) footprint.Footprint {
	place, rows := &p.placement, keys.rows
	switch {
	case p.Kind == DDL: // on sharded tables, its locks and the catalog's version keep the order
		return footprint.Unsharded
	case p.Kind == Lock || p.Kind == Maintenance:
		return footprint.Footprint{}
	case p.usesAnyKey(keys, refusal):
		rows = footprint.Everything
	case place.reach&reachesUnsharded != 0,
		place.reach&readsCopies != 0 && rows.Empty(): // any mark overlaps their writers'
		rows.Add(&footprint.Unsharded)
	}
	rows.Tables = place.tables
	return rows
}

// usesAnyKey reports whether a statement may use keys that were not collected.
func (p *Plan) usesAnyKey(keys *keySet, refusal error) bool {
	place := &p.placement
	return refusal != nil && !errors.Is(refusal, errKeysApart) && !errors.Is(refusal, errKeyAwayFromHome) ||
		keys.padded && p.MayWrite() || p.Dynamic || place.everywhere || place.reach&(reachesAnyKey|writesCopies) != 0 ||
		place.reach&reachesCallersKey != 0 && !keys.found
}
