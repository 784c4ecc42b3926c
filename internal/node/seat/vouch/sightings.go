package vouch

import (
	"slices"

	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Terms are the last that a seat has led or heard of, the newest first.
type Terms [256]wire.Term

// Note takes that of a primary which has established its epoch.
func (t *Terms) Note(term wire.Term) {
	if term.Nonce != 0 && !slices.Contains(t[:], term) {
		copy(t[1:], t[:])
		t[0] = term
	}
}

// Log is what a primary knows of its own.
type Log struct {
	End     wire.Sighting
	History wal.History
	Terms   *Terms
	// Inherited is the last epoch that release 0.2.0 saved here. Its vouches have no ids.
	Inherited wal.Epoch
}

// Lacks says that the primary has been deposed, or else that the shard has lost durable WAL with no vouch.
func (l Log) Lacks(seen wire.Sighting) bool {
	if seen.Nonce == 0 || seen.Epoch < l.Inherited {
		return false
	}
	if seen.Vouch != l.End.Vouch {
		return seen.Vouch > l.End.Vouch
	}
	isRival := func(t wire.Term) bool { return t.Vouch == seen.Vouch && t.Epoch == seen.Epoch && t.Nonce != seen.Nonce }
	switch {
	case isRival(l.End.Term) || slices.ContainsFunc(l.Terms[:], isRival):
		return true
	case seen.Epoch == l.End.Epoch:
		return seen.Durable > l.End.Durable
	case len(l.History) > 0 && seen.Epoch < l.History[0].Epoch: // the history no longer tells
		return false
	}
	return !l.History.Contains(wal.Position{Epoch: seen.Epoch, LSN: seen.Durable}, l.End.Epoch)
}
