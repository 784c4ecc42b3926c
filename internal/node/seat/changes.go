package seat

import (
	"context"
	"net"
	"time"

	"zoneproof/internal/link"
)

// Peers implements capture.Seat.
func (s *Seat) Peers() [2]string {
	peers := s.self.Peers()
	return [2]string{s.names[peers[0]], s.names[peers[1]]}
}

// DialPeer implements capture.Seat.
func (s *Seat) DialPeer(ctx context.Context, peer int, purpose link.Purpose) (net.Conn, error) {
	return s.dial(ctx, s.self.Peers()[peer], purpose)
}

// Restrain implements capture.Seat.
func (s *Seat) Restrain(pause time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.primary != nil {
		s.primary.restraint = pause
	}
}
