package wire

import "time"

// JoinCall asks a primary for its part in a shard's join (rule 36). Like one about a step, it must not be repeated.
type JoinCall struct {
	Op JoinOp
	// Part is a random name for one try, and Shard the one that joins.
	Part  string
	Shard int
	// Again has one shard alone repeat a part that a vouch has lost. It stops its interleaved sequences, and deals none.
	Again bool `cbor:",omitempty"`

	Blueprint *Blueprint    `cbor:",omitempty"`
	Rows      *CopiedRows   `cbor:",omitempty"`
	MaxHold   time.Duration `cbor:",omitempty"`
	// Reached has each shard's answer of that name, and At numbers the reset of the sequences.
	Reached []string `cbor:",omitempty"`
	At      Moment   `cbor:",omitempty"`
	GID     string   `cbor:",omitempty"`
}

// JoinOp is what a JoinCall does.
type JoinOp uint8

// These come in this order. Any failure ends the part. Only the answer to PrepareJoin passes the gate.
const (
	BeginJoin     JoinOp = iota + 1 // on all: open the part. An old shard keeps DDL and steps out, raises its count, and answers Version
	BeginLending                    // in its place, on shard 0, while the new shard repeats its part: keep DDL out, and change nothing
	DrawBlueprint                   // on shard 0: answer Blueprint
	BuildSchema                     // on the new shard: make what Blueprint describes
	TakeCopies                      // on shard 0: keep writers out of the reference tables, and answer the Rows after the given ones
	PutCopies                       // on the new shard: insert Rows
	DigestContent                   // on those two: answer the Digests of the catalog's listings and of the reference tables
	HoldDraws                       // on all: hold new transactions, and give the open ones a part of MaxHold to end
	StopDraws                       // on all: lock the reference tables and the interleaved sequences, and answer Reached. It is empty if one is in use
	ResumeDraws                     // on all: undo both, for another try
	PrepareJoin                     // on all: deal the sequences out anew beyond Reached, and prepare the part as GID
	AbandonJoin
	KeepJoin // at any time: the router is still at work, however long another call takes
)

// Begins reports whether it opens a part.
func (op JoinOp) Begins() bool { return op == BeginJoin || op == BeginLending }

// Blueprint has the scripts that give an empty shard the roles and the schema, in the order in which they run.
type Blueprint struct {
	Roles string
	// Schema may run users' code, so it gets no privilege (rule 18).
	Schema                 string
	Owners, Grants, Places string
}

// ComparesMeanings is among the names of a shard's digests, unless its release compares only what routers read.
const ComparesMeanings = "checks of its release: finish the upgrade first"

// CopiedRows are some of one reference table's.
type CopiedRows struct {
	// Table is its place among those, by name. Last is the ctid of the last row.
	Table int
	Last  string `cbor:",omitempty"`
	// Texts is an array of them.
	Texts []byte `cbor:",omitempty"`
}

// Joined answers a JoinCall, within a Moved.
type Joined struct {
	Version   string            `cbor:",omitempty"`
	Blueprint *Blueprint        `cbor:",omitempty"`
	Rows      *CopiedRows       `cbor:",omitempty"`
	Digests   map[string]string `cbor:",omitempty"`
	// Reached is a JSON object, with the state of the shard's part of each sequence.
	Reached string `cbor:",omitempty"`
	Stamp   Stamp  `cbor:",omitempty"`
	// Catalog is the JSON of the one that the join would leave. A lone shard gives it as its part begins.
	Catalog string `cbor:",omitempty"`
	// Definitions is the JSON of zoneproof.stored_queries. Shard 0 gives it as its part begins.
	Definitions string `cbor:",omitempty"`
}
