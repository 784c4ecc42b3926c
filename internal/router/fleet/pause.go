package fleet

import (
	"zoneproof/internal/wire"
)

// Resume ends the pause of the outstanding request's statement. A Cancel has done that already.
func (s *Stream) Resume(skip bool, levels ...wire.Level) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.outstanding && !s.canceled {
		s.link.conn.Send(wire.KindResume, wire.Resume{Stream: s.id, Skip: skip, Levels: levels})
	}
}
