package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"zoneproof/internal/footprint"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/wire"
)

// snapshots takes the global snapshots of one session.
type snapshots struct {
	co *Coordinator
	// onTrial sees the requests of Run while Trial is under way.
	onTrial func(*exchange)
	// dumped is shard 0's part of the last cut that was taken for a dump.
	dumped *part
	// observers are for the next call of runHeld.
	observers snapshot.Observers
}

// Trial calls run, and reports whether the requests that it made with Run took a global snapshot.
// If that is unlikely, it calls nothing. Quick says that they are known to run briefly, and whole is as in a Request.
func (s *snapshots) Trial(shards []int, whole, quick bool, run func() error) (passed bool, err error) {
	co := s.co
	if co.ReadsReplicas(whole) {
		return s.tryReplicas(run)
	}
	trial := co.commits.NewTrial(shards, co.replicasWouldDo(whole), func() bool { return quick && snapshot.Near(co.fleet.RoundTrip(shards)) })
	if trial == nil {
		return false, nil
	}
	tried, err := s.watchTrial(&trial.Cut, run)
	if !trial.Passed(tried) || err != nil {
		return false, err
	}
	err = co.Lookups.Confirm(tried)
	return err == nil, err
}

// watchTrial gives a cut to the requests that run makes, and returns them.
func (s *snapshots) watchTrial(cut *wire.Cut, run func() error) (tried round, err error) {
	s.onTrial = func(x *exchange) { x.request.Cut, tried = cut, append(tried, x) }
	defer func() { s.onTrial = nil }()
	err = run()
	return tried, err
}

// Cut has shards take a global snapshot, with requests that it may make several times. Each must
// replace the snapshot of the one before, and each shard must get another request afterwards.
func (s *snapshots) Cut(shards []int, rows *footprint.Footprint, whole bool, request func(shard int) Request) error {
	_, err := (&reader{co: s.co, shards: shards, rows: rows, whole: whole, request: request}).take(false)
	return err
}

// reader is a [snapshot.Statement].
type reader struct {
	co      *Coordinator
	shards  []int
	rows    *footprint.Footprint
	whole   bool
	request func(shard int) Request
	// arrived is that of its first request.
	arrived time.Time
}

// shareDeadline gives all of the reader's requests one time to wait in nodes' queues (rule 13). No such
// wait outlasts that by a second, so a reader that has was waiting for a lock, and gets a new allowance.
func (r *reader) shareDeadline(t *fleet.Ticket) {
	if time.Since(r.arrived) > fleet.MaxWait+time.Second {
		r.arrived = t.Arrived
	}
	if r.arrived.Before(t.Arrived) {
		t.Arrived = r.arrived
	}
}

func (r *reader) reading() snapshot.Reading {
	return snapshot.Reading{Statement: r, Counts: &r.co.commits, Shards: r.shards, All: r.co.AllShards, Rows: r.rows}
}

// take returns the requests that took a global snapshot. Pauses says that they stop at errPaused.
func (r *reader) take(pauses bool) (round, error) {
	reading := r.reading()
	reading.Pauses, reading.RoundTrip = pauses, r.co.fleet.RoundTrip(r.shards)
	if r.co.ReadsReplicas(r.whole) {
		if taken, err := r.takeOnReplicas(&reading); taken != nil || err != nil {
			return taken, err
		}
	}
	reading.AnyOrder = r.co.replicasWouldDo(r.whole)
	taken, err := reading.Take()
	if err != nil {
		return nil, err
	}
	return taken.(round), r.co.Lookups.Confirm(taken)
}

// runHeld is Run for a fan that has Held.
func (s *snapshots) runHeld(f Fan) error {
	co := s.co
	bare := &reader{co: co, shards: f.Shards, rows: f.Held, request: func(shard int) Request {
		r := f.Request(shard)
		r.Steps, r.Sink = nil, nil
		return r
	}}
	held := snapshot.Held{Reading: bare.reading(), Tables: f.Snapshot, Steps: func(cut *wire.Cut, rows *footprint.Footprint) (snapshot.Round, error) {
		var made round
		err := co.run(f, func(x *exchange) {
			x.request.Cut, x.request.Footprint, x.last, made = cut, *rows, false, append(made, x)
		})
		return made, err
	}}
	return held.Run(&s.observers)
}

