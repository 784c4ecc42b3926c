package globalindex

import (
	"slices"
	"time"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/snapshot"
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

// Reader is the session that looks values up.
type Reader interface {
	Map() *owners.Map
	AllShards() []int
	// AvailableShard returns one that admits requests, if it can.
	AvailableShard(preferred int) int
	// OnPrimaries says that its transaction has left the replicas.
	OnPrimaries() bool
	// Wide says that it reads an old snapshot of all shards, whose entries may have been swept.
	Wide() bool
	// Search reads the index, or a replica of it.
	Search(search wire.FindEntries) (wire.Found, error)
	// Demand has what the session has written or seen, for an asynchronous index.
	Demand() *wire.Demand
	// Unsettled lists the shards on which a fresh replica may lack something that the session has written or seen.
	// Others says that there may be more.
	Unsettled() (shards []int, others bool)
	// Written lists those on which its transaction has written.
	Written() []int
	// Mark comes before a statement. StartOver takes back what that has done since, unless the client has some of its output.
	Mark() (startOver func() bool)
}

// Lookups are those of a session's running statement.
type Lookups struct {
	reader Reader
	counts *snapshot.Counts
	attempt
}

// NewLookups returns a session's, given its router's counts.
func NewLookups(r Reader, counts *snapshot.Counts) Lookups { return Lookups{reader: r, counts: counts} }

// attempt is one of the statement's.
type attempt struct {
	// open says that the statement may make any, and replica that it reads replicas.
	open, replica bool
	// repeated says that an earlier one has proved too narrow.
	repeated bool
	// since is the tick of the commit counts from before the first.
	since snapshot.Tick
	made  []lookup
	// horizon is that of their searches.
	horizon snapshot.Horizon
	// grew says that one has proved too narrow.
	grew bool
}

type lookup struct {
	values  []wire.Value
	shards  []int
	prunes  wire.Prunes
	tenures owners.Tenure
}

// With calls start, which may call Find. It calls it again if what that found has proved
// too little, by which time the statement has changed nothing. Replica says that it reads replicas.
func (l *Lookups) With(replica bool, start func() error) error {
	defer func(outer attempt) { l.attempt = outer }(l.attempt)
	for tries, startOver := 1, l.reader.Mark(); ; tries++ {
		l.attempt = attempt{open: tries <= maxLookups && !l.reader.Wide(), replica: replica && !l.reader.OnPrimaries(), repeated: tries > 1}
		if err := start(); !l.grew || !startOver() {
			return err
		}
	}
}

// Narrowed reports whether the running statement has left out shards on an index's word. It must
// then take a global snapshot on primaries, even on one.
func (l *Lookups) Narrowed() bool { return len(l.made) > 0 }

// MayLag reports whether it has done so for replicas. Those may show a commit of one shard whose entry it has missed, and the index is not read again.
func (l *Lookups) MayLag() bool { return l.replica && l.Narrowed() }

// Key stands for the statement's first value, so that a popular one is capped as a hot key is.
func (l *Lookups) Key() uint64 { return l.made[0].values[0].Hash }

// Find returns, in order, at least one shard, and all on which the statement could see a row with one
// of some values. It gives one statement the same answer each time.
func (l *Lookups) Find(values []wire.Value, async bool) ([]int, error) {
	if i := slices.IndexFunc(l.made, func(made lookup) bool { return slices.Equal(made.values, values) }); i >= 0 {
		return l.made[i].shards, nil
	}
	if !l.open || async && !l.replica {
		return l.reader.AllShards(), nil
	}
	if len(l.made) == 0 {
		l.since = l.counts.Now()
	}
	search, own := l.searchFor(values, async)
	sent := time.Now()
	found, err := l.reader.Search(search)
	if err != nil {
		return nil, err
	}
	l.horizon.Add(sent, found.Lag)
	shards := slices.Concat(found.Shards, own, l.reader.Written()) // whose entries may not be written yet
	if found.Unknown {
		shards = l.reader.AllShards()
	} else if len(shards) == 0 { // one must still give the columns, or the count
		shards = []int{l.reader.AvailableShard(l.reader.Map().ShardOf(values[0].Hash))}
	}
	slices.Sort(shards)
	l.made = append(l.made, lookup{values, slices.Compact(shards), found.Before, found.Tenures})
	return l.made[len(l.made)-1].shards, nil
}

// searchFor also returns the shards to ask whatever that finds. A replica of the index may lack the
// entries of rows that the token covers, or that the session has seen.
func (l *Lookups) searchFor(values []wire.Value, async bool) (_ wire.FindEntries, own []int) {
	if async {
		demand := l.reader.Demand()
		demand.Everything = demand.Everything || l.repeated // the same watermarks would fail again
		return wire.FindEntries{Values: values, Primary: true, Async: demand}, nil
	}
	if own, others := l.reader.Unsettled(); l.replica && len(own) <= maxTokenShards && !others {
		return wire.FindEntries{Values: values}, own
	}
	return wire.FindEntries{Values: values, Primary: true}, nil
}

// Confirm follows a global snapshot. If it fails, it ends the statements that have paused.
func (l *Lookups) Confirm(round snapshot.Round) error { return l.conclude(round, l.compare(round)) }

// ConfirmReplicas is Confirm for one that replicas have agreed on. The index must have had all that they show.
func (l *Lookups) ConfirmReplicas(round snapshot.Round) error {
	if l.grew = !l.horizon.Covers(round); l.grew {
		return l.conclude(round, errIndexGrew)
	}
	return nil
}

// LeaveReplicas has a statement start over if it has made a lookup, which won't do for primaries.
func (l *Lookups) LeaveReplicas() error {
	if l.grew = l.Narrowed(); l.grew {
		return errIndexGrew
	}
	return nil
}

func (l *Lookups) conclude(round snapshot.Round, err error) error {
	if err == nil {
		return nil
	}
	if unskipped := round.Skip(); unskipped != nil {
		l.grew, err = false, unskipped
	}
	return err
}

func (l *Lookups) compare(round snapshot.Round) error {
	if l.replica {
		return l.LeaveReplicas()
	}
	if !l.Narrowed() || !l.counts.MovedSince(l.since, round) {
		return nil
	}
	for _, made := range l.made {
		if len(made.shards) == l.reader.Map().Shards() {
			continue
		}
		now, err := l.reader.Search(wire.FindEntries{Values: made.values, Primary: true})
		if err != nil {
			return err
		}
		if now.Unknown || now.After != made.prunes || now.Tenures != made.tenures ||
			slices.ContainsFunc(now.Shards, func(shard int) bool { return !slices.Contains(made.shards, shard) }) {
			l.grew = true
			return errIndexGrew
		}
	}
	return nil
}
