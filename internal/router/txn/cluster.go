package txn

import (
	"context"
	"time"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/token"
	"zoneproof/internal/router/twophase"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Cluster is what transactions need of a [fleet.Fleet].
type Cluster interface {
	View
	CountShards(ctx context.Context, shard int, how wire.ReadMap) (int, error)
	CatalogAfter(ctx context.Context, shard int, stale uint64) *catalog.Catalog
	ConfirmCatalog(ctx context.Context, t fleet.Ticket) error
	TryCatalog(ctx context.Context) fleet.Standing
	AskPrimary(ctx context.Context, shard int, call wire.Call) (wire.Answer, error)
	Settled(shard int) wal.LSN
	token.Vouches
	RoundTrip(shards []int) time.Duration
	Orphaned() bool
	Primary(ctx context.Context, shard int, t *fleet.Ticket) (Stream, error)
	ExpectRetry(shard int, retry *wire.Retry)
	GiveWay(ctx context.Context, beforeWait func()) (waited bool)
	// Replica returns nil if none will do.
	Replica(shard int, t *fleet.Ticket) Stream
	AddEntries(ctx context.Context, shard int, entries []wire.Entry, t fleet.Ticket) error
	FindShards(ctx context.Context, search wire.FindEntries, t fleet.Ticket) wire.Found
	Shun(shard int)
	Shunned(shard int) bool
	Across(shards []int, changes *footprint.Footprint) (gid string, _ twophase.Decider)
	AwaitDeadlock(ctx context.Context, parts []Stream, interval time.Duration) int
	Suspend(ctx context.Context, parts []Stream) (bringBack func() (wire.Stamp, error))
}

// Stream is a [fleet.Stream].
type Stream interface {
	Send(r *wire.Request) error
	Receive(ctx context.Context) (wire.Reply, error)
	AnswersWithin(patience time.Duration) bool
	Resolve(ctx context.Context, t *fleet.Ticket) wire.Answer
	Claim(claim wire.Claim, owed uint8) (learned time.Time)
	Since() wal.LSN
	Resume(skip bool, levels ...wire.Level)
	Upload(data []byte, end wire.UploadEnd)
	ReceiveMore(ctx context.Context) (data []byte, ok bool)
	OnReplica() bool
	Source() any
	EndReplyHold(ctx context.Context) wire.HeldReplies
	TellOfClient(idle time.Duration, stalled bool)
	LimitIdling(limit time.Duration)
	Err() error
	Cancel()
	Close()
}

// OnFleet returns the Cluster that a fleet reaches.
func OnFleet(f *fleet.Fleet) Cluster { return onFleet{f} }

type onFleet struct{ *fleet.Fleet }

func (f onFleet) Primary(ctx context.Context, shard int, t *fleet.Ticket) (Stream, error) {
	stream, err := f.Fleet.Primary(ctx, shard, t)
	if err != nil {
		return nil, err
	}
	return stream, nil
}

func (f onFleet) Replica(shard int, t *fleet.Ticket) Stream {
	if stream := f.Fleet.Replica(shard, t); stream != nil {
		return stream
	}
	return nil
}

func (f onFleet) AwaitDeadlock(ctx context.Context, parts []Stream, interval time.Duration) int {
	return f.Fleet.AwaitDeadlock(ctx, fleetStreams(parts), interval)
}

func (f onFleet) Suspend(ctx context.Context, parts []Stream) func() (wire.Stamp, error) {
	return f.Fleet.Suspend(ctx, fleetStreams(parts))
}

func fleetStreams(parts []Stream) []*fleet.Stream {
	streams := make([]*fleet.Stream, len(parts))
	for i, p := range parts {
		streams[i] = p.(*fleet.Stream)
	}
	return streams
}

func (f onFleet) Across(shards []int, changes *footprint.Footprint) (string, twophase.Decider) {
	across := f.Fleet.Across(shards, changes)
	return across.GID, fleetDecider{across}
}

type fleetDecider struct{ *fleet.Transaction }

func (d fleetDecider) Commit(ctx context.Context, t *fleet.Ticket, stamp wire.Stamp) (wire.Fate, []wal.LSN) {
	d.Stamp = stamp
	return d.Transaction.Commit(ctx, t)
}
