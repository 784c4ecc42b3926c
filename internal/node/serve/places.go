package serve

import (
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/wire"
)

const (
	// A part waits for a place to be prepared in while places change hands, and for placePatience at most. If they have been still for
	// stillPlaces, which outlasts a failover, their parts have lost a shard. Waiters would then only take the backends from other work.
	placePatience, stillPlaces = 3 * time.Second, 500 * time.Millisecond
	// One place in stepsShare is left to the steps of moves, which wait for none.
	stepsShare = 60

	reasonNoPlace = "too many transactions across shards are committing on a shard at once"
)

// placeLimits are those of the places to prepare.
type placeLimits struct {
	// most is max_prepared_transactions.
	most            atomic.Int64
	patience, still time.Duration
}

// awaitPlace holds a Prepare until PostgreSQL has room for its part, or ends the job.
func (j arrival) awaitPlace() {
	order := j.server.orders.Of(j.duty.Primary)
	if j.End != wire.Prepare || !j.ok() || order == nil || j.claim != nil {
		return
	}
	limits := &j.server.places
	most := int(limits.most.Load())
	j.claim = order.Places.Claim(j.GID, most-most/stepsShare)
	wait := func() <-chan struct{} {
		if chans.Closed(j.claim.Granted) {
			return nil
		}
		return j.claim.Granted
	}
	for began := time.Now(); wait() != nil; {
		patience := min(limits.still-order.Places.Still(), limits.patience-time.Since(began))
		if patience <= 0 {
			j.refuse(wire.Aborted, reasonNoPlace)
		} else if !j.sitOut(wait, patience) {
			j.heedSignals()
		}
		if !j.ok() {
			return
		}
	}
}

// dropClaim follows a stream's last job. A part that is prepared keeps its place.
func (j *job) dropClaim() {
	if j.claim != nil && (j.End != wire.Prepare || !j.ended) {
		j.claim.Drop(!j.mayEnd)
	}
}
