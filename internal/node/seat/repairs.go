package seat

import (
	"context"
	"net"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/repair"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// repaired is a Seat as package repair sees it: its repair.Seat, View and Effects.
type repaired struct{ s *Seat }

func (r repaired) Current() (*duty.Duty, <-chan struct{}) { return r.s.Current() }

func (r repaired) Look(see func(repair.View)) {
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	see(r)
}

func (r repaired) Step(alter func(repair.View) bool) {
	r.s.step(func(*election.Machine) {
		if alter(r) {
			r.s.heartbeats.due = true
		}
	})
}

func (r repaired) Dial(ctx context.Context, peer election.Seat, purpose link.Purpose) (net.Conn, error) {
	return r.s.peers.dial(ctx, peer, purpose)
}

func (r repaired) CheckPeer(name string) error {
	_, err := r.s.peers.named(name)
	return err
}

func (r repaired) Task() election.Task    { return r.s.output.Task }
func (r repaired) Position() wal.Position { return r.s.machine.Position() }
func (r repaired) Resting() bool          { return r.s.rest.resting }

func (r repaired) Peer(seat election.Seat) repair.Peer {
	s, peer := r.s, &r.s.conditions.peers[seat]
	return repair.Peer{
		Present: peer.present(), Sick: peer.sick, Damaged: peer.Damaged, Unscrubbed: peer.Unscrubbed, FreshIn: peer.freshIn, LogEnd: peer.logEnd,
		LacksData: s.machine.LacksData(seat), Slow: s.machine.Advisor().IsSlow(seat), Leads: s.machine.Follows(seat), MetDamage: s.primary != nil && peer.DamageIn == s.primary.epoch,
	}
}

func (r repaired) SetSick(sick bool)             { r.s.machine.Advisor().SetSick(sick) }
func (r repaired) SetUnscrubbed(unscrubbed bool) { r.s.machine.Advisor().SetUnscrubbed(unscrubbed) }

func (r repaired) Mute(muted bool) {
	if r.s.replica != nil {
		r.s.replica.muted.Store(muted)
	}
}

// Repairs is for upkeep that the node runs beside the seat.
func (s *Seat) Repairs() *repair.Site { return s.repairs }

// NewComparer must come before Run.
func (s *Seat) NewComparer() *repair.Comparer { return repair.NewComparer(s.repairs, s.scrubber) }

// Sick reports whether the seat's disk is full, its data corrupt, or its certificate not valid.
func (s *Seat) Sick() bool { return repair.Read(s.repairs, (*repair.Health).Sickness) != nil }

// Scrubbed says that the data has passed a scrub since the last crash, rewind or copy, and that none has since found it stale.
func (s *Seat) Scrubbed() bool { return repair.Read(s.repairs, (*repair.Health).Scrubbed) }

// VetPart scrubs what a part of a base backup stands for.
func (s *Seat) VetPart(ctx context.Context, part postgres.Extent) error {
	return s.scrubber.VetPart(ctx, part)
}

// VetSource scrubs the first pages of a relation that a statement builds from.
func (s *Seat) VetSource(ctx context.Context, path string, pages uint32) error {
	return s.scrubber.VetSource(ctx, path, pages)
}

// Scrubbing says that the data has yet to pass a scrub.
func (s *Seat) Scrubbing() bool { return repair.Read(s.repairs, (*repair.Health).Unscrubbed) }

func (s *Seat) isSicker(peer election.Seat) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.conditions.peers[peer].sick && s.health.Sickness() == nil
}

// isCurable says that a copy of a leader would rid this seat of damage.
func (s *Seat) isCurable(leader election.Seat) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health.Damaged() && !s.conditions.peers[leader].Damaged
}
