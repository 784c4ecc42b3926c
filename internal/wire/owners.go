package wire

import (
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

// LearnMap tells a primary of steps that its shard had no part in.
type LearnMap struct{ Holdings []owners.Holding }

// ReadMap asks a primary for its OwnMap, once the steps that it has under way are over.
type ReadMap struct {
	// AtOnce waits for none of those, nor for a join.
	AtOnce bool `cbor:",omitempty"`
}

// OwnMap is a shard's map. Doubted says that a vouch may have lost some of its steps.
type OwnMap struct {
	Holdings []owners.Holding
	Doubted  bool
	// Joined counts the founders, and the shards whose joins it has had its part in (rule 36).
	Joined int
	// Stepless says that the shard has never had an ExpectSteps, nor a vouch that could have lost one. So no shard has had a step.
	Stepless bool
}

// ExpectSteps goes to every shard before a cluster's first move.
type ExpectSteps struct{}

// TrustMap lets a shard serve by its doubted map, since another was Stepless after it had begun this epoch. In any other it does nothing.
type TrustMap struct {
	Epoch wal.Epoch
	Vouch uint64
}

// AdoptMap ends that doubt, if the shard's tenure is still Former (rule 35).
type AdoptMap struct {
	Holdings []owners.Holding
	Former   owners.Tenure
	// Lost are the steps to repeat first, in order. Their pieces have been staged.
	Lost []Consignment `cbor:",omitempty"`
}

// ListGiven asks which hashes a seat's shard has given to another, in the steps that followed a tenure.
type ListGiven struct {
	To    int
	After owners.Tenure
}

// Given has those, and the tenure that the seat's own disk has reached.
type Given struct {
	Hashes []owners.Range
	Tenure owners.Tenure
}

// Routing is that of a call about a global index. An entry belongs to the shard that owns its value's hash.
func (c *Call) Routing() owners.Routing {
	r := owners.Routing{Tenure: c.Tenure, Shards: c.Shards}
	for hash := range c.Hashes {
		r.AddKey(hash)
	}
	switch {
	case c.PruneEntries != nil:
		r.Use, r.Hashes = owners.Named, c.PruneEntries.Range
	case c.ScanValues != nil:
		r.Use = owners.Whichever
	}
	return r
}

// Hashes yields those of the values that a call stores or looks up.
func (c *Call) Hashes(yield func(uint64) bool) {
	if c.FindEntries != nil {
		for _, value := range c.FindEntries.Values {
			if !yield(value.Hash) {
				return
			}
		}
	}
	for _, addition := range c.Additions() {
		for _, entry := range addition.Entries {
			if !yield(entry.Value.Hash) {
				return
			}
		}
	}
}

// Additions has the entries that a call stores.
func (c *Call) Additions() []*AddEntries {
	switch {
	case c.AddEntries != nil:
		return []*AddEntries{c.AddEntries}
	case c.Deliver != nil:
		return c.Deliver.Additions
	}
	return nil
}
