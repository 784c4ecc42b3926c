package fleet

import (
	"slices"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// ErrUpgrading refuses what a node of the previous release would answer more weakly, or not at all.
var ErrUpgrading = pgmsg.Unsupported("this is not supported while a node runs the previous release", "Finish the upgrade first.")

// Upgraded reports whether every node that the router reaches runs this release. That can change at
// any time, so a statement that counts on it also has the flag [wire.NeedsUpgrade].
func (f *Fleet) Upgraded() bool {
	return !slices.ContainsFunc(f.joined(), func(s *shard) bool {
		return slices.ContainsFunc(s.view.Load().links[:], func(l *nodeLink) bool { return l != nil && !l.upgraded() })
	})
}

// upgraded also says that the shard has this release's SQL, without which such a node runs no request.
func (l *nodeLink) upgraded() bool { return l.conn.Speaks(4) }

// fitToOldNode unnames the key of a lookup by a global index. That is the value's hash, and release 0.2.0 refuses one that its shard doesn't own.
func (l *nodeLink) fitToOldNode(open *wire.Open) {
	if open.Scope == wire.OneKey && !l.upgraded() && l.shard.fleet.Map().ShardOf(open.Key) != l.shard.index {
		open.Scope = wire.ManyShards
	}
}
