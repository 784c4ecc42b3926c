package fleet

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
)

// DDL is acknowledged once every shard has committed it, which may be before a router has heard of it. Shards refuse a
// request by an older catalog. An answer that the router gives by itself needs another proof, and any one primary can give it.

// confirmPatience is how long the first primary has before another is asked too. Each further one has twice as long.
const confirmPatience = 25 * time.Millisecond

// ConfirmCatalog returns once the router's catalog has all the DDL that was acknowledged
// before the call. It fails with ErrNoPrimary at the ticket's deadline, or with the cause of ctx.
func (f *Fleet) ConfirmCatalog(ctx context.Context, t Ticket) error {
	ctx, cancel := context.WithDeadlineCause(ctx, t.Deadline(), ErrNoPrimary)
	defer cancel()
	for {
		_, err := f.confirmations.Ask(ctx, struct{}{}, func(ctx context.Context) (struct{}, error) { return struct{}{}, f.askAnyPrimary(ctx) })
		if err == nil || f.life.Err() != nil {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// Standing is what a router knows of its catalog.
type Standing int

const (
	// Confirmed is as after ConfirmCatalog.
	Confirmed Standing = iota
	// Unled says that no shard has a primary to ask, and that no seat has told of a newer one.
	Unled
	// Doubtful says that a primary has not answered yet, or that a newer one has not arrived.
	Doubtful
)

const (
	// unledPatience lets a router that has been paused or cut off find the primaries again.
	unledPatience = 500 * time.Millisecond
	// ledPatience leaves an operator's command time to log in, within its five seconds.
	ledPatience = 3 * time.Second
)

// TryCatalog is ConfirmCatalog for a caller that may go on without a primary.
// While callers keep finding none, only the first of them waits.
func (f *Fleet) TryCatalog(ctx context.Context) Standing {
	began := time.Now()
	if last := f.unledAt.Load(); last == nil || began.Sub(*last) > 2*unledPatience || f.anyAdmitting() {
		asking, stop := context.WithTimeout(ctx, ledPatience)
		defer stop()
		defer time.AfterFunc(unledPatience, func() {
			for f.anyAdmitting() && asking.Err() == nil {
				chans.Sleep(asking, unledPatience)
			}
			stop()
		}).Stop()
		if f.ConfirmCatalog(asking, Ticket{Arrived: began}) == nil {
			return Confirmed
		}
	}
	if ctx.Err() != nil || f.anyAdmitting() {
		return Doubtful
	}
	if f.unledAt.Store(new(time.Now())); !f.catalogs.held.Load().atLeast(f.catalogs.announced.Load()) {
		return Doubtful
	}
	return Unled
}

// ConfirmForLogin is that of a frontend.Cluster.
func (f *Fleet) ConfirmForLogin(ctx context.Context, adminOnly bool) (confirmed bool, err error) {
	t := Ticket{Arrived: time.Now()}
	if standing := f.TryCatalog(ctx); standing != Doubtful || adminOnly {
		return standing == Confirmed, nil
	}
	err = f.ConfirmCatalog(ctx, t)
	return err == nil, err
}

func (f *Fleet) anyAdmitting() bool {
	return slices.ContainsFunc(f.joined(), func(s *shard) bool { return s.view.Load().turn != 0 })
}

// askAnyPrimary adopts the catalog of the first primary that answers, if it is newer.
func (f *Fleet) askAnyPrimary(wanted context.Context) error {
	ctx, cancel := context.WithTimeout(f.life, MaxWait)
	defer context.AfterFunc(wanted, cancel)()
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	var answered atomic.Bool
	patience := confirmPatience
	for _, s := range f.quickestFirst() {
		asking.Go(func() {
			began := time.Now()
			err := f.catalogs.fetchFrom(ctx, s, f.Catalog().Version)
			if took := time.Since(began); err == nil || took >= confirmPatience {
				s.confirmed.Store(&confirmation{took, time.Now()})
			}
			if err == nil {
				answered.Store(true)
				cancel()
			}
		})
		if !chans.Sleep(ctx, patience) {
			break
		}
		patience *= 2
	}
	if <-ctx.Done(); !answered.Load() {
		return ErrNoPrimary
	}
	return nil
}

// confirmation is how long a shard's primary took over its last, or was waited for in vain.
type confirmation struct {
	took  time.Duration
	ended time.Time
}

// quickestFirst shuffles the shards, and puts first those whose primary serves, above all in the router's zone. One that has just
// been slow goes behind the others, or it would delay every login and Prepare. Some drivers prepare anew after each refusal.
func (f *Fleet) quickestFirst() []*shard {
	const memory, farther = time.Second, 2 * time.Millisecond
	shards := slices.Clone(f.joined())
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	expected := make([]time.Duration, len(shards))
	for _, s := range shards {
		switch v, last := s.view.Load(), s.confirmed.Load(); {
		case v.turn == 0:
			expected[s.index] = math.MaxInt64
		case last != nil && time.Since(last.ended) < memory:
			expected[s.index] = last.took
		case v.primary.zone != f.Zone():
			expected[s.index] = farther + 2*v.primary.conn.RoundTrip()
		}
	}
	slices.SortFunc(shards, func(a, b *shard) int { return cmp.Compare(expected[a.index], expected[b.index]) })
	return shards
}
