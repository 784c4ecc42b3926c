package seat

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"syscall"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat/readings"
	"zoneproof/internal/node/seat/vouch"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	kindHeartbeat link.Kind = 1
	// A silent connection is replaced, since after a long partition TCP would
	// take seconds to retransmit. The machine has suspected the peer long before.
	redialAfter = 2 * time.Second
	redialPause = 50 * time.Millisecond
	// never is the lag of a seat that doesn't follow this one.
	never = time.Duration(math.MaxInt64)
)

// heartbeat is an election message, and rule 3's question and answer: a replica
// asks by sending any message, and the primary answers when it echoes it.
type heartbeat struct {
	election.Message
	// Durable is an established primary's, taken after the echoed message came.
	Durable wal.LSN
	// Unsettled is the age of its oldest prepared part whose end that doesn't cover.
	Unsettled time.Duration `cbor:",omitempty"`
	// Staleness is a proven replica's, or never.
	Staleness time.Duration
	Topology  uint64
	// Rest says that a primary rests, or that a replica can.
	Rest      bool
	Condition *condition
	// Held is how long ago each echoed message came, which is no part of the round trip.
	Held [election.Seats]time.Duration
	// Clock is the time that its now() would give, in microseconds since 1970.
	Clock int64 `cbor:",omitempty"`
	// Vouched and Lossy are as in the mark.
	Vouched, Lossy bool `cbor:",omitempty"`
	// Recorded is a primary's vouch, until a replica has flushed its records.
	Recorded *vouch.Unrecorded `cbor:",omitempty"`
	// Witnessed is sent only by a voter.
	Witnessed *vouch.Durable `cbor:",omitempty"`
	Arrival   vouch.Arrival  `cbor:",omitzero"`
	// Term is an established primary's.
	Term  wire.Term `cbor:",omitzero"`
	Reach reach     `cbor:",omitempty"`
}

// heartbeats is guarded by Seat.mu. Each seat dials the peers that it wants to
// hear, so it hears only the machines that its topology names.
type heartbeats struct {
	due       bool
	listeners [election.Seats]*link.Conn
	// sent remembers the last few seconds of this seat's messages.
	sent [256]struct {
		stamp election.Stamp
		at    instant
	}
	heard [election.Seats]struct {
		staleness time.Duration
		at        time.Time
		canRest   bool
	}
	vouched, lossy [election.Seats]bool
	recorded       [election.Seats]*vouch.Unrecorded
	witnessed      [election.Seats]vouch.Durable
	arrivals       [election.Seats]vouch.Arrival // its own too
	terms          vouch.Terms
}

// replicaLags returns how far each peer of a primary may be behind it. One that is gone has no lag, since
// slower writes would not help it. The caller holds mu.
func (s *Seat) replicaLags() (lags [2]time.Duration) {
	for i, peer := range s.self.Peers() {
		if heard := s.heartbeats.heard[peer]; heard.staleness == never || time.Since(heard.at) > 2*restInterval {
			lags[i] = never
		} else {
			lags[i] = max(heard.staleness, time.Since(heard.at)) - s.rest.slack()
		}
	}
	return lags
}

func (s *Seat) sendHeartbeat() {
	t, _ := s.process.Topology.Current()
	h, beat := &s.heartbeats, heartbeat{Message: s.machine.Message(), Staleness: never, Topology: t.Version, Reach: s.audience.reach()}
	if s.primary != nil && s.primary.epoch == beat.Epoch {
		beat.Durable, beat.Unsettled = s.primary.answer()
		beat.Rest = s.rest.resting
		if s.primary.established {
			beat.Term = s.primary.term
			h.terms.Note(beat.Term)
		} else {
			beat.Recorded = s.primary.vouch
		}
	}
	if s.replica != nil && s.replica.epoch == beat.Epoch && s.output.Proven {
		beat.Staleness, beat.Rest = s.replica.staleness()
	}
	own := s.conditions.own
	own.Damaged, own.Unscrubbed = s.health.Damaged(), s.health.Unscrubbed()
	own.Transfers, own.KnowsApart = true, true
	beat.Condition, beat.Arrival = &own, h.arrivals[s.self]
	beat.Vouched, beat.Lossy = s.mark.Vouched()
	if beat.Phase == election.Voting {
		beat.Witnessed = new(s.ownDurable())
	}
	for _, peer := range s.self.Peers() {
		beat.Held[peer] = time.Since(h.heard[peer].at)
	}
	beat.Clock = s.instruments.Now().UnixMicro()
	entry := &h.sent[beat.Stamp.Sequence%uint64(len(h.sent))]
	entry.stamp, entry.at, h.due = beat.Stamp, now(), false
	sent := &sentBeat{beat: &beat}
	for _, conn := range h.listeners {
		if conn != nil {
			conn.Send(kindHeartbeat, sent)
		}
	}
}

