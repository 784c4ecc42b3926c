package election

import (
	"cmp"
	"slices"

	"zoneproof/internal/election/preference"
	"zoneproof/internal/election/roster"
	"zoneproof/internal/wal"
)

// TickInterval is how often the driver calls Tick and sends a heartbeat. Time is
// counted in ticks, so a seat's own pauses are not held against its peers.
// Safety depends on none of these figures.
const TickInterval = roster.TickInterval

const (
	suspectTicks  = 7  // a peer has said nothing
	blackoutTicks = 5  // a peer that then speaks again may have suspected the leader for no fault of its own
	deafTicks     = 14 // a peer talks, but doesn't hear this seat
	abandonTicks  = 20 // stop waiting for WAL from a suspected leader
	courtesyTicks = 3  // let a better candidate go first
	namedTicks    = 20 // let the successor that a leader named go first, though it may be late
	streamTicks   = 40 // let one go first that can continue the change stream, though it may be slow to settle
	thirdTicks    = 20 // wait for the third seat, so as to rewind rather than copy
	campaignTicks = 10 // doubled after each failure, for slow disks and networks
	benchTicks    = 10 // after a failed promotion, so as not to race through epochs
	unfitTicks    = 60 // after a leader fed nobody, although it has the most WAL
	maxDoublings  = 4
	// The bench doubles with each failed promotion, and most while PostgreSQL doesn't even start.
	maxColdDoublings = 10
)

// Config is what a seat knows when it starts.
type Config struct {
	Self  Seat
	Order [Seats]Seat
	// Run is random, and not zero.
	Run uint64
	// Incarnations are the topology's.
	Incarnations [Seats]uint32
	// State is from the disk, and zero if there is none.
	State State
	// Mark is from memory, and zero if there is none.
	Mark Mark
	// Chartered says that init made this disk, and that it has never held data.
	Chartered bool
	// Vouched says that an earlier run took a vouch, and that the seat has not been on duty since.
	Vouched bool
	// Gifts says that the driver can send and take them.
	Gifts bool
}

// peer is what a seat knows of another.
type peer struct {
	last    Message
	heard   bool // see isAnswer
	sound   bool // it has answered while it was not Lost
	silence int
	deaf    int
}

func (p *peer) alive() bool { return p.silence < suspectTicks && p.deaf < deafTicks }

// Machine is one seat's election and rejoin logic. It is not safe for
// concurrent use.
type Machine struct {
	config      Config
	incarnation uint32
	// state runs ahead of saved while a write is under way. Nothing is decided
	// or revealed until they are equal again.
	state, saved State

	peers     [Seats]peer
	highest   wal.Epoch // in any message, or saved
	sent      Message
	phase     Phase
	subject   Seat // Message.For
	followed  Seat // its last leader
	age       int  // ticks in this phase
	electable int  // ticks for which this seat could have campaigned
	defeats   int
	fumbles   int         // promotions that have failed in a row
	benched   int         // ticks before it may campaign again
	history   wal.History // of the task's epoch
	proof     Proof

	task      Task
	resting   wal.Epoch // a task of this epoch has just ended; start no other until the next tick
	needsCopy bool
	position  wal.Position
	gift      Gift
	measured  bool
	settled   bool
	warm      bool
	proven    bool
	vouched   bool
	overruled bool
	remembers bool         // it has a mark, or as good: see mayBothHaveForgotten
	owesVote  bool         // a vouch has stood in for its proof, and it has been in no election since
	target    wal.Position // reaching it proves this disk; zero until a leader sets it

	pledges    pledges
	stumbling  stumbling
	inspecting bool
	advisor    *preference.Advisor
}

// New starts a machine. Its first task is to settle.
func New(config Config) *Machine {
	m := &Machine{
		config: config, state: config.State, saved: config.State, owesVote: config.Vouched,
		phase: Searching, subject: Nobody, followed: Nobody, task: Task{ID: 1, Kind: Settle, Leader: Nobody},
	}
	if m.state.Epoch == 0 {
		m.state = State{Epoch: wal.FoundingEpoch, Lost: !config.Chartered, Incarnations: config.Incarnations}
		m.state.Ancestry = cmp.Or(config.State.Ancestry, Ancestry{Eras: Eras{foundingEra}})
	}
	m.pledges = pledges{self: config.Self, run: config.Run, pledge: &m.state.Pledge}
	m.advisor = preference.New(config.Self, config.Order, advisorsView{m})
	m.advisor.SetStreamless(m.state.Lost)
	m.incarnation, m.highest = m.state.Incarnations[config.Self], m.state.Epoch
	m.Assign(config.Incarnations)
	return m
}

