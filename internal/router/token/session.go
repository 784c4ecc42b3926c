package token

import (
	"slices"

	"zoneproof/internal/prefetch"
	"zoneproof/internal/wal"
)

// Session is one client's token, as its transactions change it.
type Session struct {
	codec *Codec
	token Token
	// changed says that the client must be told, and grown that it must when the transaction ends.
	changed, grown bool
	// before is the token as it was before this transaction's RESET, if any.
	before *Token
	// resets counts those, and resetLocally says that the last one ends with the transaction.
	resets       int
	resetLocally bool
	// read has what the transaction has read of primaries, apart from saw.
	read []reading
	// saw lists the shards whose primaries the transaction has read in order to write, and applied says that it has committed a write.
	saw     []int
	applied bool
	// caughtUp lists the shards whose positions cover all that the token has met.
	caughtUp []int
	// sights outlast a RESET.
	sights      sights
	sightsDoubt *doubt
}

type reading struct {
	shard   int
	durable wal.LSN
}

// NewSession returns one with an empty token.
func (c *Codec) NewSession() Session { return Session{codec: c} }

// Cover follows a write that has committed.
func (t *Session) Cover(shard int, position wal.LSN) {
	t.changed, t.applied = t.token.Add(shard, position) || t.changed, true
}

// meet is for a writer that may have found its work done. A retry learns in that way that its first
// attempt was applied, but not on which other shards.
func (t *Session) meet() {
	for _, shard := range t.saw {
		t.token.Meet(shard)
		t.grown, t.caughtUp = true, nil
	}
}

// Reset empties the token. Local says that this is for the rest of the transaction.
func (t *Session) Reset(local bool) {
	if t.before == nil {
		t.before = new(Token)
	}
	t.before.take(&t.token)
	t.token, t.changed, t.resets, t.resetLocally = Token{}, true, t.resets+1, local
}

// Save returns what Restore takes.
func (t *Session) Save() (resets int) { return t.resets }

// Restore undoes a later RESET. It then undoes the transaction's earlier ones too, since a token that is too large is safe.
func (t *Session) Restore(resets int) {
	if t.before != nil && t.resets > resets {
		t.token.Include(t.before)
		t.before, t.changed = nil, true
	}
}

// End follows a transaction, and undoes a RESET that was local or did not commit. No rollback makes a token smaller.
func (t *Session) End(committed bool) {
	if !committed || t.resetLocally {
		t.Restore(0)
	}
	if !t.applied {
		t.meet()
	}
	t.before, t.changed, t.grown, t.saw, t.applied = nil, t.changed || t.grown, false, t.saw[:0], false
	t.resets, t.read = 0, t.read[:0]
}

// Merge adds a token that the client has given.
func (t *Session) Merge(text string) error {
	t.changed, t.caughtUp = true, nil
	return t.codec.Merge(&t.token, text)
}

// Text is the token as the client sees it.
func (t *Session) Text() string { return t.codec.Encode(&t.token) }

// TakeChange reports whether that may have changed since the last call.
func (t *Session) TakeChange() (changed bool) {
	changed, t.changed = t.changed, false
	return changed
}

// After is how far a shard's replica must have replayed.
func (t *Session) After(shard int) wal.LSN { return t.token.After(shard) }

// Saw makes the token cover what a writer has read of a primary, even if it then writes nothing.
// Done says that it may have found its work done there.
func (t *Session) Saw(shard int, durable wal.LSN, done bool) {
	t.grown = t.token.Add(shard, durable) || t.grown
	if !slices.Contains(t.saw, shard) {
		t.saw = append(t.saw, shard)
	}
	if done {
		t.meet()
	}
}

// Read notes what a transaction has read of a primary before it is known to be a writer.
func (t *Session) Read(shard int, durable wal.LSN) {
	if i := slices.IndexFunc(t.read, func(r reading) bool { return r.shard == shard }); i >= 0 {
		t.read[i].durable = max(t.read[i].durable, durable)
		return
	}
	t.read = append(t.read, reading{shard, durable})
}

// CoverReads says that it has turned out to be one.
func (t *Session) CoverReads() {
	for _, r := range t.read {
		t.Saw(r.shard, r.durable, false)
	}
	t.read = t.read[:0]
}

// Settled reports whether every fresh replica has all that the token covers.
func (t *Session) Settled() bool { return len(t.codec.Unsettled(&t.token)) == 0 }

// MustCatchUp reports whether the token has met a commit that a shard's position may not cover.
func (t *Session) MustCatchUp(shard int) bool {
	return t.codec.MetElsewhere(&t.token, shard) && !slices.Contains(t.caughtUp, shard)
}

// CatchUp takes a position that does.
func (t *Session) CatchUp(shard int, durable wal.LSN) {
	t.grown = t.token.Add(shard, durable) || t.grown
	t.caughtUp = append(t.caughtUp, shard)
}

// ListHot lists the memory that each request uses.
func (t *Session) ListHot(hot *prefetch.List) {
	const fewShards = 8
	prefetch.AddItems(hot, t.token.entries, fewShards)
	prefetch.AddItems(hot, t.sights.shards, cap(t.sights.shards))
}
