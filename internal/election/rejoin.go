package election

import "zoneproof/internal/wal"

// direct chooses the task that the phase calls for.
func (m *Machine) direct() {
	next := m.wanted()
	if next.Kind == m.task.Kind && next.Leader == m.task.Leader && next.Epoch == m.task.Epoch {
		return
	}
	// Every other task starts from a settled position and a saved state.
	if next.Kind != Settle && (!m.settled || next.Epoch == m.resting || m.state != m.saved) {
		next = Task{Kind: Settle, Leader: Nobody}
	}
	if next.Kind != Settle || m.task.Kind != Settle {
		m.start(next)
	}
}

func (m *Machine) start(task Task) {
	task.ID = m.task.ID + 1
	m.task, m.settled, m.history = task, false, nil
	if task.rebuilds() {
		m.advisor.SetStreamless(true)
	}
	if task.Kind == Follow {
		m.history = m.peers[task.Leader].last.History
	}
}

func (m *Machine) wanted() Task {
	busy := m.task.Kind != Settle && m.task.Kind != Lead && m.task.Epoch == m.state.Epoch && !m.state.Retired
	switch {
	case m.phase == Leading && (m.proven || m.task.Kind == Lead):
		return Task{Kind: Lead, Leader: m.config.Self, Epoch: m.state.Epoch, Era: m.eras()[0]}
	case busy && m.phase == Following && m.task.Leader == m.subject:
		return m.task
	case busy && m.phase == Searching && m.mayReturn(m.task.Leader):
		return m.task
	case m.phase == Following && m.settled:
		return m.rejoin()
	}
	return Task{Kind: Settle, Leader: Nobody}
}

// mayReturn says that a suspected leader may only be late. Suspicion alone
// stops no WAL.
func (m *Machine) mayReturn(leader Seat) bool {
	p := &m.peers[leader]
	return p.last.Phase == Leading && max(p.silence, p.deaf) < abandonTicks
}

// rejoin picks the way from a settled copy to the leader's (rules 7 and 9).
func (m *Machine) rejoin() Task {
	leader := &m.peers[m.subject].last
	task := Task{Leader: m.subject, Epoch: m.state.Epoch, Era: leader.Eras[0], Stray: m.straysFrom(leader)}
	switch {
	case leader.History == nil || leader.Epoch != m.state.Epoch:
		return Task{Kind: Settle, Leader: Nobody}
	case m.needsCopy || task.Stray || m.position == (wal.Position{}):
		task.Kind = Copy
	case leader.History.Contains(m.position, leader.Epoch):
		task.Kind = Follow
	case m.thirdIsSafe():
		// direct holds the task back until the floor is saved.
		task.Kind, m.state.Floor = Rewind, m.claim()
	case m.thirdIsUp() && m.age < thirdTicks:
		return Task{Kind: Settle, Leader: Nobody}
	default:
		task.Kind = Copy
	}
	return task
}

func (m *Machine) third() *peer { return &m.peers[Seats-m.config.Self-m.subject] }

// thirdIsUp takes the leader's word too. After an outage, each survivor ignores this seat until its own pledge has ended.
func (m *Machine) thirdIsUp() bool {
	return m.third().alive() || m.peers[m.subject].last.Fitness.Reaches(Seats-m.config.Self-m.subject)
}

// thirdIsSafe says that two other disks hold all that this one answers for, as any log of a later epoch does.
// The third seat may have fallen silent since it said so. It gives up that log only for one of a still later
// epoch, which this seat can't have shown it. journal/decisions/second-zone.md has the proof.
func (m *Machine) thirdIsSafe() bool {
	third := &m.third().last
	return m.third().heard && third.is(Proven) && !third.is(Rebuilding) && !m.Outdated(third) &&
		third.Position.Epoch > m.claim().Epoch && !third.straysFrom(&m.peers[m.subject].last)
}
