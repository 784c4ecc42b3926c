package copying

import (
	"slices"

	"zoneproof/internal/owners"
)

// A COPY's data can't be read again, so it fails if a step moves rows that it has dealt. While it has few keys
// it names just those. Before it names all, it keeps further steps out.

// dealtKeys are those of the rows so far.
type dealtKeys struct {
	owners.Rows
	// endless says that they are no longer listed, and err is why the COPY can't go on from then.
	endless bool
	err     error
}

// dealKey is for [copyrows.Key].
func (c *copyIn) dealKey(value []byte) (int, bool) {
	spec := c.plan.Copy()
	shard, hash, ok := spec.ShardOf(c.place.Basis.Map, value)
	switch c.s.Tx.ChangesKey(hash); {
	case !ok || c.dealt.endless:
	case hash != 0 && !c.dealt.Full():
		c.dealt.AddKey(hash)
	default:
		c.nameAllKeys()
		shard, _, ok = spec.ShardOf(c.place.Basis.Map, value)
	}
	return shard, ok
}

func (c *copyIn) nameAllKeys() {
	basis, dealt := &c.place.Basis, &c.dealt
	if dealt.endless || basis.Use&owners.Named == 0 {
		return
	}
	if dealt.endless = true; c.s.View.MapSettled(basis.Map) || c.s.Isolated() || c.plan.NamesKeys() {
		return
	}
	dealt.err = c.s.Co.KeepStepsOut()
	latest := c.s.View.Map()
	moved := func(hash uint64) bool { return latest.ShardOf(hash) != basis.Map.ShardOf(hash) }
	if !moved(dealt.Hashes.First) && !slices.ContainsFunc(dealt.Keys, moved) { // or else a shard will refuse it
		basis.Map = latest
	}
}

// basis is that of a request that is about to be sent.
func (c *copyIn) basis() *owners.Basis {
	basis := c.place.Basis
	if !c.dealt.endless && c.dealt.Use != 0 && !c.plan.NamesKeys() {
		basis.Hashes, basis.Keys = c.dealt.Hashes, c.dealt.Keys
	}
	return &basis
}
