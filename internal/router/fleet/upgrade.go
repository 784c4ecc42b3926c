package fleet

import "slices"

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
