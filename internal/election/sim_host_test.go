package election_test

import (
	"fmt"
	"strings"

	"zoneproof/internal/election"
	"zoneproof/internal/wal"
)

type disk struct {
	state     election.State
	log       *record // flushed
	topology  [election.Seats]uint32
	chartered bool
	// slot says that the seat could continue the change stream.
	slot bool
	// flaw lasts until a copy.
	flaw flaw
}

// host is a machine that holds one incarnation of a seat.
type host struct {
	*world
	seat        election.Seat
	incarnation uint32

	disk    disk
	backups []disk // the first is the empty disk
	mark    election.Mark
	node    *node     // nil while the process is down
	pg      *postgres // nil while PostgreSQL is down

	cutUntil                  [election.Seats]millis // what it sends is lost
	pausedUntil, stalledUntil millis
	// unsettledUntil holds up only the reading of where its WAL ends.
	unsettledUntil millis
	handicap
	// amnesic is the truth that the seat can't see: it has lost data, and has not
	// been proven since.
	amnesic bool
	// eraless says that it runs release 0.2.0, which neither reads, sends nor saves an Ancestry.
	eraless bool
}

// postgres is one run of PostgreSQL.
type postgres struct {
	end, replayed   *record // end is written, and maybe not flushed
	ready, promoted bool
}

func (w *world) addHost(seat election.Seat, topology [election.Seats]uint32) *host {
	empty := disk{topology: topology}
	h := &host{world: w, seat: seat, incarnation: topology[seat], disk: empty, backups: []disk{empty}}
	w.seats[seat], w.hosts = h, append(w.hosts, h)
	return h
}

func (h *host) String() string { return fmt.Sprintf("%c%d", 'a'+h.seat, h.incarnation) }

func (h *host) start() {
	if h.node != nil {
		return
	}
	h.killPostgres()
	h.logf(h, "starts with %+v, log %v, mark %+v", h.disk.state, h.disk.log, h.mark)
	n := &node{host: h, output: election.Output{State: h.disk.state}}
	config := election.Config{
		Self: h.seat, Order: h.order, Run: h.rand.Uint64() | 1,
		Incarnations: h.disk.topology, State: h.disk.state, Mark: h.mark, Chartered: h.disk.chartered, Gifts: !h.eraless,
	}
	if h.eraless {
		config.State.Ancestry, config.Mark.Vouch = election.Ancestry{}, 0
	}
	n.machine = election.New(config)
	n.machine.SetNotaries(h.notaryNames())
	h.node = n
	n.tick()
}

// crash kills the node, which leaves its PostgreSQL running. The kernel closes
// its connections.
func (h *host) crash() {
	n := h.node
	if n == nil {
		return
	}
	h.logf(h, "crashes")
	h.node = nil
	n.closeFeeds()
	for _, peer := range h.hosts {
		if listener := peer.node; listener != nil && peer.seat != h.seat && !h.isCut(h, peer) {
			listener.later(h.about(3), func() { listener.disconnected(h.seat) })
		}
	}
}

// powerOff is silent, and loses the mark and all that isn't flushed.
func (h *host) powerOff() {
	h.logf(h, "loses power")
	h.node, h.pg, h.mark = nil, nil, election.Mark{}
}

// killPostgres leaves some of the WAL that was not flushed.
func (h *host) killPostgres() {
	pg := h.pg
	if pg == nil {
		return
	}
	h.pg = nil
	if h.chance(50) {
		h.disk.log = pg.end
	}
	if h.node != nil {
		h.node.setWarm(false)
	}
}

// wrote follows each write to the disk, where a crash or a backup is most telling.
func (h *host) wrote() {
	if h.weather.crash == 0 {
		return
	}
	if h.chance(10) {
		h.backUp()
	}
	if h.chance(h.weather.crash) {
		h.after(0, func() { h.restartAfter(h.crash, h.outage()) })
	}
}

func (h *host) backUp() { h.backups = append(h.backups, h.disk) }

func (h *host) restartAfter(stop func(), outage millis) {
	stop()
	h.after(outage, h.start)
}

// node is one run of the process: the model of seat.Seat.
type node struct {
	*host
	bequest, instalment *record
	// gift is the log that it was last given, and gave the last that it sent.
	gift, gave *record
	machine    *election.Machine
	output     election.Output
	saving     bool
	due        bool
	sent       [64]question
	meters     meters

	task      *task
	settledAt wal.Position
	// unaware says that the disk has changed since the position was read.
	unaware bool
	primary *primary
	replica *replica
	waiters []waiter
}

type heartbeat struct {
	election.Message
	durable wal.LSN
	held    [election.Seats]millis
}

// question is a heartbeat as rule 3 sees it.
type question struct {
	stamp election.Stamp
	at    millis
	// released is all that primaries had told clients by then.
	released *record
}

// later runs a step of this process, unless it dies first.
func (n *node) later(delay millis, step func()) { n.after(delay, func() { n.do(step) }) }

func (n *node) do(step func()) {
	switch {
	case n.node != n:
	case n.now < n.pausedUntil:
		n.later(min(n.pausedUntil-n.now, horizon/2)+n.between(0, 2), step)
	default:
		step()
	}
}

// onDisk runs a step that needs the disk.
func (n *node) onDisk(most millis, step func()) {
	n.later(n.about(most)+n.flushTime(), func() {
		if n.now < n.stalledUntil {
			n.later(min(n.stalledUntil-n.now, horizon/2), func() { n.onDisk(1, step) })
			return
		}
		step()
	})
}

