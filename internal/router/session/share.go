package session

import (
	"slices"

	"zoneproof/internal/wire"
)

// joins reports whether a new part's transaction keeps others waiting on another shard
// meanwhile. The parts of one read of many shards hold nothing that matters.
func (tx *transaction) joins(p *part) bool {
	return slices.ContainsFunc(tx.parts, func(other *part) bool {
		return other != p && other.stream != nil && (other.wrote || p.open.Scope != wire.ManyShards)
	})
}
