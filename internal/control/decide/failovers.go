package decide

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"zoneproof/internal/control/api"
	"zoneproof/internal/topology"
)

const (
	// drillRound is the default time to drill every shard. One that is skipped
	// for a whole round is still drilled within a day.
	drillRound = 12 * time.Hour
	// retryAfter keeps a shard that postponed its failover from holding up the rest.
	retryAfter = 10 * time.Second
	// maxSettling is how long a zone must have been back before it is given primaries.
	maxSettling = time.Minute
)

// DailyDrills is a time between drills that reaches every shard twice a day.
func DailyDrills(shards int) time.Duration { return drillRound / time.Duration(shards) }

// Failover is one to ask for.
type Failover struct {
	Shard  int
	To     topology.Zone
	Reason api.Reason
}

// Rota is the part of a Planner that is handed from one instance to the next.
type Rota struct {
	// Last is when the last drill began.
	Last time.Time `json:"last"`
	// Moved gives, in Unix milliseconds, when each shard last had a planned failover.
	Moved map[int]int64 `json:"moved"`
}

// Planner chooses planned failovers, one at a time.
type Planner struct {
	Rota
	// every is the time between drills. Zero turns off all but those of a drain.
	every     time.Duration
	postponed map[int]time.Time
	// disturbed is when something last gave cause to even out the primaries, or
	// zero once they are even. Evening out at all times would undo every drill,
	// and every switchover of an operator's.
	disturbed time.Time
	drained   string
	// evening says that the evening out has begun.
	evening bool
}

// NewPlanner continues a rota, which may be empty.
func NewPlanner(every time.Duration, rota Rota, now time.Time) *Planner {
	if rota.Last.IsZero() || rota.Last.After(now) {
		rota.Last = now
	}
	moved := map[int]int64{}
	maps.Copy(moved, rota.Moved)
	return &Planner{Rota: Rota{rota.Last, moved}, every: every, postponed: map[int]time.Time{}, disturbed: now}
}

// Next returns the failover that is due, if any, and what is holding others back.
// job names a job that is under way, or is empty.
func (p *Planner) Next(w World, job string) (_ *Failover, hold string) {
	down := w.ZoneDown()
	if drained := drainedNow(w.Topology); down != "" || job != "" || drained != p.drained {
		p.disturbed, p.drained, p.evening = w.Now, drained, false
	}
	ready := slices.DeleteFunc(p.longestUnmoved(w), func(shard int) bool { return w.Now.Sub(p.postponed[shard]) < retryAfter })
	if f := w.first(ready, api.Draining, func(f Failover) bool { return !w.Topology.MayLead(f.Shard, w.Shards[f.Shard].Primary) }); f != nil {
		return f, ""
	}
	switch {
	case p.every == 0:
		return nil, ""
	case w.Topology.Policy.Paused:
		return nil, "planned failovers are paused: zoneproof drills resume"
	case down != "":
		return nil, fmt.Sprintf("planned failovers wait for zone %s to return", down)
	case job != "":
		return nil, "planned failovers wait for the " + job
	case w.Now.Sub(p.disturbed) < min(p.every, maxSettling):
		return nil, ""
	}
	if f := p.balance(w, ready); f != nil || w.Now.Sub(p.Last) < p.every {
		return f, ""
	}
	return w.first(ready, api.Drill, func(Failover) bool { return true }), ""
}

// balance refills a place that was emptied on purpose, as by a drain or an upgrade.
// After a fault the seats go home by themselves, and they know their load. So a
// place that has half of its share by now is left to them.
func (p *Planner) balance(w World, ready []int) *Failover {
	if p.evening = !p.disturbed.IsZero() && (p.evening || w.hasIdlePlace()); !p.evening {
		p.disturbed = time.Time{}
		return nil
	}
	led, at := w.primaries(), w.primariesByPlace()
	evens := func(f Failover) bool {
		from := w.Shards[f.Shard].Primary
		gap := at[w.place(f.Shard, from)] - at[w.place(f.Shard, f.To)]
		return gap > 1 || (gap == 1 && led[from] > led[f.To]+1)
	}
	// The fullest zone gives first, so that no primary has to move twice.
	f := w.first(ready, api.Balance, func(f Failover) bool { return evens(f) && led[w.Shards[f.Shard].Primary] == slices.Max(led[:]) })
	if f == nil {
		f = w.first(ready, api.Balance, evens)
	}
	if f == nil && len(ready) == len(w.Shards) {
		p.disturbed = time.Time{}
	}
	return f
}

