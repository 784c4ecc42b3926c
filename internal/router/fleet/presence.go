package fleet

import (
	"context"
	"time"

	"zoneproof/internal/wire"
)

// TellOfClient passes a [wire.Client] to the stream's node, and waits for nothing. Any goroutine may call it.
func (s *Stream) TellOfClient(idle time.Duration, stalled bool) {
	const patience = time.Second
	s.link.mu.Lock()
	client, open := wire.Client{Stream: s.id, Idle: idle, Stalled: stalled}, s.id != 0 && s.over == nil
	s.link.mu.Unlock()
	if !open {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		_, _ = s.link.call(ctx, wire.Call{Client: &client}, nil) // a later one makes up for it
	}()
}
