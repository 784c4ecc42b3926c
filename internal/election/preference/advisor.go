// Package preference says which of a shard's seats would lead best. It only advises:
// it can't reach an epoch, a vote or a task, so no rule of safety depends on it.
//
// An Advisor has no I/O, clock or goroutine. It takes a seat's Readings, sees the election
// through a View, and answers four questions:
//
//   - Compare: which of two candidates should stand first?
//   - Successor: to whom should a slow or sick leader yield now?
//   - Move: where should a sound leader go, in a planned failover?
//   - ShedsReads: should a replica leave reads to the other seats?
package preference

import "zoneproof/internal/election/roster"

// Seat is one of a shard's seats.
type Seat = roster.Seat

const (
	seats  = roster.Seats
	nobody = roster.Nobody
)

// View is all that an Advisor can see of the election. It gives only copies.
type View interface {
	Self() Self
	Peer(Seat) Peer
	// Fitness is what a peer last said of itself.
	Fitness(peer Seat) Fitness
}

// Self is the part that the Advisor's own seat now has.
type Self struct {
	// During an election the seat is neither of these.
	Leading, Following bool
	// Leader is the one that it is Following.
	Leader Seat
	// Rebuilding says that its data is being replaced or rewound.
	Rebuilding bool
	// Lot is a random number, which changes with each leader.
	Lot uint64
}

// Peer is what the election knows of another seat.
type Peer struct {
	// Alive says that the two seats hear each other, and Gone that this one has stopped waiting for it.
	Alive, Gone bool
	// Working says that it is alive and proven, and runs PostgreSQL in this seat's epoch.
	Working bool
	// Ready says that it is alive and proven, and follows with WAL of this seat's epoch on a running PostgreSQL.
	Ready bool
}

// Advisor is one seat's judgement of who should lead. It is not safe for concurrent use.
type Advisor struct {
	self     Seat
	order    [seats]Seat
	election View

	unscrubbed bool
	gauges     gauges
	fitness    Fitness
	verdict    verdict
	settlement settlement
	shedding   shedding
}

// New starts an Advisor. All else being equal, it prefers the seats in the given order.
func New(self Seat, order [seats]Seat, election View) *Advisor {
	return &Advisor{self: self, order: order, election: election}
}

// Fitness is what the seat should tell its peers.
func (a *Advisor) Fitness() Fitness { return a.fitness }

func (a *Advisor) fitnessOf(seat Seat) Fitness {
	if seat == a.self {
		return a.fitness
	}
	return a.election.Fitness(seat)
}

func (a *Advisor) leads() bool { return a.election.Self().Leading }
