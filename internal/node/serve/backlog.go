package serve

import (
	"context"
	"time"

	"zoneproof/internal/chans"
)

// AwaitBacklog returns once a new primary has served what waited for it, or after a
// time that such a backlog should never take. Until then, other work adds to the stall.
func (s *Server) AwaitBacklog(ctx context.Context) {
	const poll, longest = 25 * time.Millisecond, 400 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	for chans.Sleep(ctx, poll) {
		if s.door.Waiting() == 0 {
			return
		}
	}
}
