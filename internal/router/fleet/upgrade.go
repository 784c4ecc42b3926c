package fleet

import (
	"slices"
	"time"

	"zoneproof/internal/wire"
)

// oldRouterLingers keeps one who polls from missing a short link.
const oldRouterLingers = time.Second

// HasOldRouter reports whether a router of release 0.3.1 has a link to some seat, or just had.
func (f *Fleet) HasOldRouter() bool {
	return slices.ContainsFunc(f.joined(), func(s *shard) bool {
		v := s.view.Load()
		for zone, l := range v.links {
			if l != nil && v.statuses[zone].OldRouter {
				return true
			}
		}
		return time.Since(v.oldRouterAt) < oldRouterLingers
	})
}

// HasOldNode reports whether the router has a link to a node of release 0.3.1.
func (f *Fleet) HasOldNode() bool {
	return slices.ContainsFunc(f.joined(), func(s *shard) bool {
		return slices.ContainsFunc(s.view.Load().links[:], func(l *nodeLink) bool { return l != nil && !l.conn.Speaks(wire.NotifyVersion) })
	})
}

// Unmigrated reports whether the seats of some shard have told only of revisions before this one. A catalog has that of a single shard.
func (f *Fleet) Unmigrated(revision int) bool {
	return slices.ContainsFunc(f.joined(), func(s *shard) bool {
		v, latest := s.view.Load(), 0
		for zone := range v.statuses {
			latest = max(latest, v.statuses[zone].Revision)
		}
		return 0 < latest && latest < revision
	})
}

// HasOldProcess reports whether there is an old router or control plane, or a seat whose release has only revisions before this one.
func (f *Fleet) HasOldProcess(revision int) bool {
	return f.HasOldRouter() || slices.ContainsFunc(f.joined(), func(s *shard) bool {
		v := s.view.Load()
		for zone, l := range v.links {
			if status := v.statuses[zone]; l != nil && status.OldControl || 0 < status.Revision && status.Revision < revision {
				return true
			}
		}
		return false
	})
}
