package snapshot

import (
	"slices"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// Reach is what a statement means for the order of commits across shards (rule 19).
type Reach struct {
	// Footprint has the rows that it may use, and changes says that it may write them.
	Footprint footprint.Footprint
	changes   bool
	// written narrows the tables of those changes, unless it stands for any.
	written footprint.Tables
	// listed and hashes are as its route says.
	listed bool
	hashes []uint64
	// locks, defers and runsCode are as its plan says.
	locks, defers, runsCode bool
}

// ReachOf returns that of a routed statement.
func ReachOf(p *plan.Plan, route *plan.Route) Reach {
	changes := p.Has(effect.Opaque) || p.MayWrite() && p.Kind != plan.Maintenance
	return Reach{
		Footprint: route.Footprint, changes: changes, written: p.WrittenTables(), listed: route.Listed, hashes: route.Hashes,
		locks: p.MayLock(), defers: p.Has(effect.Defers), runsCode: p.Has(effect.ReachesVolatile) || p.Has(effect.Dynamic),
	}
}

// Stake is what a transaction's statements have put at stake in its commit. The zero value has had none.
type Stake struct {
	// used says that there has been one.
	used    bool
	changes footprint.Footprint
	// rows has those that were only read too, and written has changes without the tables that were.
	rows, written footprint.Footprint
	// keys has those of changes once they are too many for it.
	keys footprint.List
	// locked are the shards where it may hold a lock that protects rows elsewhere.
	locked          []int
	defers, ranCode bool
}

// Add notes a statement that goes to one shard, and perhaps to more. Hash is that of its first key, if that chose its shard.
func (k *Stake) Add(r *Reach, hash uint64, shard int, more []int) {
	k.used, k.defers, k.ranCode = true, k.defers || r.defers, k.ranCode || r.runsCode
	k.rows.Add(&r.Footprint)
	if r.changes {
		k.change(r, hash)
	}
	if r.locks {
		k.locked = slices.Concat(k.locked, more, []int{shard})
		slices.Sort(k.locked)
		k.locked = slices.Compact(k.locked)
	}
}

func (k *Stake) change(r *Reach, hash uint64) {
	before, written := k.changes, r.Footprint
	if !r.written.Any() && !written.Tables.Any() {
		written.Tables = r.written
	}
	k.written.Add(&written)
	if k.changes.Add(&r.Footprint); !k.changes.EveryKey() {
		return
	}
	if !before.EveryKey() {
		k.keys.Add(&before, 0)
	}
	if r.listed {
		k.keys.AddKeys(r.hashes...)
	} else {
		k.keys.Add(&r.Footprint, hash)
	}
}

// ChangeKey notes the key of a row that a COPY stores. Zero stands for any.
func (k *Stake) ChangeKey(hash uint64) {
	if hash == 0 {
		k.keys.Add(&footprint.Everything, 0)
	} else {
		k.keys.AddKeys(hash)
	}
}

// ChangeSessionLocks makes whoever next takes one of the session's advisory locks wait for the commit.
func (k *Stake) ChangeSessionLocks() { k.change(&Reach{Footprint: footprint.SessionLocks}, 0) }

// Lock notes a shard whose participant must last as long as the commit does, though it may have written nothing.
func (k *Stake) Lock(shard int) { k.locked = append(k.locked, shard) }

// Locks reports whether a shard is such a one.
func (k *Stake) Locks(shard int) bool { return slices.Contains(k.locked, shard) }

// Defer notes that a check may run at the commit.
func (k *Stake) Defer() { k.defers = true }

// Defers reports whether one may.
func (k *Stake) Defers() bool { return k.defers }

// RanCode reports whether a statement has had users' code that takes snapshots of its own.
func (k *Stake) RanCode() bool { return k.ranCode }

// Used reports whether there has been a statement.
func (k *Stake) Used() bool { return k.used }

// Changes has the rows that it may have changed. The caller must leave it as it is.
func (k *Stake) Changes() *footprint.Footprint { return &k.changes }

// Shares returns each shard's keys, if the transaction's name has no room for them.
func (k *Stake) Shares(shardOf func(hash uint64) int) map[int]footprint.Share {
	if !k.changes.EveryKey() {
		return nil
	}
	return k.keys.Shares(shardOf)
}

// Span describes a commit on some shards.
func (k *Stake) Span(shards []int) *wire.Span {
	span := &wire.Span{Shards: shards, Rows: k.rows, Written: k.written.Tables}
	span.Rows.Add(&k.changes)
	return span
}

// LoneSpan describes a commit on one shard. It is nil unless that has written fewer tables than it has used.
func (k *Stake) LoneSpan() *wire.Span {
	if k.written.Tables.Any() || k.written.Tables == k.rows.Tables {
		return nil
	}
	return &wire.Span{Written: k.written.Tables}
}
