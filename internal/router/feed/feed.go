// Package feed answers zoneproof.changes(shard, after), which returns the next
// batch of a shard's change stream. A router stores nothing of the stream: it
// reads ahead a little from whichever seat serves, and any router can take over
// from a position.
package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
)

const codeLimit = "54000"

// maxReaders bounds a router's memory for consumers, with batchBytes.
const maxReaders = 2048

// Fleet is the part of a *fleet.Fleet that a feed uses.
type Fleet interface {
	Topology() *topology.Topology
	Map() *owners.Map
	Sources(shard int) ([]fleet.Source, <-chan struct{})
	Dial(ctx context.Context, shard int, zone topology.Zone, purpose link.Purpose) (net.Conn, error)
}

// Server holds what the feeds of one router share.
type Server struct {
	fleet   Fleet
	readers *semaphore.Weighted
	// presents are by shard.
	presents chans.Rounds[int, changes.Position]
}

// NewServer returns a Server that reads from the fleet's nodes.
func NewServer(f Fleet) *Server { return &Server{fleet: f, readers: semaphore.NewWeighted(maxReaders)} }

// Streams answers zoneproof.streams().
func (s *Server) Streams() (string, error) {
	known, ownership := s.fleet.Topology(), s.fleet.Map()
	streams := calls.Streams{Cluster: known.Cluster, Shards: ownership.Shards(), Founders: len(known.Founders()), Moves: true, Tenures: map[int]uint64{}}
	for shard := range streams.Shards {
		if tenure := ownership.Tenure(shard); tenure > 0 {
			streams.Tenures[shard] = uint64(tenure)
		}
	}
	text, err := json.Marshal(streams)
	return string(text), err
}

// Feed is one session's readers, one at most for each shard.
type Feed struct {
	server  *Server
	readers map[int]*reader
}

// Open returns a feed for one goroutine, which must close it.
func (s *Server) Open() *Feed { return &Feed{server: s, readers: map[int]*reader{}} }

// Close waits for the readers to end. It does nothing to a nil feed.
func (f *Feed) Close() {
	if f != nil {
		for shard := range f.readers {
			f.drop(shard)
		}
	}
}

func (f *Feed) drop(shard int) {
	if r := f.readers[shard]; r != nil {
		r.close()
		delete(f.readers, shard)
	}
}

// Call has the arguments of zoneproof.changes.
type Call struct {
	Shard int
	After string
	Moves bool
}

// Answer has whole lines, the position to pass next, and the shard's tenure there.
type Answer struct {
	Lines    []byte
	Position string
	Tenure   owners.Tenure
}

// Next returns the lines that follow a position, if any come in time. Its error is ctx's cause, or a *pgconn.PgError.
func (f *Feed) Next(ctx context.Context, call Call) (answer Answer, err error) {
	r := f.readers[call.Shard]
	if r == nil || !r.continues(call) {
		if r, err = f.start(call); err != nil {
			return answer, err
		}
	}
	answer, err = r.next(ctx)
	if err != nil && ctx.Err() == nil {
		f.drop(call.Shard)
		err = explain(call.Shard, call.After, err)
	}
	return answer, err
}

func (f *Feed) start(call Call) (*reader, error) {
	shard, after := call.Shard, call.After
	if shards := f.server.fleet.Map().Shards(); shard < 0 || shard >= shards {
		return nil, failure(calls.CodeBadArgument, "", "no shard %d: the shards are 0 to %d", shard, shards-1)
	}
	request, err := requestAfter(shard, after)
	if err != nil {
		return nil, explain(shard, after, err)
	}
	f.drop(shard)
	if !f.server.readers.TryAcquire(1) {
		return nil, failure(calls.CodeRetry, hintRetry, "this router serves %d change streams already", maxReaders)
	}
	request.Moves = call.Moves
	f.readers[shard] = startReader(f.server, call, request)
	return f.readers[shard], nil
}

func requestAfter(shard int, after string) (changes.Request, error) {
	if after == "" || after == calls.Snapshot {
		return changes.Request{Snapshot: after == calls.Snapshot}, nil
	}
	position, err := changes.ParsePosition(after)
	if err != nil {
		return changes.Request{}, failure(calls.CodeBadArgument, "", "%v", err)
	}
	if position.InSnapshot() {
		return changes.Request{}, fmt.Errorf("%w: it goes on only in the session that began it, within %s", errSnapshotLost, idleLimit)
	}
	position, err = position.On(shard)
	return changes.Request{After: position}, err
}

const (
	hintRetry    = "Ask again after the same position, on any router."
	hintSnapshot = "Discard the copy of this shard, and take a new snapshot."
)

var errSnapshotLost = errors.New("the snapshot was interrupted")

func explain(shard int, after string, err error) error {
	if known, ok := errors.AsType[*pgconn.PgError](err); ok {
		return known
	}
	switch {
	case errors.Is(err, errSnapshotLost):
		return failure(calls.CodeSnapshotLost, hintSnapshot, "shard %d: %v", shard, err)
	case errors.Is(err, changes.ErrGone):
		return failure(calls.CodeGone, hintSnapshot, "shard %d, after %q: %v", shard, after, err)
	case errors.Is(err, changes.ErrRefused):
		return failure(calls.CodeBadArgument, "", "shard %d, after %q: %v", shard, after, err)
	}
	return failure(calls.CodeRetry, hintRetry, "shard %d: %v", shard, err)
}

func failure(code, hint, format string, args ...any) error {
	return &pgconn.PgError{Severity: "ERROR", Code: code, Message: fmt.Sprintf(format, args...), Hint: hint}
}
