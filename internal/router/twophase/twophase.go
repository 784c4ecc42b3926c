// Package twophase commits a transaction that has several participants (rule 16).
package twophase

import (
	"cmp"
	"context"
	"errors"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

var errAborted = errors.New("a shard rolled it back while its router was out of reach")

// Cluster is where decisions are kept.
type Cluster interface {
	Map() *owners.Map
	// Across names a transaction on some shards, the first of which decides.
	Across(shards []int, changes *footprint.Footprint) (gid string, _ Decider)
}

// Decider settles one, as a [fleet.Transaction] does.
type Decider interface {
	Commit(ctx context.Context, t *fleet.Ticket, stamp wire.Stamp) (wire.Fate, []wal.LSN)
	Abort(ctx context.Context)
}

// Participants are a transaction's open shares that have written or hold a lock. A request goes to all at once.
type Participants interface {
	// Shards lists theirs in rising order.
	Shards() []int
	// Await has each wait for the prepared transactions that share some rows.
	Await(rows *footprint.Footprint) error
	// Prepare prepares them, and returns once all have passed the gate.
	Prepare(gid string, span *wire.Span, keys map[int]footprint.Share) ([]snapshot.Standing, error)
	// SuspendIfSlow surrounds that. See [fleet.Fleet.Suspend].
	SuspendIfSlow() (resume func() (wire.Stamp, error))
	// ConfirmLocks fails if the session has lost its advisory locks.
	ConfirmLocks() error
	// Arrival is when a request that is about to be sent began to wait (rule 13).
	Arrival() time.Time
}

// Commit returns a durable position for each of the participants' shards. It gives up only when ctx ends, or its time does.
func Commit(ctx context.Context, c Cluster, all Participants, stake *snapshot.Stake) ([]wal.LSN, error) {
	gid, decider := c.Across(all.Shards(), stake.Changes())
	stamp, err := prepare(c, all, stake, gid)
	if err != nil {
		decider.Abort(ctx)
		return nil, err
	}
	ticket := fleet.Ticket{Arrived: all.Arrival()} // the prepares ran users' code, and waited for no primary
	fate, durable := decider.Commit(ctx, &ticket, stamp)
	switch fate {
	case wire.NotApplied:
		return nil, errAborted
	case wire.Unknown:
		return nil, pgmsg.ErrUnknownOutcome
	}
	return durable, nil
}

// prepare returns the highest stamp that the participants proposed, if the transaction may commit.
func prepare(c Cluster, all Participants, stake *snapshot.Stake, gid string) (wire.Stamp, error) {
	// A Prepare can't wait for other prepared transactions, since two would wait for each other.
	// So the wait that a deferred trigger needs comes first.
	if stake.Defers() {
		if err := all.Await(stake.Changes()); err != nil {
			return 0, err
		}
	}
	keys, span := stake.Shares(c.Map().ShardOf), stake.Span(all.Shards()) // no step moves a key that it has changed
	resume := all.SuspendIfSlow()
	proposals, err := all.Prepare(gid, span, keys)
	stamp, lost := resume()
	if err = cmp.Or(err, lost); err != nil {
		return 0, err
	}
	// Whoever gets one of the session's locks after this finds the participants prepared (rule 19).
	return max(stamp, snapshot.HighestStamp(proposals)), all.ConfirmLocks()
}
