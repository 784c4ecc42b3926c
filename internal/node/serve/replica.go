package serve

import (
	"context"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wire"
)

const (
	// replayPatience is how long a replica waits to reach a session's token.
	replayPatience = 50 * time.Millisecond
	// failoverPatience is how long an open block waits for its replica to find
	// the next primary, or to become it.
	failoverPatience = time.Second
)

// onReplica says that the stream began as a replica read.
func (st *stream) onReplica() bool { return st.open.Epoch == 0 }

func (st *stream) awaitReplay() bool {
	ctx, cancel := context.WithTimeout(context.Background(), replayPatience)
	defer cancel()
	return st.duty.Replica.Await(ctx, st.open.After) == nil
}

// spansFailovers is true of a client's own block. The router can run any other
// replica read again unseen.
func (st *stream) spansFailovers() bool { return st.onReplica() && st.open.Begin != "" }

// mayRead checks rule 3 for a stream that began on a replica. A block whose right
// has ended takes the next one of the same run of PostgreSQL, whose history holds
// all that it has seen. If that is a primary's, its replies pass the gate.
func (st *stream) mayRead() bool {
	if chans.Closed(endOf(st.duty)) && st.spansFailovers() {
		st.awaitNextRight()
	}
	if st.duty.Primary != nil {
		return st.duty.Primary.Readable() && st.began.hasLasted()
	}
	return st.duty.Replica.Readable() && st.began.hasLasted()
}

// freshness is a replica's as a request began. The request may take a snapshot at any time, so that must last until its answer.
type freshness struct {
	replica duty.Replica
	lapses  uint64
	lag     time.Duration
}

func (f freshness) hasLasted() bool { return f.replica == nil || f.replica.Lapses() == f.lapses }

func (st *stream) noteFreshness() {
	if st.began = (freshness{lag: wire.MaxLag}); st.duty != nil && st.duty.Replica != nil {
		st.began = freshness{st.duty.Replica, st.duty.Replica.Lapses(), st.duty.Replica.Lag()}
	}
}

// takesReplicasCuts says that the stream began on a replica, for a router that compares those (rule 20).
func (st *stream) takesReplicasCuts() bool {
	return st.onReplica() && st.peer != nil
}

// replicaStanding follows a request's snapshots. It is nil unless such a stream has asked for one.
func (st *stream) replicaStanding(r *wire.Request) *wire.Standing {
	if r.Cut == nil || !st.takesReplicasCuts() || st.duty == nil {
		return nil
	}
	standing := &wire.Standing{Lag: st.began.lag}
	if st.duty.Replica != nil && st.duty.Log != nil {
		standing.Calm = st.duty.Log.Calm()
	} else if order := st.server.orders.Of(st.duty.Primary); order != nil {
		standing.Calm = order.Standing().Calm
	}
	if chans.Closed(endOf(st.duty)) { // its successor may have shown more
		standing.Calm = 0
	}
	return standing
}

func (st *stream) awaitNextRight() {
	run := st.duty.Postgres
	ctx, cancel := context.WithTimeout(run, failoverPatience)
	defer cancel()
	for ctx.Err() == nil && st.abortReason() == "" {
		now, changed := st.server.config.Seat.Current()
		if ends := endOf(now); ends != nil && !chans.Closed(ends) && now.Postgres == run {
			st.duty = now
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
