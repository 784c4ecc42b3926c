package wire

import "zoneproof/internal/owners"

// LearnMap tells a primary of steps that its shard had no part in.
type LearnMap struct{ Holdings []owners.Holding }

// Routing is that of a call about a global index. An entry belongs to the shard that owns its value's hash.
func (c *Call) Routing() owners.Routing {
	r := owners.Routing{Tenure: c.Tenure}
	switch {
	case c.AddEntries != nil:
		for _, entry := range c.AddEntries.Entries {
			r.AddKey(entry.Value.Hash)
		}
	case c.FindEntries != nil:
		for _, value := range c.FindEntries.Values {
			r.AddKey(value.Hash)
		}
	case c.PruneEntries != nil:
		r.Use, r.Hashes = owners.Named, c.PruneEntries.Range
	case c.ScanValues != nil:
		r.Use = owners.Whichever
	}
	return r
}
