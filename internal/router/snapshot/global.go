package snapshot

import (
	"errors"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

// A statement on several primaries needs a global snapshot: one on each, such that every
// commit across shards is in all of them or in none (rule 20). Any snapshots are one
// if no such commit has begun on those primaries since before the statement was sent.
// Otherwise the primaries hold commits back while they take the snapshots again.
//
// Nor may one snapshot have a commit that followed from one which another lacks. None can if there has
// been no commit of any kind. Otherwise each primary keeps a reply hold until all have their snapshots.
// A statement for which replicas would have done is promised no such order. So it passes by their test, with no hold.

// A shard that doesn't answer holds up commits on the others, so the first hold is short.
const minHold, maxHold = 50 * time.Millisecond, time.Second

var errNoSnapshot = errors.New("the shards could not take their snapshots together in time")

// Reading is a statement that needs a global snapshot.
type Reading struct {
	Statement Statement
	Counts    *Counts
	// Shards are the statement's, and All lists the cluster's.
	Shards []int
	All    func() []int
	// Rows are those that it may use.
	Rows *footprint.Footprint
	// Pauses says that its requests stop once they have their snapshots.
	Pauses bool
	// AnyOrder says that replicas would have done.
	AnyOrder bool
	// RoundTrip is the longest to its shards, or zero if no courier can serve them.
	RoundTrip time.Duration

	// patience is that of its next hold, of commits or of replies.
	patience time.Duration
}

// Take returns the round that took a global snapshot.
func (r *Reading) Take() (round Round, err error) {
	if len(r.Shards) == 1 { // rule 19 orders it, while a stamp would let it pass commits that other shards have shown
		if round, err = r.Statement.Snapshot(r.plainCut()); err == nil {
			r.Counts.compare(nil, round.Standings())
		}
		return round, err
	}
	var outside Observers
	r.patience = minHold
	for deadline := time.Now().Add(fleet.MaxWait); ; {
		quiet, err := outside.attend(r, r.Rows, func() (tellers []int, err error) {
			round, tellers, err = r.agree(deadline, outside.widened > 0)
			return tellers, err
		})
		if quiet {
			return round, nil
		}
		if err == nil {
			err = round.Skip()
		}
		if err != nil {
			return nil, err
		}
		if outside.widened > maxWidenings+1 && time.Now().After(deadline) {
			return nil, errNoSnapshot
		}
	}
}

// agree takes snapshots that are a global one unless one of the tellers is outside the statement. While
// observers hold replies back, it spends no time on a reply hold for the first round, which would likely fail.
func (r *Reading) agree(deadline time.Time, observed bool) (round Round, tellers []int, err error) {
	// known is from before the last round that had no hold. That round has waited for all
	// that was partly committed by then, which may have had no stamp, or one that is forgotten.
	var known map[int]wire.Commits
	ordered := false
	for attempt := 0; ; attempt++ {
		began := time.Now()
		if !ordered {
			known, round = r.Counts.of(r.Shards), nil
		}
		cut, err := r.nextCut(round, observed)
		if err != nil {
			return nil, nil, err
		}
		if round, err = r.Statement.Snapshot(cut); err != nil {
			return nil, nil, err
		}
		held, tellers := endReplyHolds(known, round)
		var calm bool
		all := round.Standings()
		calm, ordered = r.Counts.compare(known, all)
		broken, stamped := anyBroken(all) || !held, hadStamp(&cut, all)
		if cut.Errand != nil {
			r.Counts.noteErrand(stamped && !broken)
		}
		if held && calm && (cut.ReplyHold > 0 || still(known, all)) || stamped && ordered && !broken || r.passesAsReplicas(&cut, round, began) {
			return round, tellers, nil
		}
		if err := round.Skip(); err != nil {
			return nil, nil, err
		}
		if broken {
			r.patience = min(2*max(r.patience, time.Since(began)), maxHold)
		}
		if attempt > 1 && time.Now().After(deadline) {
			return nil, nil, errNoSnapshot
		}
	}
}

func (r *Reading) passesAsReplicas(cut *wire.Cut, round Round, sent time.Time) bool {
	return r.AnyOrder && cut.ReplyHold == 0 && Agree(round, sent)
}

func (r *Reading) plainCut() wire.Cut { return wire.Cut{Pause: r.Pauses, Quiet: !r.Pauses} }

// nextCut returns that of the next round. It has a stamp, or an errand for one, if it is given a round to follow.
func (r *Reading) nextCut(last Round, observed bool) (cut wire.Cut, err error) {
	cut, couriers := r.plainCut(), r.hasCouriers()
	if last != nil || !observed && !couriers && !r.AnyOrder {
		cut.ReplyHold = r.patience
	}
	switch {
	case last == nil:
	case couriers:
		cut.Errand = r.newErrand()
	default:
		cut.Stamp, err = holdCommits(last, wire.Cut{Hold: r.patience, Quiet: true}, r.Rows)
	}
	return cut, err
}

// holdCommits has the shards of a round hold commits back, and returns the stamp for all.
func holdCommits(round Round, hold wire.Cut, rows *footprint.Footprint) (wire.Stamp, error) {
	holds, err := round.Follow(hold, rows)
	return HighestStamp(holds.Standings()), err
}
