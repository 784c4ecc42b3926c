package seat

import (
	"context"
	"errors"
	"net"
	"time"

	"zoneproof/internal/link"
)

// Peers implements capture.Seat.
func (s *Seat) Peers() [2]string {
	peers := s.self.Peers()
	return [2]string{s.names[peers[0]], s.names[peers[1]]}
}

// DialPeer implements capture.Seat. Until ctx ends, a move of the peer closes the connection.
func (s *Seat) DialPeer(ctx context.Context, peer int, purpose link.Purpose) (net.Conn, error) {
	seat := s.self.Peers()[peer]
	if s.isStranger(seat) {
		return nil, errors.New("its data is another shard's")
	}
	_, changed := s.process.Topology.Current()
	address := s.peers.address(seat)
	conn, err := s.peers.dial(ctx, seat, purpose)
	if err != nil {
		return nil, err
	}
	go func() {
		for ; s.peers.address(seat) == address; _, changed = s.process.Topology.Current() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		_ = conn.Close()
	}()
	return conn, nil
}

// Restrain implements capture.Seat.
func (s *Seat) Restrain(pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.primary != nil {
		s.primary.restraint = pause
	}
}

// SetStreamless implements capture.Seat.
func (s *Seat) SetStreamless(streamless bool) {
	s.change(func() { s.machine.Advisor().SetStreamless(streamless) })
}
