package spanning

import (
	"cmp"
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// requireNonePassed fails if a row has left a partial index and kept its key, while one of another shard has entered with that key.
// A stored key may be outside the index, so its shard is asked, unless it has freed that key again.
func requireNonePassed(s *executor.Env, r report) error {
	const several = -1
	leavers, freed := map[constraintKey]int{}, map[origin]map[string]bool{}
	for _, b := range r.of(wire.FreedKey) {
		freed[b.origin] = map[string]bool{}
		for _, o := range b.list {
			key, left := keysOf(o)
			if freed[b.origin][key] = true; left != "" {
				before, seen := leavers[constraintKey{b.constraint, key}]
				leavers[constraintKey{b.constraint, key}] = terse.Choose(seen && before != b.shard, several, b.shard)
			}
		}
	}
	if len(leavers) == 0 {
		return nil
	}
	for _, b := range r.of(wire.StoredKey) {
		var suspects []duplicate
		for _, o := range b.list {
			if shard, left := leavers[constraintKey{b.constraint, o.Key}]; !left || shard == b.shard {
				continue
			}
			if freed[origin{wire.FreedKey, b.constraint, b.shard}][o.Key] {
				return errTooLate
			}
			suspects = append(suspects, duplicate{origin: b.origin, key: o.Key})
		}
		for some := range slices.Chunk(suspects, keysAtOnce) {
			if entered, err := stillStored(s, s.View.Map(), some); err != nil || len(entered) > 0 {
				return cmp.Or[error](err, errTooLate)
			}
		}
	}
	return nil
}
