// Package admission decides which of a node's streams may use a backend, and when,
// so that no key, statement or role holds up the others.
//
// The decisions are made by scheduler, a step function with no I/O, clock or
// goroutine. A [Door] drives it. The scheduler knows what each stream that holds a
// backend is waiting for, PostgreSQL or its client, and limits the first kind much
// more tightly than the second.
package admission

import (
	"errors"
	"time"
)

// The ways in which Enter and Run fail, besides an error of the Supply.
var (
	ErrOverloaded  = errors.New("no backend came free in time")
	ErrHeld        = errors.New("new transactions are being held")
	ErrLockTimeout = errors.New("it queued for its lock_timeout behind streams that waited for a lock")
	ErrInterrupted = errors.New("the wait for a backend was interrupted")
)

// Kind is what a stream is going to do, as far as its first request shows.
type Kind uint8

// The kinds of stream.
const (
	// Unkeyed work names no key. Nothing says which rows it wants.
	Unkeyed Kind = iota
	// KeyBlock is a key's transaction that will wait for its client.
	KeyBlock
	// KeyWrite is a key's write that commits without waiting for its client.
	KeyWrite
	KeyRead
	// FanOut is part of a statement that goes to several shards.
	FanOut
)

func (k Kind) keyed() bool { return k != Unkeyed && k != FanOut }

// Supply finds backends for one stream.
type Supply interface {
	// Lend gives the stream an idle backend, if one suits it and so many more are left. It must not block.
	Lend(spare int) bool
	// Open adds an idle backend that would suit it. It may be called concurrently,
	// and may outlast the stream.
	Open() error
}

// Ticket describes a stream that wants a backend.
type Ticket struct {
	Role string
	// Statement is the same for streams that begin alike.
	Statement uint64
	Kind      Kind
	Key       uint64
	// Opening is the same for a transaction and its retry.
	Opening uint64
	// Joins says that its transaction holds a backend of another shard.
	Joins bool
	// Brief says that it names no key and will wait for no client's next statement, as an operator's query does.
	Brief bool
	// MayWrite says that it is subject to the pause between writes.
	MayWrite bool
	// Timed says that it has a lock_timeout, which runs only in PostgreSQL.
	Timed bool
	// Waited is its age so far, and Patience how much longer it may wait.
	Waited, Patience time.Duration
	// Bytes is the memory that it holds meanwhile.
	Bytes  int
	Supply Supply
}

// Limits size a Door.
type Limits struct {
	// Backends is how many streams may hold one at once.
	Backends int
	// Cores is how many the machine lets PostgreSQL use.
	Cores int
}

// Most counts the further backends that are kept for streams that join a transaction.
// Without them, two shards could fill up with transactions that each wait for the other.
func (l Limits) Most() int { return l.Backends + l.Backends/reserveDivisor }

// forBrief is how many of those further backends only brief streams get, so that
// an operator can still find and end transactions that have taken all the rest.
func (l Limits) forBrief() int { return min(l.Backends/32, 2) }

// Within lowers the limits until Most is no more than connections.
func (l Limits) Within(connections int) Limits {
	l.Backends = max(min(l.Backends, connections*reserveDivisor/(reserveDivisor+1)), 1)
	return l
}

// slots is how many statements may be running before new transactions wait. More would
// only move the queue into the kernel, where the holder of a lock has no priority.
func (l Limits) slots() int { return slotsPerCore * max(l.Cores, 2) }
