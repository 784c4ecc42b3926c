package wire

import "math"

// A session behind a door may go on at another router, which must then find what the first has committed
// without having heard from it (rule 12, and journal/decisions/door.md). So the tags of such a session begin with a Claim.

// Seed is random for each session on each router.
type Seed [10]byte

// Claim is the start of all the tags of one transaction: its session's seed, and a count.
type Claim [13]byte

// Seed is its session's.
func (c Claim) Seed() Seed { return Seed(c[:]) }

// Next is that of the session's next transaction. It comes round again only after more commits than MaxSearchBytes can hold.
func (c Claim) Next() Claim {
	for i := len(c) - 1; i >= len(Seed{}); i-- {
		if c[i]++; c[i] != 0 {
			break
		}
	}
	return c
}

// Shape is the rest of a tag.
type Shape struct {
	// Serial counts the tags of one stream. The last has the output.
	Serial uint8
	// Owed counts the first steps of the tag's request, whose output is not the client's. Steps is the StepCount of the others.
	Owed, Steps uint8
}

// StepCount fits a number of steps into a Shape. It is zero only for none, since that marks a commit with no output.
func StepCount(steps int) uint8 { return uint8((steps-1)%math.MaxUint8 + 1) }

// Tag makes one of the transaction's.
func (c Claim) Tag(s Shape) Tag { return Tag(append(c[:], s.Serial, s.Owed, s.Steps)) }

// Claim names the tag's transaction. A tag that is all random has one to itself.
func (t Tag) Claim() Claim { return Claim(t[:]) }

// Shape undoes [Claim.Tag].
func (t Tag) Shape() Shape {
	rest := t[len(Claim{}):]
	return Shape{Serial: rest[0], Owed: rest[1], Steps: rest[2]}
}

// MaxSearchBytes bounds the WAL that a Fence may have a node read, since its positions come from a door.
const MaxSearchBytes = 256 << 20

// Fence is a Resolve by a router that did not send the commit. The primary first refuses each tag's
// seed for good, and outlasts the streams that have it.
type Fence struct {
	Resolves []Resolve
}

// Finding is what a Fence has found of one transaction.
type Finding struct {
	Fate   Fate
	Shape  Shape  `cbor:",omitzero"`
	Output []byte `cbor:",omitempty"`
	// Time is as in an Answer.
	Time int64 `cbor:",omitempty"`
}
