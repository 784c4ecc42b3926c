package spanning

import (
	"fmt"
	"slices"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// digestBytes is the length of each key in a wire.ListedKeys.
const digestBytes = 16

var errUndone = pgmsg.Unsupported("a DO block has made a unique index without the shard key, and undone it before the shards' keys could be compared",
	"Make and drop it in statements of their own.")

// validateUndone checks the unique indexes that a block has made, by the keys that they had then. The block may have
// dropped them since, or a handler undone them. One that is reported again has taken such an index's id.
func validateUndone(s *executor.Env, r report) error {
	made, listed := map[uint32]int{}, map[origin][]wire.Obligation{}
	for _, b := range r.of(wire.NewUnique) {
		made[b.constraint] = max(made[b.constraint], len(b.list))
	}
	for _, b := range r.of(wire.ListedKeys) {
		listed[b.origin] = b.list
	}
	for id, times := range made {
		var lists [][]wire.Obligation
		for _, shard := range s.AllShards() {
			if list := listed[origin{wire.ListedKeys, id, shard}]; len(list) == times {
				lists = append(lists, list)
			}
		}
		if len(lists) < len(s.AllShards()) {
			if err := requireKept(s, id, times); err != nil {
				return err
			}
			continue
		}
		for nth := range times {
			if shareKey(lists, nth) {
				return errForgiven
			}
		}
	}
	return nil
}

// requireKept is for an index whose keys some shard has not listed. If it is still there, they are read from its table.
func requireKept(s *executor.Env, id uint32, times int) error {
	name, err := s.AskFact(s.Scope(), fmt.Sprintf("SELECT index FROM zoneproof.unique_facts(%d)", id))
	if err == nil && (name == "" || times > 1) {
		return errUndone
	}
	return err
}

// shareKey reports whether a key comes twice in the shards' nth lists.
func shareKey(lists [][]wire.Obligation, nth int) bool {
	var digests []string
	for _, list := range lists {
		for rest := list[nth].Key; len(rest) >= digestBytes; rest = rest[digestBytes:] {
			digests = append(digests, rest[:digestBytes])
		}
	}
	slices.Sort(digests)
	return len(slices.Compact(digests)) < len(digests)
}
