package wire

import "time"

// Waiting tells a node that a stream's transaction waits for a shard, and so is not idle.
// If the stream has prepared its part, that is no orphan for a while yet. A zero Waiter takes this back.
type Waiting struct {
	Stream StreamID
	Waiter Waiter
}

// Waiter is a session with several streams, during one wait.
type Waiter struct {
	// Name is random, and not zero.
	Name uint64
	// Shards are those where it has a request outstanding.
	Shards []int
	// Doubled says that its session has two backends on some shard, whose PostgreSQL takes them for strangers.
	Doubled bool `cbor:",omitempty"`
}

// GetBlocks asks a primary which Waiters wait there for each other's locks.
type GetBlocks struct{}

// Block says that one Waiter waits for another, perhaps through transactions that have one part.
type Block struct {
	Blocked uint64
	By      Waiter
}

// Suspend tells a primary that no request need wait for the part that a stream has prepared, since
// its transaction is undecided. Back withdraws that for good, and must come before a decision to commit.
type Suspend struct {
	Stream StreamID
	Back   bool
}

// Client tells any node what a stream's client is doing. Idleness belongs to the client, and
// a stream sees only its own part of the work.
type Client struct {
	Stream StreamID
	// Idle is how long ago it last made progress.
	Idle time.Duration
	// Stalled says that it has not read for its limit. The stream then counts as idle even if it waits for other shards.
	Stalled bool
	// Limit, if set, replaces [Open.IdleLockTimeout]. A node of release 0.4.0 ignores it.
	Limit *time.Duration
}
