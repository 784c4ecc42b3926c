package fleet

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/topology"
	"zoneproof/internal/zoneloss"
)

const (
	// LongestRush bounds the wait of a read that gives way.
	LongestRush = 500 * time.Millisecond
	// A primary is behind while a stream has waited this long for its first answer.
	behindAfter = 60 * time.Millisecond
	// calmTicks outlasts the moment in which held requests have woken, and are not yet sent.
	calmTicks = 2
)

// rush lets a lost zone's backlog go before replica reads. They compete for the cores of the machines
// that are left, and a read that waits holds no lock. There is at most one for each loss of a zone.
type rush struct {
	// over is set while reads wait, and is closed when they may go.
	over atomic.Pointer[chan struct{}]

	// These belong to the ZoneWatch's run.
	began time.Time
	calm  int
}

// tick follows each of the ZoneWatch. A false report holds no request for a primary, and so no read either.
func (r *rush) tick(shards []*shard, lost bool) {
	switch {
	case r.over.Load() == nil && !lost:
		r.began = time.Time{}
	case r.over.Load() == nil:
		if r.began.IsZero() && slices.ContainsFunc(shards, func(s *shard) bool { return s.buffered.Load() > 0 }) {
			r.began, r.calm = time.Now(), 0
			r.over.Store(new(make(chan struct{})))
		}
	case time.Since(r.began) >= LongestRush:
		r.release()
	case slices.ContainsFunc(shards, (*shard).behind):
		r.calm = 0
	default:
		if r.calm++; r.calm == calmTicks {
			r.release()
		}
	}
}

func (r *rush) release() {
	if over := r.over.Swap(nil); over != nil {
		close(*over)
	}
}

func (s *shard) behind() bool {
	l := s.view.Load().primary
	if held := s.buffered.Load() > 0; held || l == nil {
		return held
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, stream := range l.streams {
		if !stream.answered && time.Since(stream.arrived) > behindAfter {
			return true
		}
	}
	return false
}

// GiveWay comes before a replica read, and reports whether that has had to wait.
func (f *Fleet) GiveWay(ctx context.Context, beforeWait func()) (waited bool) {
	over := f.Zones.rush.over.Load()
	if over != nil {
		beforeWait()
		chans.SleepUnless(ctx, LongestRush, *over)
	}
	return over != nil
}

// closure finds a zone that is lost with no silence to report, since its links have all been closed.
type closure struct {
	// linked is when each zone last had a link, unless its closure has been found.
	linked [topology.Zones]time.Time
	found  time.Time
}

// tick reports whether it has just found one. As with a silence, the other two zones must be heard, unless this one is reported already.
func (c *closure) tick(signs [topology.Zones]zoneloss.Sign, reported func(topology.Zone) bool) bool {
	now := time.Now()
	for zone := range topology.Zone(topology.Zones) {
		alone := reported(zone) || signs[(zone+1)%topology.Zones].Heard && signs[(zone+2)%topology.Zones].Heard
		if signs[zone].Links > 0 {
			c.linked[zone] = now
		} else if alone && now.Sub(c.linked[zone]) < LongestRush {
			c.linked[zone], c.found = time.Time{}, now
		}
	}
	return now.Sub(c.found) < LongestRush
}
