package fleet

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	// sweepPeriod is how long all routers together take to sweep each shard once, on average.
	sweepPeriod = time.Hour
	// sweepMargin spares the writes that are under way, and routers with slow clocks, a second entry.
	sweepMargin = time.Minute
	// scansAtOnce bounds the shards whose hashes a router holds, at up to 16 MB each.
	scansAtOnce = 8
)

// Backfill writes the entries of all the rows that exist. It carries on through failovers.
func (f *Fleet) Backfill(ctx context.Context, index wire.IndexID) error {
	return f.onEachShard(ctx, func(ctx context.Context, shard int) error {
		return f.scan(ctx, shard, index, func(_ topology.Range, hashes []uint64) (call wire.Call, needed bool) {
			entries := make([]wire.Entry, len(hashes))
			for i, hash := range hashes {
				entries[i].Value = wire.Value{Index: index, Hash: hash}
			}
			return wire.Call{AddEntries: &wire.AddEntries{Shard: shard, Entries: entries}}, len(hashes) > 0
		})
	})
}

// SweepAll removes every entry that no row needs now.
func (f *Fleet) SweepAll(ctx context.Context) error {
	return f.onEachShard(ctx, func(ctx context.Context, shard int) error { return f.sweep(ctx, shard, Today()+1) })
}

func (f *Fleet) onEachShard(ctx context.Context, work func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scansAtOnce)
	for shard := range f.shards {
		group.Go(func() error { return work(ctx, shard) })
	}
	return group.Wait()
}

// keepSwept takes the shards in turn, from a random one, so that routers need no agreement.
// It asks nothing until it has seen an index, and goes on after that is dropped, to clear its entries.
func (f *Fleet) keepSwept(ctx context.Context) {
	indexed := false
	for shard := rand.N(len(f.shards)); ; shard = (shard + 1) % len(f.shards) {
		routers := max(len(f.Topology().Routers), 1)
		if !chans.Sleep(ctx, rand.N(2*sweepPeriod*time.Duration(routers)/time.Duration(len(f.shards)))) {
			return
		}
		if c := f.Catalog(); c != nil && !indexed {
			indexed = slices.ContainsFunc(c.Relations, func(r catalog.Relation) bool { return len(r.Indexes) > 0 })
		}
		if !indexed {
			continue
		}
		if err := f.sweep(ctx, shard, Today()-wire.Date(sweepMargin.Milliseconds())); err != nil && ctx.Err() == nil {
			f.config.Log.Info("a sweep of the global indexes was put off", "shard", shard, "err", err)
		}
	}
}

// sweep removes the entries that point to a shard, are dated before a floor, and have no row (rule 21).
func (f *Fleet) sweep(ctx context.Context, shard int, floor wire.Date) error {
	raised, err := f.Ask(ctx, shard, wire.Call{RaiseFloor: &wire.RaiseFloor{To: floor}})
	if err != nil || f.Catalog() == nil {
		return err
	}
	for _, relation := range f.Catalog().Relations {
		for _, index := range relation.Indexes {
			id := wire.IndexID(index.ID)
			if err := f.scan(ctx, shard, id, func(hashes topology.Range, live []uint64) (wire.Call, bool) {
				return wire.Call{PruneEntries: &wire.PruneEntries{Index: id, Shard: shard, Range: hashes, Floor: raised.Floor, Live: live}}, true
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// scan cuts all hashes into ranges that have one owner and few of a shard's values. It makes
// the call that each of those needs.
func (f *Fleet) scan(ctx context.Context, shard int, index wire.IndexID, callFor func(topology.Range, []uint64) (call wire.Call, needed bool)) error {
	for first := uint64(0); ; {
		answer, err := f.Ask(ctx, shard, wire.Call{ScanValues: &wire.ScanValues{Index: index, First: first}})
		if err != nil {
			return err
		}
		hashes := make([]uint64, len(answer.Scanned.Hashes)/8)
		if _, err := binary.Decode(answer.Scanned.Hashes, binary.BigEndian, hashes); err != nil {
			return err
		}
		queues := map[int][]wire.Call{}
		cutUp(f.Topology(), topology.Range{First: first, Last: answer.Scanned.Last}, hashes, func(owner int, part topology.Range, own []uint64) {
			if call, needed := callFor(part, own); needed {
				queues[owner] = append(queues[owner], call)
			}
		})
		// Each owner gets one call at a time, so that the entries of new rows don't queue behind many.
		if err := inParallel(len(f.shards), func(owner int) error {
			for _, call := range queues[owner] {
				if _, err := f.Ask(ctx, owner, call); err != nil {
					return err
				}
			}
			return nil
		}); err != nil || answer.Scanned.Last == math.MaxUint64 {
			return err
		}
		first = answer.Scanned.Last + 1
	}
}

// cutUp visits ranges that together make the whole, each with its share of some sorted hashes.
func cutUp(t *topology.Topology, whole topology.Range, hashes []uint64, visit func(owner int, part topology.Range, own []uint64)) {
	const most = wire.MaxEntries / 4
	for part := (topology.Range{First: whole.First}); ; part.First = part.Last + 1 {
		owner := t.ShardOf(part.First)
		if part.Last = min(t.RangeOf(owner).Last, whole.Last); len(hashes) > most {
			part.Last = min(part.Last, hashes[most-1])
		}
		count, found := slices.BinarySearch(hashes, part.Last)
		if found {
			count++
		}
		visit(owner, part, hashes[:count])
		if hashes = hashes[count:]; part.Last == whole.Last {
			return
		}
	}
}
