package serve

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/statistics"
	"zoneproof/internal/wire"
)

// statistics answers the call of that name. Any client can cause one, so they take turns
// at one of the node's own connections.
func (s *Server) statistics(ctx context.Context, d *duty.Duty, topic wire.Topic) wire.Answer {
	s.meters.reading.Lock()
	defer s.meters.reading.Unlock()
	if ctx.Err() != nil || d.Primary == nil && topic != wire.Statements && topic != wire.ResetStatements {
		return wire.Answer{Unavailable: true}
	}
	rows, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) ([]byte, error) {
		return statistics.Read(ctx, conn, topic, s.config.Shard, s.sessionsOfBackends())
	})
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !isShutdown(refusal.Code) {
		return wire.Answer{Error: refusal.Message}
	}
	if len(rows) > wire.MaxMessageBytes {
		return wire.Answer{Error: "there are too many rows"}
	}
	return wire.Answer{Output: rows, Unavailable: err != nil}
}

func (s *Server) sessionsOfBackends() map[int]uint32 {
	sessions := map[int]uint32{}
	for _, st := range s.streams() {
		st.mu.Lock()
		if pid := st.backendPID(); pid != 0 && st.open.Session != 0 {
			sessions[pid] = st.open.Session
		}
		st.mu.Unlock()
	}
	return sessions
}

// backendPID is zero unless the stream's backend runs a statement or waits for its client. The caller holds mu.
func (st *stream) backendPID() int {
	if st.running != nil {
		return st.running.PID()
	}
	return st.idle.pid
}