// Tried takes note of a failover that was asked for at some time.
func (p *Planner) Tried(f Failover, at time.Time, done bool) {
	if !done {
		p.postponed[f.Shard] = at
		return
	}
	p.Moved[f.Shard] = at.UnixMilli()
	if f.Reason != api.Draining {
		p.Last = at
	}
}

// longestUnmoved lists the whole shards, those that have waited longest first.
func (p *Planner) longestUnmoved(w World) []int {
	shards := w.whole()
	slices.SortStableFunc(shards, func(a, b int) int { return int(p.Moved[a] - p.Moved[b]) })
	return shards
}

// drainedNow changes whenever a drain begins or ends.
func drainedNow(t *topology.Topology) string {
	machines := slices.DeleteFunc(slices.Clone(t.Machines), func(m topology.Machine) bool { return !m.Drained && !m.Retiring })
	return fmt.Sprint(t.Policy.Drained, machines)
}

// Evacuate returns the next failovers that take primaries out of a zone, if any
// can be made now, and how many shards are led from there or not at all.
func (w World) Evacuate(zone topology.Zone, reason api.Reason) (next []Failover, left int) {
	for _, shard := range w.Shards {
		if !shard.Led || shard.Primary == zone {
			left++
		}
	}
	return w.Together(func(w World) *Failover {
		return w.first(w.whole(), reason, func(f Failover) bool { return w.Shards[f.Shard].Primary == zone })
	}), left
}

// Undrained lists the shards that are led from a drained zone or machine.
func (w World) Undrained() (shards []int) {
	for i, shard := range w.Shards {
		if shard.Led && !w.Topology.MayLead(i, shard.Primary) {
			shards = append(shards, i)
		}
	}
	return shards
}

func (w World) whole() (shards []int) {
	for i, shard := range w.Shards {
		if shard.Whole && w.Topology.Shards[i].Move == (topology.Move{}) {
			shards = append(shards, i)
		}
	}
	return shards
}

func (w World) primaries() (led [topology.Zones]int) {
	for _, shard := range w.Shards {
		if shard.Led {
			led[shard.Primary]++
		}
	}
	return led
}

// place is a seat's machine, or its zone if it is on no listed machine.
type place struct {
	zone    topology.Zone
	machine string
}

func (w World) place(shard int, zone topology.Zone) place {
	return place{zone, w.Topology.Shards[shard].Seats[zone].Machine}
}

// primariesByPlace has every place with a seat that may lead.
func (w World) primariesByPlace() map[place]int {
	led := map[place]int{}
	for i, shard := range w.Shards {
		for zone := range topology.Zone(topology.Zones) {
			if at := w.place(i, zone); shard.Led && shard.Primary == zone {
				led[at]++
			} else if _, listed := led[at]; !listed && w.Topology.MayLead(i, zone) {
				led[at] = 0
			}
		}
	}
	return led
}

// hasIdlePlace says that one leads under half of its share of the shards.
func (w World) hasIdlePlace() bool {
	led := slices.Collect(maps.Values(w.primariesByPlace()))
	return len(led) > 0 && 2*slices.Min(led)*len(led) < len(w.Shards)
}

// first returns the first wanted failover of some shards. Each would go to the machine
// that has the fewest primaries, then to such a zone, and on a tie to the next in turn.
func (w World) first(shards []int, reason api.Reason, wanted func(Failover) bool) *Failover {
	led, at := w.primaries(), w.primariesByPlace()
	for _, shard := range shards {
		var best *Failover
		for step := topology.Zone(1); step < topology.Zones; step++ {
			to := (w.Shards[shard].Primary + step) % topology.Zones
			if w.Topology.MayLead(shard, to) && (best == nil || cmp.Or(at[w.place(shard, to)]-at[w.place(shard, best.To)], led[to]-led[best.To]) < 0) {
				best = &Failover{Shard: shard, To: to, Reason: reason}
			}
		}
		if best != nil && wanted(*best) {
			return best
		}
	}
	return nil
}
