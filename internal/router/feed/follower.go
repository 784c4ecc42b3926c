package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
)

const (
	dialTimeout = 2 * time.Second
	// retryInterval is the pause once every seat has failed.
	retryInterval = 50 * time.Millisecond
	// A seat that has failed is moved back to after recheckInterval from one that
	// is behind, and after grudge from one that is current.
	recheckInterval = 250 * time.Millisecond
	grudge          = 10 * time.Second
	// After outageLimit with no seat, the consumer is told, since another router
	// may reach one.
	outageLimit = 5 * time.Second
)

var (
	errNoSeat     = errors.New("this router reaches no seat that can serve it")
	errBetterSeat = errors.New("a better seat can serve")
)

// follower reads one shard's stream from seat after seat. Each seat is asked for
// what follows the last batch, so a move leaves no gap and repeats nothing.
type follower struct {
	fleet   Fleet
	shard   int
	purpose link.Purpose
	request changes.Request
	deliver func(context.Context, changes.Batch) error

	// tenure is the last that was delivered.
	tenure owners.Tenure
	// served is when a seat last sent a batch.
	served time.Time
	failed [topology.Zones]failedAt
	// mu guards writes of request, which the watcher reads.
	mu sync.Mutex
}

type failedAt struct {
	err  error
	when time.Time
}

// run returns why the stream cannot go on.
func (f *follower) run(ctx context.Context) error {
	f.served = time.Now()
	for round := f.served; ctx.Err() == nil; {
		sources, _ := f.sources(f.request)
		if asksOldest(f.request) {
			f.sortByFloor(ctx, sources)
		}
		i := slices.IndexFunc(sources, func(s fleet.Source) bool { return f.failed[s.Zone].when.Before(round) })
		if i < 0 {
			if err := f.verdict(sources); err != nil {
				return err
			}
			chans.Sleep(ctx, retryInterval)
			round = time.Now()
			continue
		}
		asked := f.request
		err := f.read(ctx, sources[i])
		if _, known := errors.AsType[*pgconn.PgError](err); known || errors.Is(err, changes.ErrRefused) {
			return err
		}
		if f.request.After.InSnapshot() {
			return fmt.Errorf("%w: %w", errSnapshotLost, err)
		}
		moving := errors.Is(err, errBetterSeat)
		if moving || f.request != asked {
			round = time.Now()
		}
		if !moving {
			f.failed[sources[i].Zone] = failedAt{err: err, when: time.Now()}
		}
	}
	return ctx.Err()
}

// sources lists the seats to try, the best first.
func (f *follower) sources(request changes.Request) ([]fleet.Source, <-chan struct{}) {
	all, changed := f.fleet.Sources(f.shard)
	var current, behind []fleet.Source
	for _, s := range all {
		switch {
		case request.Snapshot && !s.Primary:
		case s.Current:
			current = append(current, s)
		default:
			behind = append(behind, s)
		}
	}
	return append(current, behind...), changed
}

func asksOldest(request changes.Request) bool {
	return !request.Snapshot && request.After == changes.Position{}
}

// sortByFloor puts first the current seat whose log goes furthest back. Each says that in its first batch.
func (f *follower) sortByFloor(ctx context.Context, sources []fleet.Source) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var floors [topology.Zones]changes.Position
	var asking sync.WaitGroup
	for _, s := range sources {
		if floors[s.Zone] = changes.Reached(math.MaxUint64); !s.Current {
			continue
		}
		asking.Go(func() {
			_ = f.stream(ctx, s.Zone, func(batch changes.Batch) error { // a seat that fails comes last
				if batch.Through == (changes.Position{}) {
					return nil
				}
				floors[s.Zone] = batch.Through
				return io.EOF
			})
		})
	}
	asking.Wait()
	slices.SortStableFunc(sources, func(a, b fleet.Source) int { return floors[a.Zone].Compare(floors[b.Zone]) })
}

// verdict says whether to give up, once every seat has failed. Seats trim their
// logs separately, so a position is gone only if none has it.
func (f *follower) verdict(sources []fleet.Source) error {
	reason := errNoSeat
	for _, s := range sources {
		err := f.failed[s.Zone].err
		if s.Primary && errors.Is(err, changes.ErrGone) {
			return err
		}
		reason = fmt.Errorf("%w: %v", errNoSeat, err) //nolint:errorlint // one replica's ErrGone is not the shard's
	}
	if time.Since(f.served) < outageLimit {
		return nil
	}
	return reason
}

// read streams from one seat until it fails, or a better one appears.
func (f *follower) read(ctx context.Context, source fleet.Source) error {
	ctx, leave := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer leave(nil)
	watcher.Go(func() { f.watch(ctx, source.Zone, leave) })

	err := f.stream(ctx, source.Zone, func(batch changes.Batch) error { return f.accept(ctx, batch) })
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (f *follower) stream(ctx context.Context, zone topology.Zone, take func(changes.Batch) error) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	conn, err := f.fleet.Dial(dialCtx, f.shard, zone, f.purpose)
	if cancel(); err != nil {
		return err
	}
	return changes.Stream(ctx, conn, f.request, take)
}

func (f *follower) accept(ctx context.Context, batch changes.Batch) error {
	defer func() { f.served = time.Now() }() // a wait for the consumer is no outage
	// A seat that is behind the consumer must not take it back.
	if !f.request.After.Before(batch.Through) && (batch.Through != f.request.After || batch.Tenure <= f.tenure) {
		return nil
	}
	batch.Tenure = max(batch.Tenure, f.tenure)
	if err := f.deliver(ctx, batch); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.request, f.tenure = changes.Request{After: batch.Through, Moves: f.request.Moves}, batch.Tenure
	return nil
}

// watch leaves a seat for a current one that ranks higher. A seat that is cut
// off from its primary may still answer, with nothing new.
func (f *follower) watch(ctx context.Context, zone topology.Zone, leave context.CancelCauseFunc) {
	recheck := time.NewTicker(recheckInterval)
	defer recheck.Stop()
	for {
		f.mu.Lock()
		request := f.request
		f.mu.Unlock()
		sources, changed := f.sources(request)
		if !request.After.InSnapshot() && !asksOldest(request) && f.outranked(zone, sources) {
			leave(errBetterSeat)
			return
		}
		select {
		case <-changed:
		case <-recheck.C:
		case <-ctx.Done():
			return
		}
	}
}

func (f *follower) outranked(zone topology.Zone, sources []fleet.Source) bool {
	patience := recheckInterval
	if slices.ContainsFunc(sources, func(s fleet.Source) bool { return s.Zone == zone && s.Current }) {
		patience = grudge
	}
	for _, s := range sources {
		if s.Zone == zone {
			break
		}
		if s.Current && time.Since(f.failed[s.Zone].when) > patience {
			return true
		}
	}
	return false
}
