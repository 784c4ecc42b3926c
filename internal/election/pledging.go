package election

// This file joins the machine to its pledges (rule 27).

// SetNotaries takes those of a new topology.
func (m *Machine) SetNotaries(notaries Notaries) { m.pledges.notaries = notaries }

// tendPledge follows every input.
func (m *Machine) tendPledge() {
	if pledge := &m.state.Pledge; pledge.binds() && (m.state.Shuns(pledge.Holder) || m.proven && pledge.Notaries != m.pledges.notaries) {
		m.pledges.withdraw()
	}
	now := standing{retired: m.state.Retired, proven: m.proven, needsProof: m.measured && !m.vouched, saved: m.saved.Pledge, task: m.task}
	for _, seat := range m.config.Self.Peers() {
		p := &m.peers[seat]
		leads := m.task.Kind == Lead && m.history != nil && p.last.Phase == Following && p.last.Epoch == m.task.Epoch
		now.servesWith[seat] = p.alive() && (leads || m.task.Kind == Follow && m.task.Leader == seat)
	}
	m.pledges.inquire(&now)
}

// Answered takes what the notaries said.
func (m *Machine) Answered(inquiry Inquiry, nonces Nonces) {
	if inquiry != m.pledges.inquiry {
		return
	}
	if m.pledges.takeAnswer(nonces, m.state.Incarnations) {
		m.peers[Seats-m.config.Self-inquiry.Pledge.Holder].silence = abandonTicks
	}
	m.advance()
}

// MayReboot says that this seat could prove its disk after a reboot, although a peer is silent.
func (m *Machine) MayReboot() bool { return m.pledges.isHeld() }

func (m *Machine) provesItself() bool {
	return m.pledges.isRedeeming() || !m.proven && m.pledges.redeemed && m.CouldVote(m.state.Pledge.Holder)
}

// Absolve takes an operator's word that the holder or the notaries that the seat waits for have stopped,
// and so forgotten its pledge. It reports whether the seat then needs no vouch for its disk.
func (m *Machine) Absolve() (enough bool) {
	if !m.pledges.awaitsNotaries() {
		return false
	}
	m.pledges.release()
	m.advance()
	return m.proven
}
