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

func (k *keeper) pollIndexed(d *duty.Duty) error {
	if d.Primary == nil || !k.server.migration.migrated(d) || !k.unindexed(d) {
		return nil
	}
	marked, err := withOwn(k.server.own, d, schema.HasMarkedIndex)
	if err == nil {
		k.indexed.Store(&indexed{d.Primary, marked})
		k.server.mu.Lock()
		defer k.server.mu.Unlock()
		k.server.publishLocked()
	}
	return err
}

// unindexed is as in a primary's wire.Status.
func (k *keeper) unindexed(d *duty.Duty) bool {
	known := k.indexed.Load()
	return d.Status.Vouch != 0 && (known == nil || known.primary != d.Primary || known.marked)
}
