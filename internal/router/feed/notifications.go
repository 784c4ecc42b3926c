package feed

import (
	"context"
	"encoding/json"
	"errors"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/router/fleet"
)

// Notifications delivers those of a shard that follow a position, from seat after seat, and how far it has looked.
// It outlasts any outage, and returns only when ctx ends or some are lost.
func (s *Server) Notifications(ctx context.Context, shard int, after changes.Position, deliver func([]changes.Notification, changes.Position)) error {
	f := follower{fleet: s.fleet, shard: shard, purpose: changes.NotificationsPurpose, request: changes.Request{After: after}}
	f.deliver = func(_ context.Context, batch changes.Batch) error {
		var all []changes.Notification
		for line := range batch.Lines() {
			all = append(all, changes.Notification{})
			if err := json.Unmarshal(line, &all[len(all)-1]); err != nil {
				return errors.Join(changes.ErrRefused, err)
			}
		}
		deliver(all, batch.Through)
		return nil
	}
	for {
		if err := f.run(ctx); !errors.Is(err, errNoSeat) {
			return err
		}
	}
}

// Present returns a position of a shard's notifications that follows every commit which anyone has been told of.
// Callers share the question, since it takes a connection of its own.
func (s *Server) Present(ctx context.Context, shard int) (changes.Position, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, fleet.MaxWait, cannotListen(shard, fleet.ErrNoPrimary))
	defer cancel()
	return s.presents.Ask(ctx, shard, func(ctx context.Context) (changes.Position, error) { return s.askPresent(ctx, shard) })
}

func cannotListen(shard int, cause error) error {
	return failure(calls.CodeRetry, "Retry the transaction.", "cannot listen to shard %d: %v", shard, cause)
}

func (s *Server) askPresent(ctx context.Context, shard int) (present changes.Position, _ error) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	f := follower{fleet: s.fleet, shard: shard, purpose: changes.NotificationsPurpose, request: changes.Request{Snapshot: true}}
	f.deliver = func(_ context.Context, batch changes.Batch) error {
		present = batch.Through
		stop()
		return nil
	}
	switch err := f.run(asking); {
	case present != changes.Position{}:
		return present, nil
	case ctx.Err() != nil:
		return present, context.Cause(ctx)
	default:
		return present, cannotListen(shard, err)
	}
}
