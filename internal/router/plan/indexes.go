package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/wire"
)

// A column with a global index is a slot like a key. If it can be confined to some constants,
// its table's key can be confined to the keys of the rows that have those. Nobody knows these
// keys, but the index knows their shards.

// indexedSlot is such a column in one mention of its table.
type indexedSlot struct {
	index *catalog.Index
	slot  confine.Slot
	// key is that mention's.
	key confine.Slot
}

// indexGroup is constants that are compared with, or stored in, an indexed column.
type indexGroup struct {
	keyGroup
	index uint32
	async bool
}

// indexUses has the columns with a global index that a query reads, and the values that it stores in any.
type indexUses struct {
	*finding.Findings
	indexed, stored []indexedSlot
}

// addIndexed gives slots to the indexed columns of a table that is read or changed.
func (u *indexUses) addIndexed(s *scan, events catalog.Events) {
	if u.InCode || events == catalog.Insert {
		return
	}
	for i := range s.relation.Indexes {
		index := &s.relation.Indexes[i]
		at := slices.IndexFunc(s.Columns, func(c confine.Column) bool { return c.Name == index.Column })
		if at < 0 || !index.Ready && !index.Filled {
			continue
		}
		own := u.NewSlot(index.Type)
		u.Slots[own].Changes = events != catalog.Select
		s.Columns[at].Slot, u.indexed = own, append(u.indexed, indexedSlot{index, own, s.key})
	}
}

// noteStored is told what a statement puts into a column. It is only a guess at the entries
// that the shard will ask for, so that they can be written before any row is locked.
func (u *indexUses) noteStored(target scan, value func(column string) confine.Operand) {
	if u.InCode || target.relation == nil {
		return
	}
	for i := range target.relation.Indexes {
		index := &target.relation.Indexes[i]
		if stored := u.Derive(value(index.Column)); stored != confine.NoSlot && !index.Async {
			u.stored = append(u.stored, indexedSlot{index: index, slot: stored})
		}
	}
}

// placeIndexes follows the rest of the placement. Driver is noSlot unless the statement scatters.
func (u *indexUses) placeIndexes(place *placement, confined []*confine.Seed, driver confine.Slot) {
	group := func(x indexedSlot) indexGroup {
		return indexGroup{keyGroup{x.index.Type, confined[x.slot].Values}, x.index.ID, x.index.Async}
	}
	for _, x := range u.stored {
		if confined[x.slot] != nil {
			place.stores = append(place.stores, group(x))
		}
	}
	if driver == confine.NoSlot || confined[driver] != nil {
		return
	}
	for _, x := range u.indexed {
		if confined[x.slot] != nil && u.Spend(len(u.Slots)) && u.Flood([]confine.Seed{{Slot: x.key}})[driver] != nil {
			if place.lookup = []indexGroup{group(x)}; !x.index.Async { // which would not serve primaries
				return
			}
		}
	}
}

// valuesOf reports whether all the constants were readable, and few enough.
func valuesOf(empty keySet, groups []indexGroup) (values []wire.Value, ok bool) {
	for _, group := range groups {
		keys := empty
		keys.index, keys.values = wire.IndexID(group.index), values
		if !keys.addGroups([]keyGroup{group.keyGroup}) || len(keys.values) > wire.MaxEntries {
			return nil, false
		}
		values = keys.values
	}
	return values, true
}

// routeAll is the route of a statement that scatters, and names no key.
func (p *Plan) routeAll(empty keySet) Route {
	if p.placement.lookup == nil || p.placement.copy != nil {
		return Route{Target: AllShards, Basis: keyless}
	}
	values, ok := valuesOf(empty, p.placement.lookup)
	if ok && len(values) == 0 { // NULL equals nothing
		return p.routeTo(&empty)
	}
	return Route{Target: AllShards, Lookup: values, AsyncLookup: p.placement.lookup[0].async, Basis: keyless}
}

// planGlobalIndex plans a call of zoneproof.global_index.
func planGlobalIndex(call *pg.FuncCall) (plan *Plan, err error) {
	plan = ddlPlan()
	plan.StartIndex, err = callInstead("start_global_index", call)
	return plan, err
}
