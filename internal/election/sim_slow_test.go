package election_test

import (
	"time"

	"zoneproof/internal/clocks"
	"zoneproof/internal/election"
	"zoneproof/internal/election/preference"
)

// The model of slowness, and of the driver's readings of it.

const (
	machineCores = 8
	// resend is how long TCP takes over a lost packet.
	resend millis = 20
	// probesPerTick is how many packets a node adds while it counts losses.
	probesPerTick = 30
)

// handicap is what slows a host down.
type handicap struct {
	distance millis // added each way to its links
	loss     int    // packets in a thousand, on each of its links
	flush    millis // added to each use of its disk
	// ledFlush is added too while it leads: slowness that the shard brings along.
	ledFlush millis
	others   float32 // cores that other work takes
	stolen   float32 // of those, by a hypervisor
	reads    float32 // cores that its own take while it is a replica
	// withheld is the share of all work's time that a hypervisor keeps back.
	withheld float32
	// jitter is the most by which the node is late for some of its work.
	jitter millis
	// late is how long it waits to run at every tick.
	late millis
	// ledLate is added while it leads, and also lengthens its round trips and flushes.
	ledLate millis
	sick    bool
	// queueing says that its clients come faster than it serves them.
	queueing bool
	queued   int // if that has left more than a few waiting
	// mislaid packets seem lost at the next tick, and turn up at the one after.
	mislaid int
	// reported says that its peers have the routers' verdict against its zone.
	reported bool
	// ahead is the error of its clock.
	ahead millis
}

func (d millis) duration() time.Duration { return time.Duration(d) * time.Millisecond }

func (w *world) loses(from, to *host) bool {
	loss := max(from.loss, to.loss)
	return loss > 0 && w.rand.IntN(1000) < loss
}

// transit is what handicaps add to a packet's way.
func (w *world) transit(from, to *host) millis {
	added := max(from.distance, to.distance) + to.lateness() + from.burden() + to.burden()
	if w.loses(from, to) {
		added += resend
	}
	return added
}

func (h *host) lateness() millis {
	if h.jitter == 0 || !h.chance(20) {
		return 0
	}
	return h.between(0, h.jitter)
}

func (h *host) burden() millis {
	if h.node == nil || h.node.primary == nil {
		return 0
	}
	return h.ledLate
}

func (n *node) flushTime() millis {
	if n.primary != nil {
		return n.flush + n.ledFlush + 2*n.burden()
	}
	return n.flush
}

// meters are a node's instruments.
type meters struct {
	heard, roundTrips [election.Seats]millis
	load              preference.Load
	sampled           millis
}

func (m *meters) held(now millis) (held [election.Seats]millis) {
	for seat, heard := range m.heard {
		held[seat] = now - heard
	}
	return held
}

func (m *meters) take(n *node, beat *heartbeat, asked question) {
	if echo := beat.Echo[n.seat]; echo.Run != 0 && asked.stamp == echo {
		m.roundTrips[beat.From] = max(n.now-asked.at-beat.held[n.seat], 1)
	}
	m.heard[beat.From] = n.now
}

func (n *node) examine() {
	if n.now-n.meters.sampled >= 4*tick {
		n.meters.load, n.meters.sampled = n.load(), n.now
	}
	r := preference.Readings{Elapsed: tick.duration(), Flush: n.flushTime().duration(), Late: (n.late + n.burden() + n.lateness()).duration(), Load: n.meters.load}
	if n.queueing {
		r.Queued = max(n.queued, 20)
	}
	for _, seat := range n.seat.Peers() {
		link := &r.Links[seat]
		link.RoundTrip, link.Sent = n.meters.roundTrips[seat].duration(), 1
		link.Lost, link.ZoneLost = n.mislaid, n.seats[seat].reported
		link.Skew = clocks.Tolerances((n.seats[seat].ahead - n.ahead).duration())
		if n.machine.Advisor().Lossy() {
			link.Sent += probesPerTick
		}
		for range link.Sent {
			if n.loses(n.host, n.seats[seat]) {
				link.Lost++
			}
		}
	}
	n.mislaid = min(-n.mislaid, 0)
	n.machine.Advisor().SetSick(n.sick)
	n.machine.Advisor().Examine(r)
}

// load shares a machine's cores by demand, which wavers by a tenth. A replica
// takes a quarter of what its primary does.
func (n *node) load() preference.Load {
	own, others := n.demand, n.others
	if own+others == 0 {
		return preference.Load{Cores: machineCores}
	}
	if n.primary == nil {
		own = own/4 + n.reads
	}
	own, others = own*(0.9+n.rand.Float32()/5), others*(0.9+n.rand.Float32()/5)
	granted := min(machineCores*(1-n.withheld)/(own+others), 1)
	busy := (own + others) * granted / (1 - n.withheld)
	return preference.Load{Cores: machineCores, Busy: busy, Own: own * granted, Stolen: n.stolen + busy*n.withheld}
}

// heed carries out the machine's advice.
func (p *primary) heed() {
	if !p.established() {
		return
	}
	if successor := p.machine.Advisor().Successor(); successor != election.Nobody {
		p.counts.Yields++
		p.handOver(successor)
	} else if successor, _ := p.machine.Advisor().Move(); successor != election.Nobody {
		p.machine.Advisor().Chose(successor, false)
		p.handOver(successor)
	}
}

func (h *host) slowDown() {
	h.handicap = pick(h.world, []handicap{{distance: h.between(5, 150)}, {loss: 50}, {flush: h.between(20, 100)}, {others: 2 * machineCores}, {}})
	h.logf(h, "has the handicap %+v", h.handicap)
}

func (h *host) sicken() {
	h.sick = !h.sick
	h.logf(h, "is sick: %t", h.sick)
}

func (h *host) setClock() {
	h.ahead = pick(h.world, []millis{-3000, 0, 3000})
	h.logf(h, "has its clock %d ahead", h.ahead)
}
