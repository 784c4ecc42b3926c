package wire

import (
	"time"

	"zoneproof/internal/owners"
)

// LongestHold bounds a Move's MaxHold.
const LongestHold = 5 * time.Second

// Move gives a target those of some hashes that a source owns, in steps. The source stores its JSON form.
type Move struct {
	ID     string       `json:"id"`
	From   int          `json:"from"`
	To     int          `json:"to"`
	Hashes owners.Range `json:"hashes"`
	// Key, if there is one hash, may have the canonical bytes of its key.
	Key []byte `json:"key"`
	// MaxHold is how long a step may keep writers waiting before it prepares.
	MaxHold time.Duration `json:"max_hold_ns"`
	// MaxWAL is for each of the two shards.
	MaxWAL int64 `json:"max_wal_bytes_per_s"`
	// EndWriters has a step roll back those that it has not outlasted in time.
	EndWriters bool `json:"end_writers,omitempty"`
	Progress
}

// Progress is how far a Move has got. Its counts lack a step whose router was lost.
type Progress struct {
	State MoveState `json:"state"`
	// Why says what it waits for, or what stopped it.
	Why string `json:"why,omitempty"`
	// Next is the first hash that it has yet to come to.
	Next  uint64 `json:"next"`
	Steps int64  `json:"steps"`
	Rows  int64  `json:"rows"`
	// WAL is that of both shards.
	WAL int64 `json:"wal_bytes"`
	// LongestHold reaches to the end of its step's commit.
	LongestHold time.Duration `json:"longest_hold_ns"`
	// Stayed describes the first keys that were too large for MaxHold.
	Stayed []string `json:"stayed,omitempty"`
	// Over says that it takes no more steps, and has left nothing behind.
	Over bool `json:"over"`
}

// MoveState is Moving for as long as a Move takes steps.
type MoveState string

// The states of a move.
const (
	Moving       MoveState = "moving"
	MoveDone     MoveState = "done"
	MoveCanceled MoveState = "canceled"
	MoveStopped  MoveState = "stopped"
)

// MoveCall asks a primary about a move. Unlike other calls, one about a part must not be repeated.
type MoveCall struct {
	Op   MoveOp
	Move *Move `cbor:",omitempty"`
	// Part is a random name for one try at a step.
	Part string `cbor:",omitempty"`

	// Rows is the most that the slice may have, unless it has one hash.
	Rows     int              `cbor:",omitempty"`
	Holdings []owners.Holding `cbor:",omitempty"`
	Slice    owners.Range
	Data     []byte        `cbor:",omitempty"`
	Patience time.Duration `cbor:",omitempty"`
	Lost     []IndexID     `cbor:",omitempty"`
	GID      string        `cbor:",omitempty"`

	Consignment Consignment `cbor:",omitzero"`
	Piece       int         `cbor:",omitempty"`
	// BackedUp has what some shards have answered to AwaitBackups.
	BackedUp map[int]owners.Tenure `cbor:",omitempty"`
}

// MoveOp is what a MoveCall does.
type MoveOp uint8

// These are for a move's source.
const (
	CheckMove   MoveOp = iota + 1 // fail if Move could not finish, and answer Warnings
	StartMove                     // store Move
	ShowMove                      // answer the last Move, if there has been one
	CancelMove                    // end it after the step that is prepared, if any
	ClaimMove                     // store the Progress of Move, if given. Answer the Move, unless another router runs it
	ReleaseMove                   // let another router claim it
	IndexHashes                   // build the indexes by which its steps find rows
	DropIndexes                   // drop those
	WeighHashes                   // answer Weights
)

// These are for the two parts of a step, in this order. Any failure ends the part. Only PreparePart, and the source's HandOver, pass the gate.
const (
	BeginPart     MoveOp = iota + 32 // open it for Move, and answer Begun
	HandOver                         // give Slice to the target, by the map of Holdings. The source begins its copy
	TakeRows                         // answer the source's next Data, or none at its end
	PutRows                          // apply Data on the target, and answer the Entries that it needs elsewhere
	HoldNewcomers                    // hold the writers whose transactions have run nothing yet, and give the present ones Patience to end
	HoldSlice                        // hold all, and answer whether the slice has lost its writers within Patience
	LiftHold                         // undo both, for another try
	DeleteRows                       // the source begins to delete. What the copy lacks follows by TakeRows
	PreparePart                      // prepare it as GID. The target takes over the marks of Lost
	AbandonPart
)

// Moved answers a MoveCall.
type Moved struct {
	// Failure says why it was not done. Lasting says that another try would fail alike, and Late that MaxHold ran out.
	Failure       string `cbor:",omitempty"`
	Lasting, Late bool   `cbor:",omitempty"`

	Move      *Move    `cbor:",omitempty"`
	Warnings  []string `cbor:",omitempty"`
	Weights   []Weight `cbor:",omitempty"`
	Joined    *Joined  `cbor:",omitempty"`
	Begun     *Begun   `cbor:",omitempty"`
	Data      []byte   `cbor:",omitempty"`
	Entries   []Entry  `cbor:",omitempty"`
	Outlasted bool     `cbor:",omitempty"`
	// Rows answers TakeRows and PutRows, with how many the part has deleted or kept by now. It counts entries too.
	Rows int64 `cbor:",omitempty"`
	// Stamp and WAL answer PreparePart.
	Stamp Stamp `cbor:",omitempty"`
	WAL   int64 `cbor:",omitempty"`

	Consignments []Consignment `cbor:",omitempty"`
	Piece        int           `cbor:",omitempty"`
	Tenure       owners.Tenure `cbor:",omitempty"`
	Kept         *Kept         `cbor:",omitempty"`
}

// Begun describes a shard whose map and schema a part has locked.
type Begun struct {
	Holdings []owners.Holding
	// Layout is equal on two shards if their sharded tables are.
	Layout string

	// The rest is from the source. Slice is nil if the move has none left.
	Slice *owners.Range `cbor:",omitempty"`
	// Key describes that of a slice of one hash. TooLarge says that it could not be deleted within MaxHold.
	Key      string `cbor:",omitempty"`
	TooLarge bool   `cbor:",omitempty"`
	// Sequences are the interleaved ones, and Lost the global indexes whose entries it may have lost.
	Sequences []string  `cbor:",omitempty"`
	Lost      []IndexID `cbor:",omitempty"`
}

// Weight estimates the bytes of a shard's rows whose hashes are above the last Weight's, and reach to this one's.
type Weight struct {
	_     struct{} `cbor:",toarray"`
	Last  uint64
	Bytes int64
}
