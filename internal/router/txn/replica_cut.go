package txn

import (
	"slices"
	"time"

	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/wire"
)

// boundPatience is how long a block waits for replicas to agree, if it would fail on leaving them.
const boundPatience = time.Second

// tryReplicas is Trial for a statement that may read replicas.
func (s *snapshots) tryReplicas(run func() error) (passed bool, err error) {
	co := s.co
	if co.commits.Torn() {
		return false, nil
	}
	sent := time.Now()
	co.Tx.tentative = true
	tried, err := s.watchTrial(new(wire.Cut), run)
	if co.Tx.tentative = false; err == nil && !snapshot.Agree(tried, sent) {
		return false, nil
	}
	if err == nil {
		if err = co.Lookups.ConfirmReplicas(tried); err != nil {
			return false, err
		}
	}
	tried.tie()
	return err == nil, err
}

// takeOnReplicas returns nil if they can't agree. The transaction then keeps to primaries.
func (r *reader) takeOnReplicas(reading *snapshot.Reading) (round, error) {
	co, tx := r.co, &r.co.Tx
	kept := tx.Shards()
	if r.whole {
		kept = nil
	}
	bound := slices.DeleteFunc(slices.Clone(kept), func(shard int) bool {
		p := tx.part(shard)
		return !p.tied && co.mayStartAnew(nil)
	})
	patience := snapshot.ReplicaPatience
	if len(bound) > 0 {
		patience = boundPatience
	}
	tx.tentative = true
	taken, err := reading.TakeOnReplicas(co.Interrupt.Ctx, patience)
	if tx.tentative = false; err != nil {
		return nil, err
	}
	if taken != nil {
		if err = co.Lookups.ConfirmReplicas(taken); err == nil {
			taken.(round).tie()
		}
		return taken.(round), err
	}
	tx.LeaveReplicas()
	for _, shard := range bound { // so that one retry is enough
		co.fleet.Shun(shard)
	}
	for _, shard := range r.shards {
		if !slices.Contains(kept, shard) {
			tx.drop(shard)
		}
	}
	return nil, co.Lookups.LeaveReplicas()
}

// tie follows tentative requests whose work counts after all. If a tied block would have failed
// on replicas, those that are shunned stay so.
func (r round) tie() {
	stirred := slices.ContainsFunc(r, func(x *exchange) bool { return x.standing != nil && x.standing.Calm < snapshot.ReplicaPatience })
	for _, x := range r {
		co, p := x.co, x.part
		if p.tied = co.Tx.tied; stirred && p.tied && co.Tx.explicit && co.fleet.Shunned(p.shard) {
			co.fleet.Shun(p.shard)
		}
	}
}
