package admission

import (
	"time"

	"zoneproof/internal/cpu"
	"zoneproof/internal/terse"
)

// A new backend costs as much as a hundred requests, so on a busy machine a backlog is
// served sooner by those already running. While they keep coming back, one is opened at
// a time. A rest follows, of restFactor times as long as that opening had to wait for
// the machine, which is what it took beyond the quickest. Once none has come back for
// slowAfter, or they come back too slowly for want of their clients, maxOpening are opened at a time.
const (
	maxOpening = 3
	restFactor = 4
)

// While the cores are busy, a pool that already has fewestEnough in use hardly grows at all.
const (
	fewestEnough = 8
	busyShare    = 0.4
	// A shortage that is younger than backlogTime is taken for a backlog, which will pass.
	backlogTime = time.Second
	// All backends may be waiting for another shard's failover, but not for longer than this.
	stuckAfter = 400 * time.Millisecond
)

type growth struct {
	opening, expected int
	quickest          time.Duration
	strangers         strangers
	// returned is when a backend last came back, and rested when the next may be opened.
	returned, rested time.Time
	// recovered is that time on full cores, where all of the opening counts towards the rest.
	recovered time.Time
	// lacked is when a stream last found none, and shortSince when that shortage began.
	lacked, shortSince time.Time
	// unclaimed says that the last to come back has gone to nobody: it was closed, or doesn't suit.
	unclaimed bool
	// coresBusy gives the share of their time that is in use. It is asked only during a shortage.
	coresBusy func() float64
}

func (g *growth) short(now time.Time) bool { return now.Sub(g.lacked) < slowAfter }

// grow is for a stream that could go but for a backend.
func (s *scheduler) grow(now time.Time, st *stream) {
	if now.Sub(s.lacked) > backlogTime {
		s.shortSince = now
	}
	s.lacked = now
	provided := s.welcome(st)
	if s.canMakeDo(now, st) && s.sparesCores(now, st) {
		return
	}
	c, most := st.flow.class, maxOpening
	if now.Sub(s.returned) < slowAfter && !s.starved(now, st) {
		if most = 1; now.Before(s.rested) {
			return
		}
	}
	// Full cores make every client look distant, and each opening would keep them full.
	if s.canMakeDo(now, st) && s.coresBusy() > cpu.FullShare {
		if most = 1; now.Before(s.recovered) {
			return
		}
	}
	for wanted := c.queued + len(c.line.classes) - 1; s.opening+provided < min(most, wanted) && s.mayOpen(c); {
		s.opening++
		s.open(st)
	}
}

// canMakeDo reports whether the backends that there are will get round to a stream.
func (s *scheduler) canMakeDo(now time.Time, st *stream) bool {
	unsuited := s.unclaimed && s.spareFor(now, st.flow.class) == 0
	return s.held >= fewestEnough && !unsuited && !st.Joins && now.Sub(s.returned) <= stuckAfter
}

// sparesCores doesn't wait for a backlog to fill them. Openings would do that first, while the election needs them.
func (s *scheduler) sparesCores(now time.Time, st *stream) bool {
	if now.Sub(s.shortSince) < backlogTime {
		return s.coresBusy() > terse.Choose(s.held < s.expected, cpu.FullShare, busyShare)
	}
	return st.queuedFor(now) < slowAfter && s.coresBusy() > cpu.FullShare
}

func (st *stream) queuedAt() time.Time                   { return st.alarm.at.Add(-st.Patience) }
func (st *stream) queuedFor(now time.Time) time.Duration { return now.Sub(st.queuedAt()) }

// starved reports whether a stream has been queued for long behind backends that mostly
// wait for their clients. Those won't come back any sooner, however the machine is spared.
func (s *scheduler) starved(now time.Time, st *stream) bool {
	return st.queuedFor(now) >= 4*slowAfter && 2*s.slots < s.held
}

// opened takes the end of an opening. Its backend goes to whoever is best by now.
func (s *scheduler) opened(now time.Time, st *stream, took time.Duration, err error) {
	if err == nil && (s.quickest == 0 || took < s.quickest) {
		s.quickest = took
	}
	if s.strangers[st.Role] == st {
		delete(s.strangers, st.Role)
	} else {
		s.opening--
		s.rested = now.Add(min(restFactor*(took-s.quickest), time.Second))
		s.recovered = now.Add(min(restFactor*took, time.Second))
	}
	if r := s.roles[st.Role]; r != nil {
		r.supplied()
	}
	if err != nil && st.state == queued {
		s.refuse(st, err)
	}
	s.step(now)
}
