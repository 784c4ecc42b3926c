package election

// This file is for a shard whose primary has lacked WAL that a router saw to be durable (rule 10). No seat could
// tell that its disk is old, so the router's word does what their marks would have. journal/decisions/sightings.md has the proof.

// Refute stops the shard until it has had a vouch with an id of at least due.
func (m *Machine) Refute(due VouchID) {
	m.learnDue(due)
	m.advance()
}

// Refuted says that the shard has not had that vouch.
func (m *Machine) Refuted() bool { return m.state.Ancestry.refuted() }

// refuted says that the seat takes no part in any election, and follows nobody.
func (a *Ancestry) refuted() bool { return a.Vouch < a.Due }

func (m *Machine) learnDue(due VouchID) {
	if due <= m.state.Ancestry.Due {
		return
	}
	if m.state.Ancestry.Due = due; m.state.Ancestry.refuted() {
		m.startOver()
		m.overruled = false
		m.standDown()
	}
}

// FollowsRefuted says that a leader's era is the first since the shard was refuted.
func (m *Machine) FollowsRefuted() bool { return m.eras()[1].Vouch < m.state.Ancestry.Due }

func (m *Machine) whyRefuted(names [Seats]string) string {
	const why = "the shard has lost acknowledged writes that a router has seen, so its disks are old: "
	longest := m.longest()
	advice := "for " + names[longest.From] + ", which has the most WAL"
	for _, seat := range m.config.Self.Peers() {
		switch p := &m.peers[seat]; {
		case !p.alive():
			advice = "for two of its seats"
		case !m.settled || p.last.Phase != Following && p.last.Phase != Leading && !p.last.is(Settled):
			return why + "its seats are finding which has the most WAL"
		}
	}
	return why + "put the current ones back and set aside any other that has run beside the old ones; or accept that loss with zoneproof vouch " + advice
}
