package feed

import (
	"context"
	"errors"
	"sync"
	"time"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
)

const (
	// batchBytes is how far a reader gets ahead of its consumer, unless one of the
	// node's batches is larger.
	batchBytes = 512 << 10
	// maxBatchBytes fits in one message of PostgreSQL's protocol.
	maxBatchBytes = 1<<30 - 1<<10
	// A reader that nobody calls for idleLimit lets go of its seat.
	idleLimit = time.Minute
)

var errIdle = errors.New("the consumer has stopped asking")

// reader holds what a follower has fetched, until the consumer asks for it.
type reader struct {
	shard int
	// expected has the last position that the consumer was given, and tenure is the shard's there. Both are the session's.
	expected Call
	tenure   owners.Tenure
	idle     *time.Timer
	life     context.Context
	stop     context.CancelCauseFunc
	done     chan struct{}
	// filled and emptied each wake one side when the other has changed held.
	filled, emptied chan struct{}

	mu   sync.Mutex
	held changes.Batch
}

func startReader(s *Server, call Call, request changes.Request) *reader {
	r := &reader{shard: call.Shard, expected: call, done: make(chan struct{}), filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
	r.life, r.stop = context.WithCancelCause(context.Background())
	r.idle = time.AfterFunc(idleLimit, func() {
		r.stop(errIdle)
		<-r.done
		r.take()
	})
	go func() {
		defer close(r.done)
		defer s.readers.Release(1)
		f := follower{fleet: s.fleet, shard: call.Shard, purpose: changes.Purpose, request: request, deliver: r.put}
		r.stop(f.run(r.life))
	}()
	return r
}

func (r *reader) close() {
	r.idle.Stop()
	r.stop(nil)
	<-r.done
}

// continues reports whether next would return what follows a position. If so,
// next must be called.
func (r *reader) continues(call Call) bool { return call == r.expected && r.idle.Stop() }

// put blocks while the consumer has enough to fetch.
func (r *reader) put(ctx context.Context, batch changes.Batch) error {
	if len(batch.Text) > maxBatchBytes {
		return failure(codeLimit, hintSnapshot, "the change at %s is past the limit of 1 GiB as JSON", batch.Through)
	}
	for batch = r.name(batch); !r.add(batch); {
		select {
		case <-r.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// name puts the shard into a position that is in no log, so that other shards can refuse it.
func (r *reader) name(batch changes.Batch) changes.Batch {
	plain := batch.Through
	if batch.Through = plain.Of(r.shard); batch.Through == plain || len(batch.Text) == 0 {
		return batch
	}
	last := changes.LastLine(batch.Text)
	if text := last.PositionText(); string(text) == plain.String() { // only a snapshot ends so
		batch.Through = plain.LastOf(r.shard)
		batch.Through.Append(text[:0])
	}
	return batch
}

func (r *reader) add(batch changes.Batch) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.held.Text) > 0 && len(r.held.Text)+len(batch.Text) > batchBytes {
		return false
	}
	r.held = changes.Batch{Text: append(r.held.Text, batch.Text...), Through: batch.Through, Tenure: batch.Tenure}
	if len(batch.Text) > 0 {
		chans.Signal(r.filled)
	}
	return true
}

func (r *reader) take() changes.Batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-r.filled:
	default:
	}
	batch := r.held
	r.held = changes.Batch{}
	chans.Signal(r.emptied)
	return batch
}

// next reports the follower's error only once all that came before it is taken.
func (r *reader) next(ctx context.Context) (_ Answer, err error) {
	r.idle.Stop()
	defer r.idle.Reset(idleLimit)
	patience := time.NewTimer(calls.Wait)
	defer patience.Stop()
	select {
	case <-r.filled:
	case <-patience.C:
	case <-r.done:
		err = context.Cause(r.life)
	case <-ctx.Done():
		return Answer{}, context.Cause(ctx)
	}
	batch := r.take()
	if batch.Through != (changes.Position{}) {
		r.expected.After, r.tenure, err = batch.Through.String(), batch.Tenure, nil
	}
	return Answer{Lines: batch.Text, Position: r.expected.After, Tenure: r.tenure}, err
}