// crowdPatience is how long a statement waits for a backend while it may hold those of higher shards.
const crowdPatience = 500 * time.Millisecond

// Snapshot asks all shards at once, since their answers are small. But two crowds could each
// fill one shard, and wait for the other's. So a statement gets its lowest shard's backend first.
// If another shard then has none, it gives back the rest, and takes them in rising order.
func (r *reader) Snapshot(cut wire.Cut) (snapshot.Round, error) {
	asked, err := r.ask(cut, true)
	if err != nil || !slices.ContainsFunc(asked, func(x *exchange) bool { return x.crowdedOut }) {
		return asked, err
	}
	if err := asked.Skip(); err != nil {
		return nil, err
	}
	for _, x := range asked {
		if x.outOfOrder {
			r.co.Tx.drop(x.part.shard)
		}
	}
	return r.ask(cut, false)
}

func (r *reader) ask(cut wire.Cut, atOnce bool) (asked round, err error) {
	width, most := 1, 1
	if atOnce {
		most = len(r.shards)
	}
	if r.co.Tx.IsOpen(r.shards[0]) {
		width = most
	}
	err = r.co.fanOut(r.shards, func() int { return width }, func(shard int) (*exchange, error) {
		x, err := r.co.exchangeFor(shard, r.request(shard))
		if err == nil {
			r.shareDeadline(&x.ticket)
			x.outOfOrder = x.opens && width > 1
			x.request.Cut, x.request.Footprint, asked = &cut, *r.rows, append(asked, x)
		}
		return x, err
	}, func(x *exchange) error {
		width = most
		if err := x.finish(); !errors.Is(err, errPaused) && !x.crowdedOut {
			return err
		}
		return nil
	})
	if err != nil {
		_ = asked.Skip() // the client gets the first error
	}
	return asked, err
}

func (r *reader) Observe(shards []int, cut wire.Cut, rows *footprint.Footprint) snapshot.ObserverRound {
	var answered round
	co, cancels := r.co, map[*exchange]context.CancelFunc{}
	_ = co.fanOut(shards, func() int { return len(shards) }, func(shard int) (*exchange, error) { // nothing here fails
		p := co.outsider(shard)
		p.open.Scope = wire.ManyShards
		x := co.newExchange(p, nil, wire.Stay, nil)
		x.ctx, cancels[x] = context.WithTimeout(co.Interrupt.Ctx, cut.ReplyHold)
		x.request.Cut, x.request.Footprint = &cut, *rows
		return x, nil
	}, func(x *exchange) error {
		defer cancels[x]()
		if x.finish() == nil {
			answered = append(answered, x)
		} else {
			x.part.close()
		}
		return nil
	})
	return answered
}

// lookAhead gives a request the footprint of what it reads, or commits, beyond its own statements (rule 19).
func (x *exchange) lookAhead() {
	switch co, end := x.co, x.request.End; {
	case end == wire.Commit:
		if co.Tx.part(x.part.shard) == x.part {
			x.request.Span = co.Tx.stake.LoneSpan()
		}
		if co.Tx.stake.Defers() {
			x.request.Footprint = *co.Tx.stake.Changes()
		}
	case end == wire.Stay && !x.part.hasSnapshot && x.takesSnapshot():
		// All of such a transaction's statements use this snapshot, and their keys are not known yet.
		if level := co.modes().Isolation; level == repeatableRead || level == serializable {
			x.request.Footprint = footprint.Everything
		}
	}
}

func (x *exchange) takesSnapshot() bool {
	return slices.ContainsFunc(x.request.Steps, func(step wire.Step) bool { return step.SQL != "" && step.Flags&wire.NoSnapshot == 0 })
}
