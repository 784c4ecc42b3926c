package wal

import "encoding/json"

// CausesPrefix is that of the logical message which holds Causes, as JSON.
const CausesPrefix = "zoneproof.causes.1"

// Causes has, by shard, a position that was durable there before some place in this log was written.
// A decision's causes cover its parts' prepares, and those of a part's commit cover the decision (rule 25).
type Causes map[int]Position

// Add keeps each shard's later position.
func (c Causes) Add(more Causes) {
	for shard, position := range more {
		c[shard] = c[shard].Max(position)
	}
}

// Causes is nil unless the record is such a message. Only a superuser can write one.
func (r *Record) Causes() (causes Causes) {
	if content, ok := r.message(CausesPrefix, false); !ok || json.Unmarshal(content, &causes) != nil {
		return nil
	}
	return causes
}
