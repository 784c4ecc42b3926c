package seat

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/election"
)

// ConnectLeader opens a superuser's session on the primary that this seat follows.
// What that session writes passes no gate, so believe it only once it is replayed here.
func (s *Seat) ConnectLeader(ctx context.Context) (*pgconn.PgConn, error) {
	s.mu.Lock()
	task := s.output.Task
	s.mu.Unlock()
	if task.Kind != election.Follow {
		return nil, errors.New("the seat follows no primary")
	}
	return s.source(task).Connect(ctx)
}