func (s *Seat) takeHeartbeat(beat *heartbeat) {
	s.step(func(m *election.Machine) {
		s.conditions.foreign[beat.From] = beat.Condition != nil && s.isForeign(beat.Condition.System)
		if s.conditions.foreign[beat.From] {
			return
		}
		m.Receive(beat.Message)
		if m.Outdated(&beat.Message) {
			return
		}
		s.conditions.take(beat)
		h, echo := &s.heartbeats, beat.Echo[s.self]
		h.vouched[beat.From], h.lossy[beat.From], h.recorded[beat.From] = beat.Vouched, beat.Lossy, beat.Recorded
		h.arrivals[beat.From], s.audience.peers[beat.From] = beat.Arrival, beat.Reach
		h.terms.Note(beat.Term)
		if beat.Witnessed != nil {
			h.witnessed[beat.From] = *beat.Witnessed
		}
		h.heard[beat.From].staleness, h.heard[beat.From].at = never, time.Now()
		if beat.Phase == election.Following && beat.For == s.self && beat.Epoch == s.output.State.Epoch {
			h.heard[beat.From].staleness, h.heard[beat.From].canRest = beat.Staleness, beat.Rest
		}
		asked := h.sent[echo.Sequence%uint64(len(h.sent))]
		if held := beat.Held[s.self]; held > 0 && echo.Run != 0 && asked.stamp == echo {
			s.instruments.NoteEcho(beat.From, max(asked.at.age()-held, 1), beat.Clock)
		}
		if beat.Phase != election.Leading || s.replica == nil || s.replica.epoch != beat.Epoch {
			return
		}
		if beat.Durable != 0 && echo.Run != 0 && asked.stamp == echo {
			s.replica.expect(expectation{asked: asked.at, durable: beat.Durable, unsettled: beat.Unsettled})
		}
		if beat.Rest {
			s.rest.follow()
			s.tick(0)
		} else {
			s.rest.end()
		}
	})
}

// ServeHeartbeats is the link.Handler for link.Heartbeats.
func (s *Seat) ServeHeartbeats(_ context.Context, raw net.Conn, name string) error {
	peer, err := s.peers.named(name)
	if err != nil {
		return err
	}
	conn := link.New(raw)
	defer func() { _ = conn.Close() }()
	s.change(func() {
		if old := s.heartbeats.listeners[peer]; old != nil {
			_ = old.Close()
		}
		s.heartbeats.listeners[peer] = conn
		s.instruments.Count(peer, readings.HeartbeatsOut, raw)
	})
	_, err = conn.Receive() // a listener says nothing, so this waits for it to leave
	return err
}

func (s *Seat) retired() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.output.State.Retired
}

// listenTo takes a peer's heartbeats until ctx ends. A retired seat stops, since
// a peer keeps one listener for each seat, and that must be the successor.
func (s *Seat) listenTo(ctx context.Context, peer election.Seat) {
	for !s.retired() {
		connected, err := s.listen(ctx, peer)
		if exited := errors.Is(err, syscall.ECONNREFUSED) || (connected && !errors.Is(err, os.ErrDeadlineExceeded)); exited {
			s.step(func(m *election.Machine) { m.Disconnected(peer) })
		}
		if ctx.Err() != nil || (!connected && !chans.Sleep(ctx, redialPause)) {
			return
		}
	}
}

func (s *Seat) listen(ctx context.Context, peer election.Seat) (connected bool, _ error) {
	address := s.peers.address(peer)
	raw, err := s.peers.dial(ctx, peer, link.Heartbeats)
	if err != nil {
		return false, err
	}
	conn := link.New(raw)
	defer link.CloseWith(ctx, conn)()
	s.step(func(*election.Machine) { s.instruments.Count(peer, readings.HeartbeatsIn, raw) })
	var heard heardBeats
	for address == s.peers.address(peer) {
		if err := raw.SetReadDeadline(time.Now().Add(redialAfter)); err != nil {
			return connected, err
		}
		frame, err := conn.Receive()
		if err != nil {
			return connected, err
		}
		if frame.Kind == kindTransfer {
			receiveEarly(s, frame)
			continue
		}
		if err := frame.Decode(&heard); err != nil {
			return false, err
		}
		beat := heard.last
		if beat.From != peer {
			return false, fmt.Errorf("%s speaks for another seat", s.names[peer])
		}
		connected = true
		s.takeHeartbeat(beat)
		s.process.LearnTopology(ctx, beat.Topology, address, s.names[peer])
	}
	return connected, errors.New("the seat has moved")
}
