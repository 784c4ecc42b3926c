package seat

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/gate"
	"zoneproof/internal/node/relay"
	"zoneproof/internal/node/seat/readings"
	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

const (
	// yieldBytes is how much of a copy, or of a backlog, is sent between two pauses.
	yieldBytes = 256 << 10
	// farBehind is a backlog that only an absence leaves.
	farBehind = 64 << 20
)

// offer opens a peer's connection to a primary, which refuses it by closing.
type offer struct {
	Epoch       wal.Epoch
	Incarnation uint32
}

// feed is the relay to one replica.
type feed struct {
	*relay.Sender
	incarnation uint32
	cancel      context.CancelFunc
	done        <-chan struct{}
	flushed     atomic.Uint64
}

// dropMoved stops feeding seats that have moved (rule 11).
func (p *primary) dropMoved(incarnations [election.Seats]uint32) {
	for i := range p.feeds {
		if f := p.feeds[i].Load(); f != nil && f.incarnation < incarnations[i] {
			f.cancel()
		}
	}
}

// prodFeeds wakes the walsenders that may have slept through a flush.
func (p *primary) prodFeeds(is gate.Progress) {
	for i := range p.feeds {
		if f := p.feeds[i].Load(); f != nil && (is.Passed < is.Begun || f.flushed.Load() < uint64(is.Durable)) {
			f.Prod()
		}
	}
}

// awaitFeeds waits until the relays that run now have ended.
func (p *primary) awaitFeeds() {
	for i := range p.feeds {
		if f := p.feeds[i].Load(); f != nil {
			<-f.done
		}
	}
}

// admit reads a peer's offer, and connects it to this primary's PostgreSQL. It
// calls admitted under mu, if the offer is for the epoch that this seat leads.
func (s *Seat) admit(ctx context.Context, conn net.Conn, name string, admitted func(*primary, election.Seat, offer)) (net.Conn, error) {
	peer, err := s.peers.named(name)
	if err != nil {
		return nil, err
	}
	var asked offer
	if err := binary.Read(conn, binary.BigEndian, &asked); err != nil {
		return nil, err
	}
	// A peer names an epoch only after its promotion. So if the seat leads it
	// after this, it was that epoch's run of PostgreSQL that answered.
	local, err := s.postgres.Dial(ctx)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.primary == nil || s.primary.epoch != asked.Epoch || asked.Incarnation != s.output.State.Incarnations[peer] || !s.machine.MayFeed(peer) {
		return nil, errors.Join(fmt.Errorf("not leading epoch %d for incarnation %d", asked.Epoch, asked.Incarnation), local.Close())
	}
	admitted(s.primary, peer, asked)
	return local, nil
}

// ServeReplica is the link.Handler for link.Replicate.
func (s *Seat) ServeReplica(ctx context.Context, conn net.Conn, name string) error {
	f := &feed{Sender: relay.NewSender()}
	var feeding context.Context
	var misreads *atomic.Int32
	var yield func()
	walsender, err := s.admit(ctx, conn, name, func(p *primary, peer election.Seat, asked offer) {
		feeding, f.cancel = context.WithCancel(p.feeding)
		f.incarnation, f.done, f.Won, misreads = asked.Incarnation, feeding.Done(), p.won, &p.misreads
		f.Check = func(end wal.LSN) (wal.LSN, error) { return s.checkWAL(p, end) }
		f.Sending = func(end wal.LSN) bool { return s.flushed(p.task, end) }
		yield = func() {
			if uint64(p.Durable()) > f.flushed.Load()+farBehind {
				s.repairs.YieldFor(peer, yieldBytes)
			}
		}
		f.Outrun = func() error { return s.beginSegment(feeding) }
		f.Acknowledged = func(ack gate.Ack) {
			if feeding.Err() == nil && !s.pledges.Shuns(peer) {
				f.flushed.Store(uint64(ack.Flushed))
				p.gate.Acknowledge(peer, ack)
			}
		}
		s.instruments.Count(peer, readings.WALOut, conn)
		if old := p.feeds[peer].Swap(f); old != nil {
			old.cancel()
		}
		f.Probe(p.gate.Progress().Probed) // the epoch's first round began with no replica
	})
	if err != nil {
		return err
	}
	defer f.cancel()
	if err = f.Run(feeding, conn, link.Paced(walsender, yieldBytes, yield)); errors.Is(err, wal.ErrInvalid) && misreads.Add(1) == unfedTries {
		s.repairs.NoteDamage()
	}
	return err
}

// beginSegment moves the primary's flushed WAL into its next segment.
func (s *Seat) beginSegment(ctx context.Context) error {
	conn, err := s.postgres.Connect(ctx, postgres.Superuser, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }() // its work is flushed by then
	return conn.Exec(ctx, "SELECT pg_catalog.pg_switch_wal(); SELECT pg_catalog.pg_logical_emit_message(false, 'zoneproof.segment', '', true)").Close()
}

// ServeTunnel is the link.Handler for link.Tunnel. The WAL in a copy raises no
// mark here, since the mark covers each round of the gate before that can pass.
func (s *Seat) ServeTunnel(ctx context.Context, conn net.Conn, name string) error {
	var feeding context.Context
	var ahead string
	var taker election.Seat
	local, err := s.admit(ctx, conn, name, func(p *primary, peer election.Seat, _ offer) { feeding, ahead, taker = p.feeding, p.ahead, peer })
	if err == nil && ahead != "" {
		return errors.Join(fmt.Errorf("giving no copy, since %s is ahead of this seat's log", ahead), local.Close())
	}
	if err == nil {
		link.Splice(feeding, conn, link.Paced(local, yieldBytes, func() { s.repairs.YieldFor(taker, yieldBytes) }))
	}
	return err
}
