// Package resume has what one router leaves with a door, so that another can take a session
// over, and that router's search for what the first has committed. See journal/decisions/door.md.
//
// Anyone who can log in can play a door. So nothing here is believed that a client could not have brought about itself.
package resume

import (
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// AnyShard stands for all, each from the position that the door has.
const AnyShard = -1

// State is that of a [protocol.Bookmark].
type State struct {
	_     struct{} `cbor:",toarray"`
	Flags Flags
	// Commit is the only one that the router may send, or have sent, before the door has another bookmark.
	Commit Commit
	// Catalog is the version that will have planned it.
	Catalog uint64
	// Floor is that of the session's now().
	Floor int64
	// Modes are a block's, and Chained those that AND CHAIN would pass on once it has failed, or does pass on with an Answer.
	Modes, Chained Modes
	// Answer, if set, ends an Interrupted round whose Commit was applied.
	Answer *Answer
}

// Modes are a transaction's. Each is empty unless it was given.
type Modes struct {
	Isolation, ReadOnly, Deferrable string `cbor:",omitempty"`
}

// Commit says where to look for one.
type Commit struct {
	_     struct{} `cbor:",toarray"`
	Claim wire.Claim
	Shard int
	Since wal.LSN
}

// Answer is a round's output, but for its ReadyForQuery, and what else it has changed.
type Answer struct {
	Output []byte
	Keeps  []protocol.Keep
	// Sequel has the client's messages that have yet to run, if the round Continues. Of a query, Done statements have run.
	Sequel []byte `cbor:",omitempty"`
	Done   int    `cbor:",omitempty"`
	// Round, if set, has all of its messages, which can run again if the Commit was not applied.
	Round []byte `cbor:",omitempty"`
}

// Flags describe a transaction and a round.
type Flags uint16

// The flags.
const (
	// Explicit says that a block is open, and Failed that it is in the failed state.
	Explicit Flags = 1 << iota
	Failed
	// Used says that the transaction has done something that no other router can go on from. Wrote says that its results are provisional.
	Used
	Wrote
	// Skipping says that the client has had an error since its last Sync.
	Skipping
	// Interrupted says that some of the consumed input has no answer yet, and OwesReady that this includes a Sync or a query.
	Interrupted
	OwesReady
	// Committing says that an Interrupted round may have sent its Commit, and Unknown that it may have done what no search can find.
	Committing
	Unknown
	// Unreported says that the client was last told other settings or another token than those that the door keeps.
	Unreported
	// Continues says that the Answer goes only as far as the commit. It comes with an Unknown
	// that is meant only for routers of release 0.3.0, which would take that for the whole.
	Continues
	// Lasting says that the next round may have done what no rollback undoes, and so must not run again.
	Lasting
)

// Has reports whether any of some flags is set.
func (f Flags) Has(some Flags) bool { return f&some != 0 }

// If returns the flags if a condition holds, and else none.
func (f Flags) If(holds bool) Flags {
	if holds {
		return f
	}
	return 0
}

// Unfindable reports whether the round may have done what no search can find.
func (f Flags) Unfindable() bool { return f.Has(Unknown) && !f.Has(Continues) }

// Cost is that of a move from this state, for a session that can move.
func (s *State) Cost() protocol.Cost {
	switch {
	case s.Flags.Unfindable(), s.Flags.Has(Committing) && s.Answer == nil:
		return protocol.Doubt
	case s.Flags.Has(Used | Interrupted):
		return protocol.Retry
	}
	return protocol.Free
}

// The key of a [protocol.Keep] begins with one of these.
const (
	KeptStatement = 'p' // and its name
	KeptSettings  = 's'
	KeptStored    = 'r' // The value has the stored settings that the session got at its login.
	KeptToken     = 't'
	KeptSight     = 'v' // and the shard
	KeptEvictions = 'e' // The value has the claims of earlier routers that may still hold locks.
	KeptDraw      = 'q' // and the sequence's name. The value is the shard that the session last drew from.
	KeptPositions = 'n' // The value says how far the session has been notified. Its channels have the empty key.
	KeptStarts    = 'b' // The value says where the channels began that are ahead of those positions.
	KeptOpening   = 'o' // The value has the shard and the wire.Opening of the last block that wrote one key.
	// The previous release also keeps 'd', which this one ignores.
)
