// Package election decides, for one seat, who leads its shard and what its copy
// must do to follow (rules 5 to 11, and 27).
//
// A Machine has no I/O, clock or goroutine. Its driver feeds it ticks, messages
// and the results of tasks, and after each one acts on its Output. Seats don't
// ask and answer: each repeats its whole view in every Message, so a message
// may be lost, late or repeated without harm. Which seat would lead best is for
// package preference to say.
package election

import (
	"zoneproof/internal/election/preference"
	"zoneproof/internal/election/roster"
	"zoneproof/internal/wal"
)

// Seats is the number of seats in a shard.
const Seats = roster.Seats

// Seat is one of a shard's seats, 0 to 2.
type Seat = roster.Seat

// Nobody is the absence of a seat.
const Nobody = roster.Nobody

// Order is a shard's seats by preference. It spreads primaries evenly over the
// zones, and a lost zone's primaries evenly over the other two.
func Order(shard int) [Seats]Seat {
	first := Seat(shard % Seats)
	peers, second := first.Peers(), shard/Seats%2
	return [Seats]Seat{first, peers[second], peers[1-second]}
}

// Phase is a seat's part in the current epoch.
type Phase uint8

// The phases of a seat.
const (
	Saving      Phase = iota // a new epoch is on its way to disk
	Searching                // has no working leader, and would vote: the pre-vote
	Campaigning              // has voted for itself
	Voting                   // has voted for Message.For
	Following                // takes WAL from Message.For, or rebuilds from it
	Leading
)

// Stamp identifies a message. Run differs for each start of the node.
type Stamp struct{ Run, Sequence uint64 }

// Message is a seat's whole view. It reveals only what the seat has saved.
type Message struct {
	From  Seat
	Stamp Stamp
	// Echo is the last message received from each seat.
	Echo [Seats]Stamp

	Epoch        wal.Epoch
	Incarnations [Seats]uint32
	Phase        Phase
	// For is the candidate or the leader. While Searching it is the successor
	// that a leader named when it resigned.
	For Seat
	// History is a leader's, once PostgreSQL is promoted.
	History wal.History

	// Position is the copy's, or the floor if that is higher.
	Position wal.Position
	Flags    Flags

	// KeepsEras is false from release 0.2.0, which sends neither of the next two.
	KeepsEras bool    `cbor:",omitempty"`
	Vouch     VouchID `cbor:",omitempty"`
	Eras      Eras    `cbor:",omitzero"`
	// Due is as in the Ancestry. Releases before 0.3.1 ignore it.
	Due VouchID `cbor:",omitempty"`

	// Gifts says that the seat could give or take one now.
	Gifts bool `cbor:",omitempty"`

	Fitness preference.Fitness
	Home    preference.Home `cbor:",omitzero"`
	Pledges Pledges         `cbor:",omitzero"`
}

// Flags qualify a Message.
type Flags uint8

const (
	// Settled says that Position was read after the WAL relay stopped (rule 5).
	// Without it, Position is only a hint.
	Settled Flags = 1 << iota
	// Proven says that the disk is known to be current (rule 10).
	Proven
	// Informed says that the seat has heard from both peers since it started, or has redeemed a pledge.
	Informed
	// Lost says that the disk is known to have lost data.
	Lost
	// Rebuilding says that the copy is below its floor, or about to be (rule 9).
	Rebuilding
	// Warm says that PostgreSQL is running, so that a promotion would be quick.
	Warm
	// Measured says that the seat has read its position since it started.
	Measured
	// Overruled says that an operator chose this seat after both others lost data.
	Overruled
)

func (m *Message) is(flags Flags) bool { return m.Flags&flags == flags }

// State is what a seat keeps on disk, outside PostgreSQL's directory.
type State struct {
	Epoch wal.Epoch `json:"epoch"`
	// Floor is the position before the last rewind.
	Floor wal.Position `json:"floor"`
	// Lost is set from the discovery of an old or empty disk until it is proven.
	Lost         bool          `json:"lost"`
	Incarnations [Seats]uint32 `json:"incarnations"`
	// Retired says that the seat has moved to another disk. This one is kept,
	// and takes no further part.
	Retired bool   `json:"retired"`
	Pledge  Pledge `json:"pledge,omitzero"`
	// Ancestry may be saved before the rest, but not after it.
	Ancestry Ancestry `json:"-"`
}

// Mark is rule 10's high-water mark: the most that a proven seat has told
// anyone. It lives in memory that outlives the process, but not the machine.
type Mark struct {
	Incarnation uint32
	Epoch       wal.Epoch
	Position    wal.Position
	// Incarnations keep an old disk from undoing a peer's move (rule 11).
	Incarnations [Seats]uint32
	// Pledge is the ID of the one that binds the seat, or zero. It keeps an old disk from undoing that (rule 27).
	Pledge uint64
	// Vouch shows a disk of a lost era to be old, however high its epoch.
	Vouch VouchID
}

// Task is what the seat's PostgreSQL should be doing. The driver runs one task
// at a time, and starts the next only when the last has wholly stopped.
type Task struct {
	// ID differs from that of every earlier task. Results name it.
	ID     uint64
	Kind   TaskKind
	Leader Seat
	Epoch  wal.Epoch
	// Era is that of Epoch.
	Era Era
	// Stray says that a Copy replaces data of another era, whose positions can't be compared with the leader's.
	Stray bool
}

func (t Task) rebuilds() bool { return t.Kind == Copy || t.Kind == Rewind }

// TaskKind is the work of a task. Each runs until it is replaced, or until the
// driver calls Ended.
type TaskKind uint8

const (
	// Settle runs PostgreSQL as a standby with no upstream, and calls Settled.
	Settle TaskKind = iota
	// Follow relays the leader's WAL, and calls Flushed.
	Follow
	// Rewind undoes, in place, the WAL that the leader lacks. If it is
	// interrupted, the seat is left with its old copy or with none.
	Rewind
	// Copy takes the leader's data beside the old copy, and then swaps them.
	Copy
	// Lead promotes PostgreSQL, creating it if the shard is new, and calls
	// Promoted, and Flushed before each send of WAL.
	Lead
)

func (k TaskKind) String() string {
	return [...]string{"settle", "follow", "rewind", "copy", "lead"}[k]
}

// Result is how a task ended by itself.
type Result uint8

const (
	// Finished is the end of a task that did its work or lost its connection.
	Finished Result = iota
	// NeedsCopy says that this copy can't be brought up to date in place.
	NeedsCopy
	// Unfit says that a leader could feed neither replica, so the other two should elect without it.
	Unfit
)

// Output is what the driver must bring about, in this order: raise Mark, start
// to save State, heed its Shuns, start Task and Inquiry, and only then send a Message.
type Output struct {
	// Proven lets the seat confirm, acknowledge and answer. Mark is raised only then.
	Proven  bool
	Mark    Mark
	State   State
	Task    Task
	Inquiry Inquiry
}
