package serve

import (
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
)

// A vouch can bring back rows whose entries a sweep has removed from other shards (rule 21).

// indexed is what a primary has found of its shard's marks. It made any new one before it served.
type indexed struct {
	primary duty.Primary
	marked  bool
}

func (s *Server) pollIndexed(d *duty.Duty) error {
	if d.Primary == nil || !s.migrated(d) || !s.unindexed(d) {
		return nil
	}
	marked, err := withOwn(s.own, d, schema.HasMarkedIndex)
	if err == nil {
		s.keeper.indexed.Store(&indexed{d.Primary, marked})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.publishLocked()
	}
	return err
}

// unindexed is as in a primary's wire.Status.
func (s *Server) unindexed(d *duty.Duty) bool {
	known := s.keeper.indexed.Load()
	return d.Status.Vouch != 0 && (known == nil || known.primary != d.Primary || known.marked)
}
