package fleet

import (
	"context"
	"time"

	"zoneproof/internal/wire"
)

// TellOfClient passes a [wire.Client] to the stream's node, and waits for nothing. Any goroutine may call it.
func (s *Stream) TellOfClient(idle time.Duration, stalled bool) {
	if id, open := s.openID(); open {
		go s.link.tell(wire.Client{Stream: id, Idle: idle, Stalled: stalled}) // a later one makes up for a failure
	}
}

// LimitIdling changes the stream's [wire.Open.IdleLockTimeout]. It waits for the node, so that two changes keep their order.
func (s *Stream) LimitIdling(limit time.Duration) {
	if id, open := s.openID(); open {
		s.link.tell(wire.Client{Stream: id, Limit: &limit})
	}
}

func (s *Stream) openID() (id wire.StreamID, open bool) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	return s.id, s.id != 0 && s.over == nil
}

func (l *nodeLink) tell(client wire.Client) {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, _ = l.call(ctx, wire.Call{Client: &client}, nil) // a late one still arrives, unless its stream is lost too
}
