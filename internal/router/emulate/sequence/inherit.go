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
	done  chan struct{}
}

// Inherit returns once the levels cover what a shard had drawn from some sequences by a moment, or ctx ends.
// A lost router's sessions all come at once, so any question that was asked since then serves.
func (l *Levels) Inherit(ctx context.Context, call Caller, shard int, sequences []string, moment time.Time) {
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
			levels := Ask(context.WithoutCancel(ctx), call, shard, []wire.Step{{Sequences: sequences}})
			if l.note(levels); levels == nil {
				all.forget(about, q)
			} else {
				time.AfterFunc(questionMemory, func() { all.forget(about, q) })
			}
		}()
	}
	all.mu.Unlock()
	chans.Await(ctx, q.done)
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
