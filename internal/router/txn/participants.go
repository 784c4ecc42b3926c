package txn

import (
	"cmp"
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/activity"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/router/twophase"
	"zoneproof/internal/wire"
)

// commitAcross is a two-phase commit (rule 16).
func (co *Coordinator) commitAcross(writers []*part) error {
	slices.SortFunc(writers, func(a, b *part) int { return cmp.Compare(a.shard, b.shard) })
	defer co.watchPrepares()()
	if co.Locks.Held() {
		co.Tx.stake.ChangeSessionLocks()
	}
	co.carried.doubt()
	began := time.Now()
	durable, err := twophase.Commit(co.Interrupt.life, co.fleet, participants{co, writers}, &co.Tx.stake)
	co.activity.Waited(activity.Wait{For: "commit across shards", Shard: writers[0].shard, Began: began, Ended: time.Now()})
	if err != nil {
		return err
	}
	for i, p := range writers {
		co.token.Cover(p.shard, durable[i])
	}
	return nil
}

// participants are [twophase.Participants].
type participants struct {
	co    *Coordinator
	parts []*part
}

func (all participants) Shards() []int { return shardsOf(all.parts) }

func shardsOf(parts []*part) []int {
	shards := make([]int, len(parts))
	for i, p := range parts {
		shards[i] = p.shard
	}
	return shards
}

func (all participants) Await(rows *footprint.Footprint) error {
	return all.co.onEach(all.parts, func(p *part) *exchange {
		x := all.co.newExchange(p, nil, wire.Stay, nil)
		x.request.Footprint = *rows
		return x
	})
}

func (all participants) Prepare(gid string, span *wire.Span, keys map[int]footprint.Share) ([]snapshot.Standing, error) {
	var prepares round
	err := all.co.fireDeferred(all.parts, func(p *part) *exchange {
		x := all.co.newExchange(p, nil, wire.Prepare, nil)
		x.request.GID, x.request.Share, x.request.Span, prepares = gid, keys[p.shard], span, append(prepares, x)
		return x
	})
	return prepares.Standings(), err
}

func (all participants) SuspendIfSlow() (resume func() (wire.Stamp, error)) {
	streams := make([]Stream, len(all.parts))
	for i, p := range all.parts {
		streams[i] = p.stream
	}
	return all.co.fleet.Suspend(all.co.Interrupt.life, streams)
}

func (all participants) ConfirmLocks() error {
	if err := all.co.carried.await(); err != nil || !all.co.Locks.Held() {
		return err
	}
	return all.co.confirmLocks()
}

func (all participants) Arrival() time.Time { return all.co.arrival() }