// Output says what the driver must bring about now.
func (m *Machine) Output() Output {
	mark := Mark{Incarnation: m.incarnation, Epoch: m.saved.Epoch, Position: m.claim(), Incarnations: m.saved.Incarnations, Vouch: m.saved.Ancestry.Vouch}
	if m.saved.Pledge.binds() && m.state.Pledge == m.saved.Pledge {
		mark.Pledge = m.saved.Pledge.ID
	}
	return Output{Proven: m.proven, Mark: mark, State: m.state, Task: m.task, Inquiry: m.pledges.inquiry}
}

// claim is the position that this seat answers for (rule 9).
func (m *Machine) claim() wal.Position { return m.position.Max(m.saved.Floor) }

// Tick advances time by TickInterval.
func (m *Machine) Tick() {
	for _, seat := range m.config.Self.Peers() {
		m.peers[seat].silence++
		m.peers[seat].deaf++
	}
	m.pledges.tick()
	m.age++
	if m.electable > 0 {
		m.electable++
	}
	m.benched, m.resting = max(m.benched-1, 0), 0
	m.advance()
}

// Receive takes a peer's message.
func (m *Machine) Receive(message Message) {
	self, from := m.config.Self, message.From
	if !from.Valid() || from == self || message.Incarnations[from] < m.state.Incarnations[from] {
		return
	}
	m.learn(message.Incarnations)
	p := &m.peers[from]
	if message.Stamp.Run == p.last.Stamp.Run && message.Stamp.Sequence <= p.last.Stamp.Sequence {
		return
	}
	m.pledges.noteLife(from)
	if m.state.Shuns(from) {
		m.pledges.withdraw()
		m.advance()
		return
	}
	mayHold := m.proven && m.position.Epoch >= message.Epoch && m.saved.Incarnations == message.Incarnations
	m.pledges.receive(&message, m.isAnswer(&message), mayHold)
	if echo := message.Echo[self]; echo.Run == m.config.Run && echo != p.last.Echo[self] {
		p.deaf = 0
	}
	if m.isAnswer(&message) {
		p.heard, p.sound = true, p.sound || !message.is(Lost)
	}
	if p.heard && p.silence >= blackoutTicks {
		// The whole network may have paused, with the leader's word still to come.
		m.benched = max(m.benched, courtesyTicks)
	}
	p.last, p.silence = message, 0
	m.advisor.LearnHome(message.Home)
	m.learnVouch(message.Vouch)
	m.learnDue(message.Due)
	if message.Epoch > m.highest {
		// After a cut or a pause, the other peer's pre-vote may be from before this
		// epoch, with the rest of its backlog still to come.
		m.highest, m.benched = message.Epoch, max(m.benched, courtesyTicks)
	}
	m.advance()
}

// Disconnected says that a peer's process has closed its connection, or refuses one.
func (m *Machine) Disconnected(seat Seat) {
	m.peers[seat].silence = max(m.peers[seat].silence, suspectTicks)
	m.advance()
}

// Assign takes the incarnations of a new topology (rule 11).
func (m *Machine) Assign(incarnations [Seats]uint32) {
	m.learn(incarnations)
	m.advance()
}

func (m *Machine) learn(incarnations [Seats]uint32) {
	for seat, incarnation := range incarnations {
		if incarnation <= m.state.Incarnations[seat] {
			continue
		}
		if Seat(seat) == m.config.Self {
			m.state.Retired = true
			continue
		}
		m.state.Incarnations[seat] = incarnation
		m.peers[seat] = peer{silence: abandonTicks}
		m.pledges.forget(Seat(seat))
	}
}

// Saved says that a state from Output is durable.
func (m *Machine) Saved(state State) {
	m.saved = state
	m.advance()
}

// Settled reports the position that a Settle task read.
func (m *Machine) Settled(task Task, position wal.Position) {
	if task != m.task {
		return
	}
	claimed := m.claim()
	m.position, m.settled = position, true
	if !m.measured {
		m.measured = true
		m.examineDisk()
	} else if m.claim().Before(claimed) {
		m.startOver()
	}
	m.advance()
}

// Flushed reports the end of a record that a Follow task is about to acknowledge,
// or a Lead task to send. It says whether the task may: only then does the Mark
// in Output cover it.
func (m *Machine) Flushed(task Task, end wal.LSN) bool {
	if task != m.task {
		return false
	}
	if end != 0 {
		if m.fumbles > 0 { // its disk works again
			m.fumbles, m.benched = 0, 0
		}
		m.position = m.position.Max(wal.Position{Epoch: m.history.EpochAt(end-1, task.Epoch), LSN: end})
	}
	m.advance()
	return m.proven && task == m.task
}

