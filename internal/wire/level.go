package wire

import (
	"cmp"
	"math"
	"time"
)

const (
	// StockLife is for how long after it was asked for a router may give a shard key to a statement that came later.
	StockLife = 100 * time.Millisecond
	// SetvalPause outlasts that. It comes between a setval of such a key's sequence and its answer.
	SetvalPause = StockLife + StockLife/10
	// SpreadInterval is the least time between two rounds that take one sequence's level to all shards.
	SpreadInterval = 300 * time.Millisecond
)

// Level is how far one shard's part of an interleaved sequence has got.
type Level struct {
	// Sequence is its name with its schema, both quoted.
	Sequence string
	// Since is the catalog version at which it was interleaved. Resets rises with each setval, and each DDL that may have moved it.
	Since, Resets uint64
	// Position is the last value, with its bits flipped if the sequence falls.
	Position int64
	// Pending says that the last setval's transaction may not have ended, and so may have yet to reach other shards.
	Pending bool
}

// Before reports whether another level of the same sequence supersedes this one.
func (l Level) Before(other Level) bool {
	order := cmp.Or(cmp.Compare(l.Since, other.Since), cmp.Compare(l.Resets, other.Resets), cmp.Compare(l.Position, other.Position))
	return order < 0 || order == 0 && l.Pending && !other.Pending
}

// MaySetSequence is true of DDL and of a setval, among others. A request's levels that no step names are reached before the first such step.
func (s *Step) MaySetSequence() bool {
	return s.Flags&(Writes|DDL) != 0 && (s.Op == Query || s.Op == Execute)
}

// Runs is true of a step that runs a portal.
func (s *Step) Runs() bool {
	return s.Op == Query || s.Op == Execute || s.Op == Copy || s.Op == CopyStream
}

// MayDraw is true of one that may then draw from a sequence, as far as its router knows.
func (s *Step) MayDraw() bool { return s.Runs() && s.Flags&(Draws|DrawsUnnamed|ShowsSQL) != 0 }

// NoLevel lies before any other of its sequence, so a CatchUp with it only asks.
func NoLevel(sequence string) Level { return Level{Sequence: sequence, Position: math.MinInt64} }

// CatchUp has a primary bring its parts of some sequences to these levels. It answers with its own.
type CatchUp struct {
	Levels []Level
	// Everywhere says that all shards have reached them.
	Everywhere bool `cbor:",omitempty"`
}

// Reminder asks a router to spread a shard's levels of some sequences, since the one that carried their draws may be lost.
type Reminder struct {
	Shard     int
	Sequences []string
}

// PostLevels tells a primary of levels that some shards may lack. It answers with those that this router is to spread, which may be further.
type PostLevels struct {
	Levels []Level
}

func codeLevels(c *coder, levels *[]Level) {
	for i := range length(c, levels) {
		l := &(*levels)[i]
		c.text(&l.Sequence)
		number(c, &l.Since)
		number(c, &l.Resets)
		number(c, &l.Position)
		c.flag(&l.Pending)
	}
}
