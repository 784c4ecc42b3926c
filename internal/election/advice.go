package election

import (
	"slices"

	"zoneproof/internal/election/preference"
)

// Advisor says who should lead. The machine heeds it only in choosing who stands first, and who gets or gives WAL.
func (m *Machine) Advisor() *preference.Advisor { return m.advisor }

// advisorsView hides the machine's methods from its Advisor.
type advisorsView struct{ m *Machine }

func (v advisorsView) Self() preference.Self {
	const golden = 0x9e3779b97f4a7c15 // spreads the epochs
	m := v.m
	return preference.Self{
		Leading: m.phase == Leading, Following: m.phase == Following, Leader: m.subject,
		Rebuilding: m.task.rebuilds(), Lot: m.config.Run + uint64(m.state.Epoch)*golden,
	}
}

func (v advisorsView) Peer(seat Seat) preference.Peer {
	p, epoch := &v.m.peers[seat], v.m.state.Epoch
	up := p.alive() && p.last.is(Proven|Warm)
	return preference.Peer{
		Alive: p.alive(), Gone: p.silence >= abandonTicks,
		Working: up && p.last.Epoch == epoch, Ready: up && p.last.Phase == Following && p.last.Position.Epoch == epoch,
	}
}

func (v advisorsView) Fitness(peer Seat) preference.Fitness { return v.m.peers[peer].last.Fitness }

// asCandidate describes a message's sender, whom one of the searching seats may have named.
func (m *Message) asCandidate(searching []*Message) preference.Candidate {
	named := slices.ContainsFunc(searching, func(seat *Message) bool { return seat.For == m.From })
	return preference.Candidate{Seat: m.From, Named: named, Warm: m.is(Warm), Position: m.Position, Fitness: m.Fitness}
}
