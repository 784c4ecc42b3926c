package restore

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// Survey says which moments the heads of some shards offer. It needs no key.
type Survey []offer

// offer is one shard's part of a survey.
type offer struct {
	number int
	// heads are the oldest first.
	heads []store.Found
	// absent has the cluster's moments at which the shard had not joined.
	absent []wire.Stretch
	// alone says that no other shard is restored with it.
	alone bool
}

func (o *offer) momentsOf(h store.Found) wire.Stretch {
	if o.alone {
		return h.Moments()
	}
	return h.SharedMoments()
}

// causesBefore stands for those of a shard's commits from before a span. One that an earlier release
// began has no anchor, and then the earlier spans' causes are all that is known.
func (o *offer) causesBefore(head *backup.Head) wal.Causes {
	causes := wal.Causes{}
	causes.Add(head.Anchor)
	for _, earlier := range o.heads {
		if earlier.Span < head.Span {
			causes.Add(earlier.Next.Causes)
		}
	}
	return causes
}

func onEachShard(ctx context.Context, count int, work func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for i := range count {
		group.Go(func() error { return work(ctx, i) })
	}
	return group.Wait()
}

// readOffer takes a shard with no files for one with a head that is lost, which matters only to the moments that need it.
func readOffer(ctx context.Context, s *store.Store, number int) (offer, error) {
	heads, err := s.Heads(ctx, number)
	if store.IsBadFile(err) {
		heads, err = []store.Found{{Err: err}}, nil
	}
	return offer{number: number, heads: heads}, err
}

// SurveyCluster takes in the founders, and each shard whose join any head tells of.
func SurveyCluster(ctx context.Context, s *store.Store, founders int) (all Survey, _ error) {
	for count := founders; len(all) < count; {
		more := make(Survey, count-len(all))
		err := onEachShard(ctx, len(more), func(ctx context.Context, i int) (err error) {
			more[i], err = readOffer(ctx, s, len(all)+i)
			return err
		})
		if err != nil {
			return nil, err
		}
		all = append(all, more...)
		for _, o := range more {
			for _, h := range o.heads {
				count = max(count, h.Shards+len(h.Added))
			}
		}
	}
	for added := range all[founders:] {
		all[founders+added].absent = all[:founders].beforeJoin(added)
	}
	return all, nil
}

func beginningOf(span backup.Span) time.Time {
	began, _ := backup.TimeOf(path.Base(string(span)))
	return began
}

// beforeJoin has the moments by which shard 0 had not prepared the join of an added shard. No cut has that shard then (rule 25).
// A span that began after another founder's part may follow a vouch that lost shard 0's, so there the other's date counts.
func (v Survey) beforeJoin(added int) (absent []wire.Stretch) {
	for _, own := range v[0].heads {
		moments := own.Moments()
		for _, founder := range v {
			for _, h := range founder.heads {
				if added >= len(h.Added) {
					continue
				}
				date := h.Added[added]
				if date.IsZero() { // it joined before that span began, and so perhaps in the gap
					date = h.Gap
				}
				if date.IsZero() {
					date = beginningOf(h.Span)
				}
				if h.Span == own.Span || beginningOf(own.Span).After(date) {
					moments.To = min(moments.To, wire.MomentOf(date)-1)
				}
			}
		}
		absent = append(absent, moments)
	}
	return absent
}

// Newest is the last moment that all the shards have, or zero. The error names a file whose loss may hide a later one.
func (v Survey) Newest() (wire.Moment, error) {
	moments := make([][]wire.Stretch, len(v))
	for i, o := range v {
		moments[i] = slices.Clone(o.absent)
		for _, h := range o.heads {
			moments[i] = append(moments[i], o.momentsOf(h))
		}
	}
	newest := wire.LastInAll(moments)
	for _, o := range v {
		for _, h := range slices.Backward(o.heads) {
			if h.Err != nil {
				return newest, h.Err
			}
			if newest.In(o.momentsOf(h)) {
				break
			}
		}
	}
	return newest, nil
}

// choose returns a moment that was asked for, and otherwise the newest.
func (v Survey) choose(at time.Time) (time.Time, error) {
	switch newest, err := v.Newest(); {
	case !at.IsZero():
		return at, nil
	case newest == 0: // headAt will name a shard that lacks the first one's newest
		own, _ := v[:1].Newest()
		return cmp.Or(own, wire.MomentOf(time.Now())).Time(), err
	case err != nil:
		return at, fmt.Errorf("%w: the newest moment that is left is %s", err, newest)
	default:
		return newest.Time(), nil
	}
}

// joinedBy leaves out the shards that joined after a moment.
func (v Survey) joinedBy(at time.Time) Survey {
	for slices.ContainsFunc(v[len(v)-1].absent, wire.MomentOf(at).In) {
		v = v[:len(v)-1]
	}
	return v
}

// headAt is that of the span which has a moment.
func (o *offer) headAt(at time.Time) (none backup.Head, _ error) {
	var ranges []string
	for _, h := range slices.Backward(o.heads) {
		switch moments := o.momentsOf(h); {
		case wire.MomentOf(at).In(moments):
			return h.Head, nil
		case wire.MomentOf(at).In(h.Moments()):
			return none, fmt.Errorf("%s cannot be restored: no router has reached every shard since the backups of shard %d began anew, "+
				"so it may have part of a transaction: choose an earlier moment, or open the shards one by one", wire.MomentOf(at), o.number)
		case h.Err != nil && beginningOf(h.Span).Before(at):
			return none, h.Err
		case moments.To != 0:
			ranges = append(ranges, fmt.Sprintf("from %s to %s", moments.From, moments.To))
		}
	}
	if len(ranges) == 0 {
		return none, fmt.Errorf("%s cannot be restored: the backups of shard %d have no moment yet, which takes a base backup and a few seconds more", wire.MomentOf(at), o.number)
	}
	slices.Reverse(ranges)
	return none, fmt.Errorf("%s cannot be restored: the backups of shard %d have the moments %s", wire.MomentOf(at), o.number, strings.Join(ranges, ", and "))
}
