package fleet

import (
	"context"
	"errors"
	"fmt"

	"zoneproof/internal/chans"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// ErrUnreachable says that the router has no link to a node.
var ErrUnreachable = errors.New("the router cannot reach it")

// Call makes one call to one seat's node. It fails with ErrUnreachable or the
// cause of ctx, and the node may then have acted or not.
func (f *Fleet) Call(ctx context.Context, shard int, zone topology.Zone, call wire.Call) (wire.Answer, error) {
	l := f.shard(shard).view.Load().links[zone]
	if l == nil {
		if refusal := f.shard(shard).seats[zone].refusal.Load(); refusal != nil {
			return wire.Answer{}, fmt.Errorf("%w: %w", ErrUnreachable, *refusal)
		}
		return wire.Answer{}, ErrUnreachable
	}
	return l.call(ctx, call, nil)
}

// call waits for an answer. If deposed is given, it is consulted at each change
// of the shard's view, and ends the wait by returning true.
func (l *nodeLink) call(ctx context.Context, call wire.Call, deposed func(*view) bool) (wire.Answer, error) {
	answered := make(chan wire.Answer, 1)
	l.mu.Lock()
	l.lastID++
	call.ID = l.lastID
	l.calls[call.ID] = answered
	l.mu.Unlock()
	defer l.takeCall(call.ID)
	l.conn.Watch()
	defer l.conn.Unwatch()

	l.conn.Send(wire.KindCall, call)
	for {
		v := l.shard.view.Load()
		if deposed != nil && deposed(v) {
			return wire.Answer{}, errEpochOver
		}
		select {
		case answer := <-answered:
			return answer, nil
		case <-v.changed:
		case <-l.conn.Done():
			return wire.Answer{}, fmt.Errorf("%w: %w", ErrUnreachable, l.conn.Err())
		case <-ctx.Done():
			return wire.Answer{}, context.Cause(ctx)
		}
	}
}

func (l *nodeLink) takeCall(id uint64) chan<- wire.Answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	answered := l.calls[id]
	delete(l.calls, id)
	return answered
}

func (l *nodeLink) answer(answer wire.Answer) {
	l.history.Load().note(answer.Durable)
	l.noteSighting(&answer)
	if answered := l.takeCall(answer.ID); answered != nil {
		answered <- answer
	}
}

// askPrimary repeats a call until a primary answers it, or ctx ends. It takes no
// room in the buffer, and doesn't wait for the primary to admit streams.
func (s *shard) askPrimary(ctx context.Context, call wire.Call) (wire.Answer, error) {
	return s.askCounting(ctx, call, new(int))
}

// askCounting also counts the times that it sends the call.
func (s *shard) askCounting(ctx context.Context, call wire.Call, sent *int) (wire.Answer, error) {
	for failures := 0; ; failures++ {
		v := s.view.Load()
		if v.primary != nil {
			*sent++
			answer, err := v.primary.call(ctx, call, func(now *view) bool { return now.epoch > v.epoch })
			if err == nil && !answer.Unavailable {
				return answer, nil
			}
		}
		if !chans.SleepUnless(ctx, backoff(failures, retryLimit), v.changed) {
			return wire.Answer{}, context.Cause(ctx)
		}
	}
}
