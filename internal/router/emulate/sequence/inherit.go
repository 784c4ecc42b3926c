package sequence

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

// askPatience bounds one question.
const askPatience = 2 * time.Second

// questionMemory outlasts the backlog of a lost router.
const questionMemory = 10 * time.Second

// questions has the latest one on each topic that was asked for a session which came from another router.
type questions struct {
	mu     sync.Mutex
	latest map[topic]*question
}

type topic struct {
	shard     int
	sequences string
}

type question struct {
	asked time.Time
	// answered may be read once done is closed.
	answered bool
	done     chan struct{}
}

// Inherit has the levels cover what a shard had drawn from some sequences by a moment, and reports whether it has answered.
// A lost router's sessions all come at once, so any question that was asked since then serves.
func (l *Levels) Inherit(ctx context.Context, call Caller, shard int, sequences []string, moment time.Time) bool {
	all, about := &l.questions, topic{shard, strings.Join(slices.Sorted(slices.Values(sequences)), "\x00")}
	all.mu.Lock()
	q := all.latest[about]
	if q == nil || !q.asked.After(moment) {
		if all.latest == nil {
			all.latest = map[topic]*question{}
		}
		q = &question{asked: time.Now(), done: make(chan struct{})}
		all.latest[about] = q
		go func() {
			defer close(q.done)
			levels, err := ask(context.WithoutCancel(ctx), call, shard, sequences)
			q.answered = err == nil
			if l.note(levels); levels == nil {
				all.forget(about, q)
			} else {
				time.AfterFunc(questionMemory, func() { all.forget(about, q) })
			}
		}()
	}
	all.mu.Unlock()
	return chans.Await(ctx, q.done) && q.answered
}

func ask(ctx context.Context, call Caller, shard int, sequences []string) ([]wire.Level, error) {
	var levels []wire.Level
	for _, name := range sequences {
		levels = append(levels, wire.NoLevel(name))
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	answer, err := call(ctx, shard, wire.Call{CatchUp: &wire.CatchUp{Levels: levels}})
	return answer.Levels, err
}

// Heed takes over the levels that shards remind this router of, until ctx ends.
func (l *Levels) Heed(ctx context.Context, reminders <-chan wire.Reminder, call Caller) {
	for {
		select {
		case reminder := <-reminders:
			go l.Inherit(ctx, call, reminder.Shard, reminder.Sequences, time.Now())
		case <-ctx.Done():
			return
		}
	}
}

func (all *questions) forget(about topic, q *question) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.latest[about] == q {
		delete(all.latest, about)
	}
}