// Promoted reports that a Lead task's PostgreSQL accepts writes.
func (m *Machine) Promoted(task Task, history wal.History) {
	if task == m.task {
		m.history, m.fumbles = history, 0
		m.position = wal.Position{Epoch: task.Epoch, LSN: history.Fork()}
	}
}

// SetWarm reports whether PostgreSQL accepts connections.
func (m *Machine) SetWarm(warm bool) {
	if m.warm = warm; warm {
		m.benched = min(m.benched, benchTicks<<maxDoublings)
	}
}

// Ended reports that a task stopped by itself. A leader then gives way.
func (m *Machine) Ended(task Task, result Result) {
	if task != m.task {
		return
	}
	m.needsCopy, m.resting = result == NeedsCopy || (m.needsCopy && task.Kind != Copy), task.Epoch
	if m.phase == Leading {
		if m.noteStumble(result); m.history == nil {
			m.benched = benchTicks << min(m.fumbles, maxColdDoublings)
			m.fumbles++
		} else if result == Unfit {
			m.benched = unfitTicks
		}
		m.warm = false
		m.enter(Searching, Nobody)
	}
	m.start(Task{Kind: Settle, Leader: Nobody})
	m.advance()
}

// Resigned reports that a Lead task has stopped PostgreSQL cleanly, for the
// successor to take over.
func (m *Machine) Resigned(task Task, successor Seat) {
	if task == m.task && m.phase == Leading {
		m.warm = false
		m.advisor.Yielded()
		m.enter(Searching, successor)
		m.advance()
	}
}

// Changed reports whether the peers should hear from this seat before its next
// heartbeat is due.
func (m *Machine) Changed() bool {
	now, sent := m.view(), &m.sent
	for _, seat := range m.config.Self.Peers() {
		if now.Echo[seat].Run != sent.Echo[seat].Run {
			return true
		}
	}
	return now.Epoch != sent.Epoch || now.Phase != sent.Phase || now.For != sent.For || now.Flags != sent.Flags || now.Vouch != sent.Vouch ||
		now.Incarnations != sent.Incarnations || !now.Pledges.same(&sent.Pledges) || !slices.Equal(now.History, sent.History)
}

// Message returns the next message for both peers.
func (m *Machine) Message() Message {
	sequence := m.sent.Stamp.Sequence + 1
	m.sent = m.view()
	m.sent.Stamp = Stamp{Run: m.config.Run, Sequence: sequence}
	m.pledges.noteSent(sequence)
	return m.sent
}

func (m *Machine) view() Message {
	peers := m.config.Self.Peers()
	heardBoth := m.peers[peers[0]].heard && m.peers[peers[1]].heard
	view := Message{
		From: m.config.Self, Epoch: m.saved.Epoch, Incarnations: m.saved.Incarnations,
		Phase: m.phase, For: m.subject, Position: m.claim(), Fitness: m.advisor.Fitness(), Home: m.advisor.Home(),
		Pledges: m.pledges.view(m.proven, heardBoth), Gifts: m.tradesGifts(), KeepsEras: true, Vouch: m.saved.Ancestry.Vouch, Eras: *m.eras(),
		Due: m.state.Ancestry.Due, // even unsaved, or the other two would elect meanwhile
	}
	if m.task.Kind == Lead {
		view.History = m.history
	}
	if m.state.Epoch != m.saved.Epoch || m.Outdated(&view) || m.state.Retired {
		view.Phase, view.For = Saving, Nobody
	}
	for seat := range m.peers {
		view.Echo[seat] = m.peers[seat].last.Stamp
	}
	set := func(flag Flags, on bool) {
		if on {
			view.Flags |= flag
		}
	}
	set(Measured, m.measured)
	set(Settled, m.settled)
	set(Proven, m.proven)
	set(Informed, m.pledges.informed())
	set(Lost, m.state.Lost)
	set(Rebuilding, m.position.Before(m.state.Floor) || m.task.Kind == Rewind)
	set(Warm, m.warm)
	set(Overruled, m.overruled)
	return view
}

func (m *Machine) enter(phase Phase, subject Seat) {
	m.phase, m.subject, m.age, m.electable = phase, subject, 0, 0
	m.overruled = m.overruled && phase != Leading && phase != Following
	m.owesVote = m.owesVote && phase != Leading && phase != Voting
}

// advance runs after every input.
func (m *Machine) advance() {
	if m.state.Retired || (m.phase == Leading && m.highest > m.state.Epoch) {
		m.proven = m.proven && !m.state.Retired
		m.enter(Searching, Nobody)
	}
	m.makeWay()
	if m.mayDecide() {
		m.elect()
	}
	if m.mayDecide() && !m.proven {
		m.prove()
	}
	m.direct()
	m.tendPledge()
}

func (m *Machine) mayDecide() bool { return m.measured && m.state == m.saved && !m.state.Retired }
