package fleet

import (
	"context"

	"zoneproof/internal/wire"
)

// EndHush ends the one that the stream's last request began, and reports whether it had lasted.
// Replicas and earlier releases keep none, and so break none.
func (s *Stream) EndHush(ctx context.Context) (intact bool) {
	if s.OnReplica() || !s.link.conn.Speaks(3) {
		return true
	}
	answer, err := s.link.call(ctx, wire.Call{EndHush: &wire.EndHush{Stream: s.id}}, func(v *view) bool { return v.epoch > s.epoch })
	return err == nil && answer.Intact
}