func (n *node) tick() {
	n.machine.Tick()
	n.examine()
	n.keepSlot()
	n.makeWay()
	n.due = true
	if n.primary != nil {
		n.primary.tick()
		n.primary.heed()
	}
	n.step()
	n.later(tick, n.tick)
}

// keepSlot is the model of capture, which works only while the seat is on duty.
func (n *node) keepSlot() {
	if n.primary != nil && n.primary.established() || n.replica != nil && !n.replica.replaced && n.replica.readable() {
		n.disk.slot = n.disk.slot || !n.pinned
		n.machine.Advisor().SetStreamless(!n.disk.slot)
	}
}

func (n *node) disconnected(seat election.Seat) {
	n.machine.Disconnected(seat)
	n.step()
}

func (n *node) setWarm(warm bool) {
	n.machine.SetWarm(warm)
	n.step()
}

// step follows each input to the machine, and brings about its output.
func (n *node) step() {
	was, output := n.output, n.machine.Output()
	n.output = output
	if output.Proven {
		n.mark = output.Mark
		if n.eraless {
			n.mark.Vouch = 0
		}
		n.amnesic = n.amnesic && n.unaware
	}
	if output.State != was.State {
		n.save()
		if n.primary != nil {
			n.primary.dropMoved()
		}
	}
	if output.Task != was.Task {
		n.replaceTask()
	}
	if output.Inquiry != was.Inquiry {
		n.inquire(output.Inquiry)
	}
	if changed := n.machine.Changed(); changed || n.due {
		n.sendHeartbeat(changed)
	}
	n.offerGifts()
}

// offerGifts sends them as it does heartbeats, so they may come at any later time.
func (n *node) offerGifts() {
	for _, seat := range n.seat.Peers() {
		gift, heir := n.machine.GiftFor(seat), n.seats[seat]
		if gift == (election.Gift{}) || n.losesGifts {
			continue
		}
		if log := n.disk.log.upTo(gift.End.LSN); log != n.gave && log.position() == gift.End {
			n.gave = log
			n.datagram(n.host, heir, func() {
				if taker := heir.node; taker != nil {
					taker.do(func() {
						taker.gift = log
						taker.machine.Given(gift)
						taker.step()
					})
				}
			})
		}
	}
}

// save writes one state at a time. A crash may come before the write, or between
// the write and its report.
func (n *node) save() {
	if n.saving {
		return
	}
	n.saving = true
	state := n.output.State
	n.onDisk(5, func() {
		kept := n.disk.state.Ancestry.Vouch
		n.disk.state = state
		if n.eraless {
			n.disk.state.Ancestry = election.Ancestry{Vouch: kept}
		}
		n.wrote()
		n.later(1, func() {
			n.machine.Saved(state)
			n.step()
			if n.saving = false; n.output.State != state {
				n.save()
			}
		})
	})
}

func (n *node) flushed(t *task, end wal.LSN) bool {
	may := n.machine.Flushed(t.Task, end)
	n.step()
	return may
}

func (n *node) sendHeartbeat(news bool) {
	beat := &heartbeat{Message: n.machine.Message(), held: n.meters.held(n.now)}
	if n.primary != nil && n.primary.Epoch == beat.Epoch {
		_, beat.durable = n.primary.ledger.Passed()
	}
	beat, n.due = n.understood(beat), false
	n.sent[beat.Stamp.Sequence%uint64(len(n.sent))] = question{stamp: beat.Stamp, at: n.now, released: n.oracle.released}
	if news && n.trace != nil {
		n.logf(n, "says %s", describe(&beat.Message))
	}
	for _, peer := range n.hosts {
		if peer.seat != n.seat {
			n.datagram(n.host, peer, func() {
				if listener := peer.node; listener != nil {
					listener.do(func() { listener.takeHeartbeat(beat) })
				}
			})
		}
	}
}

func (n *node) takeHeartbeat(beat *heartbeat) {
	beat = n.understood(beat)
	n.machine.Receive(beat.Message)
	echo := beat.Echo[n.seat]
	asked := n.sent[echo.Sequence%uint64(len(n.sent))]
	n.meters.take(n, beat, asked)
	answers := !n.machine.Outdated(&beat.Message) && beat.Phase == election.Leading && beat.durable != 0 && echo.Run != 0 && asked.stamp == echo
	if answers && n.replica != nil && n.replica.Epoch == beat.Epoch {
		n.replica.expect(asked, beat.durable)
	}
	n.step()
}

// understood leaves out what the node's release doesn't know.
func (n *node) understood(beat *heartbeat) *heartbeat {
	if n.eraless {
		beat = new(*beat)
		beat.KeepsEras, beat.Vouch, beat.Eras = false, 0, election.Eras{}
	}
	return beat
}

func describe(m *election.Message) string {
	text := [...]string{"saving", "searching", "campaigning", "voting", "following", "leading"}[m.Phase]
	if m.For != election.Nobody {
		text += fmt.Sprintf(" (%c)", 'a'+m.For)
	}
	text += fmt.Sprintf(" in epoch %d at %d:%d among %v", m.Epoch, m.Position.Epoch, m.Position.LSN, m.Incarnations)
	parts := []string{text}
	if m.Vouch != 0 {
		parts = append(parts, fmt.Sprintf("under vouch %d with eras %v", m.Vouch, m.Eras))
	}
	for bit, name := range []string{"settled", "proven", "informed", "lost", "rebuilding", "warm", "measured", "overruled"} {
		if m.Flags&(1<<bit) != 0 {
			parts = append(parts, name)
		}
	}
	return strings.Join(append(parts, describePledges(&m.Pledges)...), ", ")
}
