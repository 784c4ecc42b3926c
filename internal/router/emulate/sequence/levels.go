// Package sequence makes the shards' parts of an interleaved sequence rise together, as one sequence would.
//
// A statement that draws tells its router the level that its shard's part has reached. The router gives the
// furthest level to each later statement that may draw, whose shard first uses up its own values as far as that.
// So what one router's clients draw rises, with no further round trip. A few times a second one router also takes
// the furthest of all routers' levels to every shard, for the clients of the others. See journal/decisions/sequences-keep-level.md.
package sequence

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/stop"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

// spreadPatience bounds each call that spreads levels.
const spreadPatience = 500 * time.Millisecond

// Levels has the furthest level of each sequence, until every shard has reached it. The zero value is ready, and safe for concurrent use.
type Levels struct {
	// Stock is for the sequences that are not interleaved.
	Stock     Stock
	questions questions

	mu       sync.Mutex
	furthest map[string]*progress
}

type progress struct {
	level wire.Level
	// told has the last level that each shard has durably reached.
	told map[int]wire.Level
	// source is the last shard that answered with the furthest level. No two parts have one position.
	source int
}

func (p *progress) everywhere(shards int) bool {
	for shard := range shards {
		if p.owes(shard) {
			return false
		}
	}
	return true
}

func (p *progress) owes(shard int) bool {
	told, ok := p.told[shard]
	return !ok || told.Before(p.level)
}

// note takes the levels that some shard has reached.
func (l *Levels) note(levels []wire.Level) {
	if len(levels) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, level := range levels {
		l.raise(level)
	}
}

func (l *Levels) raise(level wire.Level) {
	if l.furthest == nil {
		l.furthest = map[string]*progress{}
	}
	if p := l.furthest[level.Sequence]; p == nil {
		l.furthest[level.Sequence] = &progress{level: level, told: map[int]wire.Level{}}
	} else if p.level.Before(level) {
		p.level = level
	}
}

// names lists the sequences whose level some shard may lack. A nil one has none.
func (l *Levels) names() []string {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.furthest))
}

// appendOwed adds to a list the level that a shard must reach before it draws from a sequence, if it may not have.
// The list keeps the furthest level of each sequence.
func (l *Levels) appendOwed(list []wire.Level, sequence string, shard int) []wire.Level {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.furthest[sequence]
	if p == nil || !p.owes(shard) {
		return list
	}
	i := slices.IndexFunc(list, func(listed wire.Level) bool { return listed.Sequence == sequence })
	if i < 0 {
		return append(list, p.level)
	}
	if list[i].Before(p.level) {
		list[i] = p.level
	}
	return list
}

// Caller makes a call to a shard's primary, and repeats it until it is answered or its context ends.
type Caller func(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)

// Spread sees that the levels reach so many shards, until its context ends. It sends nothing while nobody draws.
func (l *Levels) Spread(ctx context.Context, shards func() int, call Caller) {
	// At random, or else a router that is cut off from some shard might be picked every time.
	for chans.Sleep(ctx, wire.SpreadInterval+rand.N(wire.SpreadInterval/3)) {
		stop.Within(ctx, stop.BeforeSpread)
		l.spreadOnce(ctx, shards(), call)
	}
}

func (l *Levels) spreadOnce(ctx context.Context, shards int, call Caller) {
	picked := post(ctx, shards, call, l.unsettled(shards))
	l.note(picked)
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	var calls sync.WaitGroup
	for shard := range shards {
		var owed []wire.Level
		for _, level := range picked {
			owed = append(owed, l.appendOwed(nil, level.Sequence, shard)...)
		}
		if owed == nil {
			continue
		}
		calls.Go(func() {
			// A node of the last release answers with an error, and can't be brought any further.
			if answer, err := call(ctx, shard, wire.Call{CatchUp: &wire.CatchUp{Levels: owed}}); err == nil {
				l.settle(shard, owed, answer.Levels)
			}
		})
	}
	calls.Wait()
	for source, levels := range l.finished(shards, picked) {
		calls.Go(func() { // if this is lost, the source sends a reminder
			_, _ = call(ctx, source, wire.Call{CatchUp: &wire.CatchUp{Levels: levels, Everywhere: true}})
		})
	}
	calls.Wait()
}

// finished returns, by their sources, those levels of a round's sequences that every shard has reached.
func (l *Levels) finished(shards int, round []wire.Level) map[int][]wire.Level {
	l.mu.Lock()
	defer l.mu.Unlock()
	bySource := map[int][]wire.Level{}
	for _, level := range round {
		if p := l.furthest[level.Sequence]; p.everywhere(shards) {
			bySource[p.source] = append(bySource[p.source], p.level)
		}
	}
	return bySource
}

// post puts levels on the board of the last shard that answers, and returns those that this router must spread.
func post(ctx context.Context, shards int, call Caller, levels []wire.Level) []wire.Level {
	for shard := shards - 1; shard >= 0 && levels != nil && ctx.Err() == nil; shard-- {
		patient, cancel := context.WithTimeout(ctx, spreadPatience)
		answer, err := call(patient, shard, wire.Call{PostLevels: &wire.PostLevels{Levels: levels}})
		cancel()
		if err == nil {
			return terse.Choose(answer.Error == "", answer.Levels, levels) // a node of the last release has no board
		}
	}
	return nil
}

// unsettled lists the levels that some shard has yet to be told, and forgets the rest.
func (l *Levels) unsettled(shards int) (levels []wire.Level) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, p := range l.furthest {
		if !p.everywhere(shards) {
			levels = append(levels, p.level)
		} else {
			delete(l.furthest, name)
		}
	}
	return levels
}

func (l *Levels) settle(shard int, told, reached []wire.Level) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, level := range told {
		l.furthest[level.Sequence].told[shard] = level
	}
	for _, level := range reached { // other routers' clients may have taken it further
		l.raise(level)
		if p := l.furthest[level.Sequence]; p.level == level {
			p.source = shard
		}
	}
}
