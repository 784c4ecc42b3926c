package chans

import (
	"context"
	"sync"
)

// Rounds lets concurrent callers share a question, and yet gives none an answer from before it asked. Each key has
// one round under way, and those who come meanwhile share the next. The zero Rounds is ready.
type Rounds[K comparable, V any] struct {
	mu sync.Mutex
	// next has a key while a round of it is under way. Its value is nil until somebody waits for another.
	next map[K]*round[V]
}

type round[V any] struct {
	ask     func() (V, error)
	cancel  context.CancelFunc
	waiters int
	done    chan struct{}
	answer  V
	err     error
}

// Ask returns the answer of a round that began after the call, or the cause of ctx. Any caller's
// ask may be the one that runs. A round is skipped or canceled once all its callers have left.
func (r *Rounds[K, V]) Ask(ctx context.Context, key K, ask func(context.Context) (V, error)) (none V, _ error) {
	joined := r.join(key, ask)
	defer r.leave(key, joined)
	select {
	case <-joined.done:
		return joined.answer, joined.err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (r *Rounds[K, V]) join(key K, ask func(context.Context) (V, error)) *round[V] {
	r.mu.Lock()
	defer r.mu.Unlock()
	next, underWay := r.next[key]
	if next == nil {
		ctx, cancel := context.WithCancel(context.Background())
		next = &round[V]{ask: func() (V, error) { return ask(ctx) }, cancel: cancel, done: make(chan struct{})}
	}
	if next.waiters++; r.next == nil {
		r.next = map[K]*round[V]{}
	}
	if r.next[key] = next; !underWay {
		go r.run(key)
	}
	return next
}

func (r *Rounds[K, V]) leave(key K, left *round[V]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if left.waiters--; left.waiters > 0 {
		return
	}
	if left.cancel(); r.next[key] == left {
		r.next[key] = nil
	}
}

func (r *Rounds[K, V]) run(key K) {
	for next := r.take(key); next != nil; next = r.take(key) {
		next.answer, next.err = next.ask()
		close(next.done)
	}
}

func (r *Rounds[K, V]) take(key K) *round[V] {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.next[key]
	if r.next[key] = nil; next == nil {
		delete(r.next, key)
	}
	return next
}
