// Package mover runs moves of rows between shards, as the coordinator of their steps (rule 30). A move is
// stored on its source, and whichever router claims it there carries on with it. See journal/decisions/steps.md.
package mover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/panics"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// Run sees to every move that is not over, until ctx ends.
func Run(ctx context.Context, f *fleet.Fleet, log *slog.Logger) {
	var runners sync.WaitGroup
	defer runners.Wait()
	running, ended := map[int]bool{}, make(chan int)
	for {
		sources, news := f.Moving()
		for _, source := range sources {
			if running[source] {
				continue
			}
			running[source] = true
			runners.Go(func() {
				panics.Caught(func() { (&runner{fleet: f, source: source, log: log}).run(ctx) })
				chans.Sleep(ctx, claimPause())
				select {
				case ended <- source:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-news:
		case source := <-ended:
			delete(running, source)
		case <-ctx.Done():
			return
		}
	}
}

// shardError is a shard's answer that it has not done something.
type shardError struct {
	Shard int
	*wire.Moved
}

func (f shardError) Error() string { return fmt.Sprintf("shard %d: %s", f.Shard, f.Failure) }

// lastingError is the router's own reason why another try would fail too.
type lastingError string

func (e lastingError) Error() string { return string(e) }

// failureOf returns an answer with no text for any other error.
func failureOf(err error) *wire.Moved {
	if failure, ok := errors.AsType[shardError](err); ok {
		return failure.Moved
	}
	_, lasting := errors.AsType[lastingError](err)
	return &wire.Moved{Lasting: lasting}
}

// askSoon repeats a call through passing failures, for as long as a request would wait.
func askSoon(ctx context.Context, f *fleet.Fleet, shard int, call wire.MoveCall) (*wire.Moved, error) {
	for began := time.Now(); ; {
		answer, err := tell(ctx, f, shard, call)
		if err == nil || failureOf(err).Lasting || time.Since(began) > fleet.MaxWait || !chans.Sleep(ctx, 5*shortestPause) {
			return answer, err
		}
	}
}

// tell makes a call once, to the primary of the moment.
func tell(ctx context.Context, f *fleet.Fleet, shard int, call wire.MoveCall) (*wire.Moved, error) {
	return callOnce(ctx, f, shard, wire.Call{Move: &call})
}

func callOnce(ctx context.Context, f *fleet.Fleet, shard int, call wire.Call) (*wire.Moved, error) {
	answer, err := f.CallPrimary(ctx, shard, call)
	switch {
	case err != nil:
		return nil, fmt.Errorf("shard %d: %w", shard, err)
	case answer.Error != "":
		return nil, shardError{shard, &wire.Moved{Failure: answer.Error, Lasting: true}}
	case answer.Moved == nil:
		return nil, fmt.Errorf("shard %d: %w", shard, fleet.ErrNoPrimary)
	case answer.Moved.Failure != "":
		return nil, shardError{shard, answer.Moved}
	}
	return answer.Moved, nil
}
