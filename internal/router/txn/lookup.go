package txn

import (
	"context"
	"slices"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/wire"
)

// A lookup reads a global index, and then the shards that it names (rule 21). A commit across
// shards that comes in between could be seen on those, and missed on a shard that it has just
// added. So if any of them has begun such a commit since before the index was read, the index
// is read again once they have their snapshots. No sweep may have removed anything in between.

const (
	// maxLookups is how often a statement tries the index before it asks every shard.
	maxLookups = 3
	// maxTokenShards is how many shards are cheaper to ask than the index's primary.
	maxTokenShards = 2
)

var errIndexGrew = pgmsg.NewError(pgmsg.CodeRetry, "a global index changed while the statement was reading it")

// lookups are those of the running statement.
type lookups struct {
	// open says that the statement may make any, and replica that it reads replicas.
	open, replica bool
	// since is the tick of the commit counts from before the first.
	since uint64
	made  []lookup
	// grew says that one has proved too narrow.
	grew bool
}

type lookup struct {
	values []wire.Value
	shards []int
	prunes wire.Prunes
}

// WithLookups calls start, which may call Find. It calls it again if what that found has proved
// too little, by which time the statement has changed nothing. Replica says that it reads replicas.
func (co *Coordinator) WithLookups(replica bool, start func() error) error {
	outer, fresh := co.lookups, co.Tx.Untouched()
	defer func() { co.lookups = outer }()
	co.Out.FlushIfDue()
	for attempt, mark := 1, co.Out.Position(); ; attempt++ {
		co.lookups = lookups{open: attempt <= maxLookups, replica: replica}
		if err := start(); !co.lookups.grew || !co.Out.Rewind(mark) {
			return err
		}
		if fresh {
			co.Tx.LeaveAll()
		}
	}
}

// Narrowed reports whether the running statement has left out shards on an index's word. It must
// then take a cut on primaries, even on one.
func (co *Coordinator) Narrowed() bool { return len(co.lookups.made) > 0 }

// placeOf lets a lookup that reads a shard in one request count there as a read by key, which
// the node can batch. The value stands for the key, so a popular one is capped as a hot key is.
func (co *Coordinator) placeOf(shard int, r *Request) *Place {
	if !co.Narrowed() || !r.Whole || r.End != wire.Commit || r.Scope != wire.ManyShards {
		return &Place{Shard: shard, Scope: r.Scope}
	}
	owned, hash := co.View.Topology().RangeOf(shard), co.lookups.made[0].values[0].Hash
	return &Place{Shard: shard, Scope: wire.OneKey, Key: owned.First + hash%max(owned.Last-owned.First, 1)}
}

// Find returns, in order, at least one shard, and all on which the statement could see a row with one
// of some values. It gives one statement the same answer each time.
func (co *Coordinator) Find(values []wire.Value) ([]int, error) {
	l := &co.lookups
	if i := slices.IndexFunc(l.made, func(made lookup) bool { return slices.Equal(made.values, values) }); i >= 0 {
		return l.made[i].shards, nil
	}
	if !l.open {
		return co.AllShards(), nil
	}
	if len(l.made) == 0 {
		l.since = co.commits.now()
	}
	// A replica of the index may lack the entries of rows that the token covers, or that the session has seen.
	own := co.unsettled()
	replica := l.replica && len(own) <= maxTokenShards && !co.tokens.MetElsewhere(&co.token.Token, -1)
	if !replica {
		own = nil
	}
	found, err := co.findShards(values, replica)
	if err != nil {
		return nil, err
	}
	for _, p := range co.Tx.parts { // their entries may not be written yet
		if p.wrote {
			own = append(own, p.shard)
		}
	}
	shards := slices.Concat(found.Shards, own)
	if found.Unknown {
		shards = co.AllShards()
	} else if len(shards) == 0 { // one must still give the columns, or the count
		shards = []int{co.AvailableShard(co.View.Topology().ShardOf(values[0].Hash))}
	}
	slices.Sort(shards)
	l.made = append(l.made, lookup{values, slices.Compact(shards), found.Before})
	return l.made[len(l.made)-1].shards, nil
}

func (co *Coordinator) findShards(values []wire.Value, replica bool) (wire.Found, error) {
	co.Interrupt.Watch()
	ticket := fleet.Ticket{Arrived: co.arrival()}
	defer co.Waiting.End(co.Waiting.Begin())
	found := co.fleet.FindShards(co.Interrupt.Ctx, values, replica, ticket)
	return found, context.Cause(co.Interrupt.Ctx)
}

// confirmLookups follows the snapshots of a cut, once their counts are recorded.
func (co *Coordinator) confirmLookups(round []*exchange) error {
	if !co.Narrowed() || !co.commits.movedSince(co.lookups.since, round) {
		return nil
	}
	for _, made := range co.lookups.made {
		if len(made.shards) == len(co.View.Topology().Shards) {
			continue
		}
		now, err := co.findShards(made.values, false)
		if err != nil {
			return err
		}
		if now.Unknown || now.After != made.prunes || slices.ContainsFunc(now.Shards, func(shard int) bool { return !slices.Contains(made.shards, shard) }) {
			co.lookups.grew = true
			return errIndexGrew
		}
	}
	return nil
}
