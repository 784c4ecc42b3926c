// Package audit checks a cluster's change stream from outside. It keeps a copy
// of the tables from a snapshot and the stream, with consumers that are killed
// and resumed at random, and compares that copy with what is stored.
package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/changes/consumer"
)

// maxLife is the longest that a consumer lives, once it has its snapshot.
const maxLife = 4 * time.Second

// Rules narrow an audit, or sharpen it. The zero Rules cover every row.
type Rules struct {
	// Prefix starts the names of the tables that are covered, such as "public.".
	Prefix string
	// Updates says, for some tables, which updates a transaction could have made.
	// A wrong one is then found even if a later one overwrites it.
	Updates map[string]func(before, after Row) bool
}

func (r *Rules) covers(table string) bool { return strings.HasPrefix(table, r.Prefix) }

// Audit is a running audit.
type Audit struct {
	urls  []string
	rules Rules

	mu     sync.Mutex
	shards []*shard

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Totals say how much an audit has seen.
type Totals struct {
	// Changes leaves out snapshots, and Repeats counts lines that came again.
	Changes, Repeats, Kills, Snapshots int
}

func (t Totals) String() string {
	return fmt.Sprintf("%d changes, %d repeated to %d resumed consumers, after %d snapshots", t.Changes, t.Repeats, t.Kills, t.Snapshots)
}

// Start begins a snapshot of every shard, and doesn't wait for it. The audit runs
// until Stop.
func Start(ctx context.Context, urls []string, rules Rules) (*Audit, error) {
	a := &Audit{urls: urls, rules: rules}
	if err := a.start(ctx, maxLife, newJudges(&a.rules)); err != nil {
		return nil, err
	}
	return a, nil
}

// start follows each shard that has a judge, present or future.
func (a *Audit) start(ctx context.Context, maxLife time.Duration, judgeOf func(shard int) *judge) error {
	routers, err := consumer.Find(ctx, a.urls, slog.New(slog.DiscardHandler))
	if err != nil {
		return fmt.Errorf("audit the change stream: %w", err)
	}
	ctx, a.stop = context.WithCancel(ctx)
	follow := func(index int) {
		if judge := judgeOf(index); judge != nil {
			s := &shard{judge: judge, saved: calls.Snapshot, maxLife: maxLife, kill: func() {}}
			a.mu.Lock()
			defer a.mu.Unlock()
			a.shards = append(a.shards, s)
			a.running.Go(func() { s.run(ctx, routers) })
		}
	}
	for index := range routers.Shards {
		follow(index)
	}
	a.running.Go(func() { _ = routers.WatchShards(ctx, follow) }) // the consumers meet any error too
	return nil
}

// Stop ends the consumers.
func (a *Audit) Stop() {
	a.stop()
	a.running.Wait()
}

// Totals adds up the shards.
func (a *Audit) Totals() (t Totals) {
	_ = a.each(func(s *shard) error {
		t = Totals{t.Changes + s.judge.changes, t.Repeats + s.judge.repeats, t.Kills + s.kills, t.Snapshots + s.snapshots}
		return nil
	})
	return t
}

// Ready waits until every shard has its snapshot, so that what is written next
// must come by the stream.
func (a *Audit) Ready(ctx context.Context, patience time.Duration) error {
	return a.eventually(ctx, patience, func(context.Context) error { return a.each((*shard).hasSnapshot) })
}

// eventually repeats a check until it passes, a consumer finds a fault, or patience ends.
func (a *Audit) eventually(ctx context.Context, patience time.Duration, check func(context.Context) error) error {
	for start := time.Now(); ; {
		attempt, cancel := context.WithTimeout(ctx, max(patience, time.Minute))
		err := check(attempt)
		cancel()
		if fault := a.each(func(s *shard) error { return s.fault }); fault != nil {
			return fmt.Errorf("the change stream: %w", fault)
		}
		if err == nil {
			return nil
		}
		if time.Since(start) > patience {
			return fmt.Errorf("the change stream, after %s: %w", patience, err)
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (a *Audit) each(visit func(*shard) error) (err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.shards {
		s.mu.Lock()
		err = errors.Join(err, visit(s))
		s.mu.Unlock()
	}
	return err
}

// shard is a series of consumers of one shard.
type shard struct {
	mu      sync.Mutex // guards all
	judge   *judge
	maxLife time.Duration
	// saved is where the next consumer starts. It lags, as a state file would.
	saved string
	// kill ends the present consumer, after which it delivers nothing.
	kill             context.CancelFunc
	fault            error
	kills, snapshots int
}

func (s *shard) hasSnapshot() error {
	if s.saved == calls.Snapshot {
		return fmt.Errorf("shard %d has given no whole snapshot", s.judge.shard)
	}
	return nil
}

func (s *shard) run(ctx context.Context, routers *consumer.Routers) {
	for turn := s.judge.shard; ctx.Err() == nil; turn++ {
		if err := s.consume(ctx, routers.Rotated(turn)); !errors.Is(err, context.Canceled) {
			s.mu.Lock()
			s.fault = err
			s.mu.Unlock()
			return
		}
	}
}

// consume runs one consumer until it is killed.
func (s *shard) consume(ctx context.Context, routers *consumer.Routers) error {
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	s.mu.Lock()
	after := s.saved
	s.kill = kill
	s.judge.resume(positionOf(after))
	s.mu.Unlock()

	life := rand.N(s.maxLife)
	born := time.Now()
	return routers.Follow(ctx, s.judge.shard, after, func(lines []byte, resume string) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := s.judge.take(changes.Batch{Text: lines, Through: positionOf(resume)}); err != nil || resume == calls.Snapshot {
			return err
		}
		switch age := time.Since(born); {
		case s.saved == calls.Snapshot:
			s.saved = resume
			s.snapshots++
		case age < life-min(life, maxLife)/2:
			s.saved = resume
		case age > life:
			s.kills++
			kill()
		}
		return nil
	})
}

// positionOf is zero for calls.Snapshot.
func positionOf(resume string) changes.Position {
	position, _ := changes.ParsePosition(resume)
	return position
}
