package seat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/election"
)

// yieldPatience is how long a slow primary tries to give its successor the last of its WAL.
// One that is only short of CPU first gives open transactions as long to end.
const yieldPatience = 300 * time.Millisecond

// stillPatience is how long that one tries to bring PostgreSQL to rest, and then to give the last of its WAL.
const stillPatience = time.Second

// yieldPause follows a yield that has held the shard in vain. It outlasts that hold's backlog.
const yieldPause = 3 * time.Second

// takeoverPatience is how long a replica gets to take over from a leader whose data is damaged or doubted.
const takeoverPatience = time.Minute

// considerYielding follows a primary's tick. It takes no checkpoint, since all that a slow seat does is slow. The caller holds mu.
func (s *Seat) considerYielding() {
	p, successor := s.primary, s.machine.Advisor().Successor()
	if successor == election.Nobody && p.serving.Err() == nil && s.feedsNobody() {
		s.abdicate()
	}
	if successor == election.Nobody || p.serving.Err() != nil {
		s.considerServing()
		s.explainStay(p, s.machine.Advisor().WhyStay(s.names))
		return
	}
	handover := handoverError{successor: successor, patience: yieldPatience}
	if s.health.Sickness() != nil {
		s.log.Warn("giving up the lead", "why", s.health.Sickness())
		p.giveWay(handover)
		return
	}
	if s.wouldDesert(successor) || time.Now().Before(p.leaving.nextYield) || !p.leaving.yield() {
		return
	}
	s.log.Warn("giving up the lead", "why", s.machine.Advisor().WhyYield(), "to", s.names[successor],
		"delays", s.machine.Advisor().Delays(s.names), "machines", s.machine.Advisor().Loads(s.names))
	if s.machine.Advisor().ShortOfCores() {
		go s.yieldDrained(p, handover)
	} else {
		p.giveWay(handover)
	}
}

// yieldDrained spares clients their errors if the open transactions end in time, and ends them otherwise. Either way PostgreSQL is then
// still, which spares the seat a rewind. That would take seconds on such a machine, in which the shard could not lose another seat.
func (s *Seat) yieldDrained(p *primary, handover handoverError) {
	// A planned failover that has been overtaken lets go at once, unless PostgreSQL keeps it waiting.
	rough := handover
	stuck := time.AfterFunc(yieldPatience, func() { p.giveWay(rough) })
	p.handover.Lock()
	defer p.handover.Unlock()
	if stuck.Stop(); p.serving.Err() != nil {
		return
	}
	p.gate.Hurry(true)
	defer p.gate.Hurry(false)
	go func() { _ = p.server.CancelVacuums(p.serving) }() // one that goes on costs only that rewind
	resume, err := bringToRest(p.serving, s.routers)
	if err == nil {
		defer resume()
		handover.still, handover.starved, handover.patience = true, true, stillPatience
	}
	h := halter{seat: s, primary: p, successor: func() election.Seat { return handover.successor }}
	if err := requireSmooth(p.serving, s.isOnlyFollower(handover.successor), err, h.isLevel); err != nil {
		s.stay(p, err, yieldPause)
	} else if err := s.requireAlive(handover.successor); err != nil {
		s.stay(p, err, 0)
	} else {
		s.giveWayHeld(p, handover)
	}
}

// bringToRest is a drain that ends the transactions which outlast yieldPatience.
func bringToRest(ctx context.Context, routers Routers) (resume func(), _ error) {
	defer time.AfterFunc(yieldPatience, routers.AbortAll).Stop()
	return within(stillPatience, routers.Drain)(ctx)
}

var errNotLevel = errors.New("its only partner does not have all of its WAL")

// requireSmooth calls off a yield to the only follower, unless the drain has succeeded and that seat soon has all the WAL. With one record
// less it could not win, and the shard would stand still until this seat had restarted and won again. Until the epoch ends, to stay costs only the hold.
func requireSmooth(ctx context.Context, onlyFollower bool, drain error, isLevel func() bool) error {
	const poll = 2 * time.Millisecond
	if !onlyFollower {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, yieldPatience)
	defer cancel()
	for drain == nil && !isLevel() {
		if !chans.Sleep(ctx, poll) {
			return errNotLevel
		}
	}
	return drain
}

// stay calls a yield off, and allows no other for a while.
func (s *Seat) stay(p *primary, why error, pause time.Duration) {
	s.log.Info("the lead stays for now", "err", why)
	s.change(func() { p.leaving.yielding, p.leaving.nextYield = false, time.Now().Add(pause) })
}

func (s *Seat) isOnlyFollower(peer election.Seat) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine.Advisor().IsOnlyFollower(peer)
}

// requireAlive follows a drain, during which the successor's zone may have been lost.
func (s *Seat) requireAlive(successor election.Seat) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.machine.Advisor().Hears(successor) {
		return fmt.Errorf("%s has gone silent", s.names[successor])
	}
	return nil
}

// considerServing lets clients at doubted data once no replica is likely to take over. One
// may never be able to, until a router has settled a prepared transaction. The caller holds mu.
func (s *Seat) considerServing() {
	const goneTicks, patienceTicks = int(10 * time.Second / election.TickInterval), int(takeoverPatience / election.TickInterval)
	p, peers := s.primary, s.self.Peers()
	if !p.withheld || !p.established || p.serving.Err() != nil {
		return
	}
	hopeful := slices.ContainsFunc(peers[:], func(seat election.Seat) bool {
		return s.machine.Silence(seat) < goneTicks && !s.conditions.peers[seat].sick
	})
	if p.withheldTicks++; !hopeful || p.withheldTicks > patienceTicks {
		s.log.Warn("serving from doubted data, since no replica can take over")
		p.withheld = false
	}
}

// explainStay logs why a primary that is short of cores keeps the lead, if it is. The caller holds mu.
func (s *Seat) explainStay(p *primary, why string) {
	if !p.leaving.yielding && p.leaving.excuses.due(why, time.Now()) {
		s.log.Info("keeping the lead, though short of cores", "why", why, "machines", s.machine.Advisor().Loads(s.names))
	}
}

// excuses spaces out those lines: the pause doubles with each, and starts afresh once the shortage has been over for as long as the longest.
type excuses struct {
	last  time.Time
	pause time.Duration
}

func (e *excuses) due(why string, now time.Time) bool {
	const first, longest = 250 * time.Millisecond, time.Minute
	since := now.Sub(e.last)
	if why == "" || since < e.pause {
		return false
	}
	if e.last, e.pause = now, min(2*e.pause, longest); since > 2*longest {
		e.pause = first
	}
	return true
}
