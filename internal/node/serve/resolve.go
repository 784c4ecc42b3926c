package serve

import (
	"bytes"
	"context"
	"sync"
	"time"

	"zoneproof/internal/node/serve/fence"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	indexLifetime = 15 * time.Second
	// Past this, a commit is still found, without its output.
	maxIndexedOutputBytes = 64 << 20
)

// resolver tells whether commits were applied, and keeps out those that it has said were not (rule 12).
type resolver struct {
	server *Server
	tags   tagIndex
	fences fence.Set
}

// resolve says whether a tagged commit was applied (rule 12). The attempt's
// backend has ended, by the rules of wire.Hello and wire.InDoubt, so its commit
// record is either below the position at which the gate opens, or nowhere.
func (r *resolver) resolve(ctx context.Context, primary duty.Primary, request *wire.Resolve) (wire.Answer, error) {
	durable, err := duty.Wait(ctx, primary)
	if err != nil {
		return wire.Answer{}, err
	}
	answer, _, err := r.searchTag(ctx, primary, request, durable)
	return answer, err
}

// searchTag reads the WAL up to a durable position. It also returns the shape of the last tag that the transaction has.
func (r *resolver) searchTag(ctx context.Context, primary duty.Primary, request *wire.Resolve, durable wal.LSN) (_ wire.Answer, none wire.Shape, _ error) {
	found, err := r.tags.find(ctx, primary, request.Tag, stretch{min(request.Since, durable), durable})
	switch {
	case chans.Closed(primary.Done()):
		return wire.Answer{}, none, duty.ErrEnded
	case ctx.Err() != nil:
		return wire.Answer{}, none, ctx.Err()
	case err != nil:
		r.server.config.Log.Warn("cannot tell whether a commit was applied", "since", request.Since, "err", err)
		return wire.Answer{Fate: wire.Unknown}, none, nil
	case found.committed:
		return wire.Answer{Fate: wire.Applied, Output: found.output, Time: found.time, Durable: max(durable, found.in.to)}, found.shape, nil
	}
	return wire.Answer{Fate: wire.NotApplied, Durable: durable}, none, nil
}

// stretch is the WAL between two durable positions.
type stretch struct{ from, to wal.LSN }

// sighting is the last tag of a transaction that was seen in a stretch.
type sighting struct {
	in        stretch
	committed bool // within that stretch
	time      int64
	shape     wire.Shape
	output    []byte
}

// tagIndex holds the tags of one stretch, which grows as calls need it to, so
// that the thousands of calls after a failover share their reading.
type tagIndex struct {
	mu          sync.Mutex
	epoch       wal.Epoch
	covered     stretch
	tags        map[wire.Claim]sighting
	outputBytes int
	started     time.Time
}

func (x *tagIndex) find(ctx context.Context, primary duty.Primary, tag wire.Tag, want stretch) (sighting, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.tags == nil || x.epoch != primary.Epoch() || want.from > x.covered.to {
		x.epoch, x.covered, x.started = primary.Epoch(), stretch{want.from, want.from}, time.Now()
		x.tags, x.outputBytes = map[wire.Claim]sighting{}, 0
	}
	if want.from < x.covered.from {
		if err := x.read(ctx, primary, stretch{want.from, x.covered.from}); err != nil {
			return sighting{}, err
		}
	}
	if want.to > x.covered.to {
		if err := x.read(ctx, primary, stretch{x.covered.to, want.to}); err != nil {
			return sighting{}, err
		}
	}
	// A stretch may have ended between a tag and its commit.
	if found, ok := x.tags[tag.Claim()]; ok && !found.committed && found.in.to < want.to {
		if err := x.read(ctx, primary, stretch{found.in.from, x.covered.to}); err != nil {
			return sighting{}, err
		}
	}
	return x.tags[tag.Claim()], nil
}

// read adds a stretch that touches the covered one.
func (x *tagIndex) read(ctx context.Context, primary duty.Primary, part stretch) error {
	err := primary.Messages(ctx, part.from, part.to, schema.TagPrefix, func(message wal.Message) {
		var tag wire.Tag
		if copy(tag[:], message.Content) < len(tag) {
			return
		}
		if seen := x.tags[tag.Claim()]; seen.committed && (!message.Committed || tag.Shape().Serial <= seen.shape.Serial) {
			return
		}
		found := sighting{in: part, committed: message.Committed, time: message.Time, shape: tag.Shape()}
		if output := message.Content[len(tag):]; found.committed && len(output) > 0 && x.outputBytes < maxIndexedOutputBytes {
			found.output = bytes.Clone(output)
			x.outputBytes += len(output)
		}
		x.tags[tag.Claim()] = found
	})
	if err != nil {
		x.tags = nil // a tag may have been seen without its commit
		return err
	}
	x.covered = stretch{min(x.covered.from, part.from), max(x.covered.to, part.to)}
	return nil
}

// expire frees an old index, unless it is being read.
func (x *tagIndex) expire() {
	if x.mu.TryLock() {
		defer x.mu.Unlock()
		if time.Since(x.started) > indexLifetime {
			x.tags = nil
		}
	}
}
