package fleet

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

const (
	// A commit that is quicker than asideAfter pays no further round.
	asideAfter    = time.Second
	asideInterval = 250 * time.Millisecond
)

var errNotBack = errors.New("a shard lost track of it during a slow commit")

// SetAside surrounds the prepares of a commit. If they are slow, it lets requests pass the parts that are
// prepared, of which nobody can have seen anything (rule 19). The commit may be proposed only if
// bringBack succeeds, and must have at least the stamp that it gives.
func (f *Fleet) SetAside(ctx context.Context, parts []*Stream) (bringBack func() (wire.Stamp, error)) {
	slow, end := context.WithCancel(ctx)
	timer := time.AfterFunc(asideAfter, func() {
		for ok := true; ok; ok = chans.Sleep(slow, asideInterval) {
			go func() { _, _ = placeParts(slow, parts, false) }() // a part that misses this only keeps requests waiting
		}
	})
	return func() (wire.Stamp, error) {
		if end(); timer.Stop() {
			return 0, nil
		}
		return placeParts(ctx, parts, true)
	}
}

func placeParts(ctx context.Context, parts []*Stream, back bool) (wire.Stamp, error) {
	stamps, failures := make([]wire.Stamp, len(parts)), make([]error, len(parts))
	var calls sync.WaitGroup
	for i, part := range parts {
		part.link.mu.Lock()
		call := wire.Call{Aside: &wire.Aside{Stream: part.id, Back: back}}
		part.link.mu.Unlock()
		calls.Go(func() {
			// A node that doesn't know the call has set nothing aside.
			answer, err := part.link.call(ctx, call, nil)
			if stamps[i], failures[i] = answer.Stamp, err; answer.Unavailable {
				failures[i] = errNotBack
			}
		})
	}
	calls.Wait()
	return slices.Max(stamps), cmp.Or(failures...)
}
