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
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

const (
	// sweepPeriod is how long all routers together take to sweep each shard once, on average.
	sweepPeriod = time.Hour
	// sweepMargin spares the writes that are under way, and routers with slow clocks, a second entry.
	sweepMargin = time.Minute
	// scansAtOnce bounds the shards whose hashes a router holds, at up to 24 MB each.
	scansAtOnce = 8
	// maxHeldHashes is how many of one shard's a sweep gathers before it prunes.
	maxHeldHashes = 1 << 20
)

// Backfill writes the entries of all the rows that exist. It carries on through failovers.
func (f *Fleet) Backfill(ctx context.Context, index wire.IndexID) error {
	return f.onEachShard(ctx, func(ctx context.Context, shard int) error { return f.backfill(ctx, shard, index) })
}

// mendEntries follows a vouch. It is for the routers that have not heard of that, and so don't add the shard to their lookups.
func (s *shard) mendEntries(ctx context.Context) {
	for _, index := range s.fleet.indexes() {
		if err := s.fleet.backfill(ctx, s.index, index); err != nil && ctx.Err() == nil {
			s.fleet.config.Log.Warn("cannot index the rows that a vouch may have brought back", "shard", s.index, "err", err)
		}
	}
}

func (f *Fleet) indexes() (all []wire.IndexID) {
	if c := f.Catalog(); c != nil {
		for i := range c.Relations {
			for _, index := range c.Relations[i].Indexes {
				all = append(all, wire.IndexID(index.ID))
			}
		}
	}
	return all
}

// HasAsyncIndex reports whether the catalog has an asynchronous one.
func (f *Fleet) HasAsyncIndex() bool {
	c := f.Catalog()
	return c != nil && slices.ContainsFunc(c.Relations, func(r catalog.Relation) bool {
		return slices.ContainsFunc(r.Indexes, func(index catalog.Index) bool { return index.Async })
	})
}

func (f *Fleet) backfill(ctx context.Context, shard int, index wire.IndexID) error {
	return f.scan(ctx, shard, index, func(p page) error {
		return f.deal(ctx, p.whole, p.hashes, func(_ owners.Range, hashes []uint64) (call wire.Call, needed bool) {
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
	for shard := range f.joined() {
		group.Go(func() error { return work(ctx, shard) })
	}
	return group.Wait()
}

// keepSwept takes the shards in turn, from a random one, so that routers need no agreement.
// It asks nothing until it has seen an index, and goes on after that is dropped, to clear its entries.
func (f *Fleet) keepSwept(ctx context.Context) {
	indexed := false
	for shard := rand.N(len(f.joined())); ; shard = (shard + 1) % len(f.joined()) {
		routers := max(len(f.Topology().Routers), 1)
		if !chans.Sleep(ctx, rand.N(2*sweepPeriod*time.Duration(routers)/time.Duration(len(f.joined())))) {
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
	if err != nil {
		return err
	}
	var pending []page
	held := 0
	for _, id := range f.indexes() {
		if err := f.scan(ctx, shard, id, func(p page) error {
			if pending, held = append(pending, p), held+len(p.hashes); held < maxHeldHashes {
				return nil
			}
			full := pending
			pending, held = nil, 0
			return f.prune(ctx, shard, raised.Floor, full)
		}); err != nil {
			return err
		}
	}
	return f.prune(ctx, shard, raised.Floor, pending)
}

// prune takes many pages, so that they share one wait: a replica of the shard may still show rows that a step has just taken (rule 33).
// And a row that has just left a value must be found under its new one, whose entry may be late (rule 21a).
func (f *Fleet) prune(ctx context.Context, shard int, floor wire.Date, pages []page) error {
	if len(pages) > 0 && (!f.MapSettled(f.Map()) || f.HasAsyncIndex()) && !chans.Sleep(ctx, mapSettling) {
		return context.Cause(ctx)
	}
	for _, p := range pages {
		if err := f.deal(ctx, p.whole, p.hashes, func(hashes owners.Range, live []uint64) (wire.Call, bool) {
			return wire.Call{PruneEntries: &wire.PruneEntries{Index: p.index, Shard: shard, Range: hashes, Floor: floor, Live: live}}, true
		}); err != nil {
			return err
		}
	}
	return nil
}

// page has the sorted hashes of all that a shard stores in a range of an index.
type page struct {
	index  wire.IndexID
	whole  owners.Range
	hashes []uint64
}

// scan visits pages that together cover all hashes.
func (f *Fleet) scan(ctx context.Context, shard int, index wire.IndexID, visit func(page) error) error {
	for first := uint64(0); ; {
		answer, err := f.Ask(ctx, shard, wire.Call{ScanValues: &wire.ScanValues{Index: index, First: first}})
		if err != nil {
			return err
		}
		p := page{index, owners.Range{First: first, Last: answer.Scanned.Last}, make([]uint64, len(answer.Scanned.Hashes)/8)}
		if _, err := binary.Decode(answer.Scanned.Hashes, binary.BigEndian, p.hashes); err != nil {
			return err
		}
		if err := visit(p); err != nil || p.whole.Last == math.MaxUint64 {
			return err
		}
		first = p.whole.Last + 1
	}
}

// deal makes the calls for a range. One that a step has overtaken is cut up anew.
func (f *Fleet) deal(ctx context.Context, whole owners.Range, hashes []uint64, callFor func(owners.Range, []uint64) (call wire.Call, needed bool)) error {
	queues := map[int][]func(*owners.Map) error{}
	cutUp(f.Map(), whole, hashes, func(owner int, part owners.Range, own []uint64) {
		queues[owner] = append(queues[owner], func(m *owners.Map) (err error) {
			cutUp(m, part, own, func(owner int, part owners.Range, own []uint64) {
				if call, needed := callFor(part, own); needed && err == nil {
					call.Tenure, call.Shards = m.Tenure(owner), uint32(m.Shards())
					_, err = f.Ask(ctx, owner, call)
				}
			})
			return err
		})
	})
	// Each owner gets one call at a time, so that the entries of new rows don't queue behind many.
	return inParallel(len(f.joined()), func(owner int) error {
		for _, calls := range queues[owner] {
			if err := f.untilRouted(ctx, calls); err != nil {
				return err
			}
		}
		return nil
	})
}

// cutUp visits ranges that together make the whole, each with its share of some sorted hashes.
func cutUp(m *owners.Map, whole owners.Range, hashes []uint64, visit func(owner int, part owners.Range, own []uint64)) {
	const most = wire.MaxEntries / 4
	for part := (owners.Range{First: whole.First}); ; part.First = part.Last + 1 {
		owner, owned := m.RangeAt(part.First)
		if part.Last = min(owned.Last, whole.Last); len(hashes) > most {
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
