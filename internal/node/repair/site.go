// Package repair finds what is wrong with a seat's disk and data: it watches them, scrubs them (rule 26), and
// compares them with the peers'. It changes no data in use. All that it finds goes into the seat's Health, and
// the election then has a sick seat give way, and a damaged one take a copy.
//
// A new kind of repair is a file here that is given a Site, and a finding in Health.
package repair

import (
	"context"
	"log/slog"
	"net"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// Interval is how often a seat that is not at rest looks for each trouble.
const Interval = 500 * time.Millisecond

// A shard at rest writes nothing, and reads only on its replicas.
const restingRounds = 20

// Seat is all that repairs may do with their seat.
type Seat interface {
	Current() (*duty.Duty, <-chan struct{})
	// Look runs see under the seat's lock, so see must never wait.
	Look(see func(View))
	// Step is Look for what alters the Health. The election then acts on that, and if alter says so the peers hear of it at once.
	Step(alter func(View) (tell bool))
	Dial(context.Context, election.Seat, link.Purpose) (net.Conn, error)
	// CheckPeer fails unless a name is that of another seat of the shard.
	CheckPeer(name string) error
}

// View is what the seat knows. It holds only during a Look or a Step.
type View interface {
	Task() election.Task
	Position() wal.Position
	Resting() bool
	Peer(election.Seat) Peer
}

// Peer is what another seat last said of itself.
type Peer struct {
	Present, Sick, Damaged, Unscrubbed, LacksData, Slow bool
	// Leads says that this seat follows it.
	Leads bool
	// FreshIn is the epoch in which it is a fresh replica, or zero.
	FreshIn wal.Epoch
	// LogEnd is zero if it has no data, or has not been heard.
	LogEnd wal.LSN
	// MetDamage says that this seat leads, and that the peer's copy of it met a corrupt page.
	MetDamage bool
}

// Site is what each kind of repair is given.
type Site struct {
	Seat     Seat
	Health   *Health
	Postgres *postgres.Instance
	Log      *slog.Logger
	Self     election.Seat
	Names    [election.Seats]string
	// Queue must be set before the seat runs.
	Queue    Queue
	Progress Progress
}

// Regularly calls check until ctx ends.
func (s *Site) Regularly(ctx context.Context, check func()) {
	for round := 1; chans.Sleep(ctx, Interval); round++ {
		if !look(s, View.Resting) || round%restingRounds == 0 {
			check()
		}
	}
}

// Read returns something of the Health, to a caller that does not hold the seat's lock.
func Read[T any](s *Site, get func(*Health) T) T {
	return look(s, func(View) T { return get(s.Health) })
}

func look[T any](s *Site, get func(View) T) (found T) {
	s.Seat.Look(func(v View) { found = get(v) })
	return found
}

// change alters the Health, and tells everyone at once.
func (s *Site) change(alter func(*Health)) {
	s.Seat.Step(func(View) bool {
		alter(s.Health)
		return true
	})
}

// anyPeer reports whether either matches.
func (s *Site) anyPeer(v View, match func(Peer) bool) bool {
	peers := s.Self.Peers()
	return match(v.Peer(peers[0])) || match(v.Peer(peers[1]))
}
