package decide

import (
	"slices"

	"zoneproof/internal/control/api"
)

// maxTogether bounds how many shards stall at once.
const maxTogether = 16

// Together asks next for failovers that can be made at once, showing it the world as the
// earlier ones leave it. No machine takes part in two, and a drill is made alone.
func (w World) Together(next func(World) *Failover) (all []Failover) {
	w.Shards = slices.Clone(w.Shards)
	for len(all) < maxTogether {
		f := next(w)
		switch {
		case f == nil, f.Reason == api.Drill && len(all) > 0:
			return all
		case f.Reason == api.Drill:
			return []Failover{*f}
		}
		all = append(all, *f)
		w.occupy(w.place(f.Shard, w.Shards[f.Shard].Primary))
		w.occupy(w.place(f.Shard, f.To))
		w.Shards[f.Shard].Primary = f.To
	}
	return all
}

// occupy keeps the shards that have a seat in a place from being chosen.
func (w World) occupy(at place) {
	for shard := range w.Shards {
		if w.place(shard, at.zone) == at {
			w.Shards[shard].Whole = false
		}
	}
}
