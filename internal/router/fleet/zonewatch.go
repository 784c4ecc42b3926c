package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
	"zoneproof/internal/zoneloss"
)

var errZoneSilent = errors.New("its whole zone is silent")

// ZoneWatch is the router's part in finding a lost zone. It tells the other zones' nodes of a silent one, and
// takes replica reads off that. One router may be wrong, so it does nothing that a client could notice until the seats agree.
type ZoneWatch struct {
	fleet *Fleet
	// silent is the zone that is reported, or nil.
	silent  atomic.Pointer[topology.Zone]
	changed chan struct{}
	counts  atomic.Pointer[ZoneCounts]
	rush    rush

	// These belong to run.
	witness zoneloss.Witness
	closure closure
	strain  pulse.Strain
	links   [topology.Zones][]*nodeLink
	reports uint64
}

// ZoneCounts are those of a [ZoneWatch].
type ZoneCounts struct {
	Reports, FalseAlarms uint64
	// Earned is that of a [zoneloss.Witness].
	Earned time.Duration
}

func newZoneWatch(f *Fleet) *ZoneWatch {
	z := &ZoneWatch{fleet: f, changed: make(chan struct{}, 1)}
	z.counts.Store(new(ZoneCounts))
	return z
}

// Silent names the zone that the router reports, or is empty.
func (z *ZoneWatch) Silent() string {
	if zone := z.silent.Load(); zone != nil {
		return z.fleet.Topology().Zones[*zone]
	}
	return ""
}

// Changed is signaled when Silent has. It can have one reader.
func (z *ZoneWatch) Changed() <-chan struct{} { return z.changed }

// Counts returns them as of the last tick.
func (z *ZoneWatch) Counts() ZoneCounts { return *z.counts.Load() }

func (z *ZoneWatch) isSilent(zone topology.Zone) bool {
	silent := z.silent.Load()
	return silent != nil && *silent == zone
}

// run ticks only while some shard is in use, even if only through other routers.
func (z *ZoneWatch) run(ctx context.Context) {
	for chans.Sleep(ctx, surveyInterval) {
		for slept, used := time.Now(), z.inUse(); used && chans.Sleep(ctx, zoneloss.Tick); slept = time.Now() {
			z.tick(time.Since(slept) - zoneloss.Tick)
			used = z.silent.Load() != nil || z.rush.over.Load() != nil || z.inUse()
		}
	}
}

func (z *ZoneWatch) inUse() bool {
	return slices.ContainsFunc(z.fleet.joined(), func(s *shard) bool {
		statuses := &s.view.Load().statuses
		return statuses[0].InUse || statuses[1].InUse || statuses[2].InUse
	})
}

func (z *ZoneWatch) tick(late time.Duration) {
	signs := z.listen()
	closed := z.closure.tick(signs, z.isSilent)
	z.witness.Tick(signs, z.excuses(late))
	for zone, count := range z.witness.Pings(signs) {
		links := z.links[zone]
		for i, first := 0, rand.IntN(max(len(links), 1)); i < min(count, len(links)); i++ {
			links[(first+i)%len(links)].conn.Ping()
		}
	}
	if was := z.silent.Load(); was != nil {
		if zone, silent := z.witness.Silent(); !silent || zone != *was {
			z.withdraw(*was, signs[*was].Heard)
		} else {
			z.leaveDeposed(zone)
		}
	} else if zone, silent := z.witness.Silent(); silent {
		z.report(zone)
	}
	z.rush.tick(z.fleet.joined(), closed || z.silent.Load() != nil)
	if counts := (ZoneCounts{Reports: z.reports, FalseAlarms: z.witness.FalseAlarms, Earned: z.witness.Earned()}); counts != z.Counts() {
		z.counts.Store(new(counts))
	}
}

func (z *ZoneWatch) listen() (signs [topology.Zones]zoneloss.Sign) {
	for zone := range z.links {
		z.links[zone] = z.links[zone][:0]
	}
	for _, s := range z.fleet.joined() {
		for zone, l := range s.view.Load().links {
			if l == nil {
				continue
			}
			sign, received := &signs[zone], l.conn.Received()
			if l.quietTicks++; received != l.received {
				l.received, l.quietTicks, sign.Heard = received, 0, true
			}
			if roundTrip := l.conn.RoundTrip(); sign.Links == 0 || roundTrip < sign.RoundTrip {
				sign.RoundTrip = roundTrip
			}
			sign.Links++
			z.links[zone] = append(z.links[zone], l)
		}
	}
	return signs
}

// excuses reports whether a tick that came so late is not to be held against any zone.
func (z *ZoneWatch) excuses(late time.Duration) bool {
	const usualQuiet = 2 // a longer one is worth a look at the machine
	var doubts, deaf bool
	for _, links := range z.links {
		if len(links) > 0 && !slices.ContainsFunc(links, func(l *nodeLink) bool { return l.quietTicks <= usualQuiet }) {
			doubts, deaf = true, deaf || slices.ContainsFunc(links, func(l *nodeLink) bool { return l.conn.Deaf() })
		}
	}
	crowded := z.fleet.config.Crowded
	return z.strain.ExcusesIf(pulse.Starved(late) || doubts && crowded != nil && crowded()) || deaf || doubts && pulse.Steady()
}

func (z *ZoneWatch) report(zone topology.Zone) {
	z.reports++
	z.silent.Store(&zone)
	z.tell(zone)
	for _, l := range z.links[zone] {
		l.giveUpReads()
		l.conn.Verify() // so that the report ends, and no link is left to TCP's ever longer waits
	}
	z.fleet.config.Log.Warn("all of a zone's nodes are silent", "zone", z.Silent())
}

// leaveDeposed ends the links to a silent zone's primaries whose replicas have both left them, as each link's own watch would later.
// Their transactions are lost anyway. Clients that learn so before the new primary serves have their retries ahead of its backlog.
func (z *ZoneWatch) leaveDeposed(zone topology.Zone) {
	for _, l := range z.links[zone] {
		v := l.shard.view.Load()
		left := func(seat topology.Zone) bool { return v.links[seat] != nil && v.statuses[seat].Role == wire.Joining }
		if v.primary == l && left((zone+1)%topology.Zones) && left((zone+2)%topology.Zones) {
			l.conn.Fail(errZoneSilent)
		}
	}
}

func (z *ZoneWatch) withdraw(zone topology.Zone, heard bool) {
	if heard {
		z.fleet.config.Log.Info("a silent zone is heard again", "zone", z.Silent())
	}
	z.silent.Store(nil)
	z.tell(zone)
}

// tell sends the report to the doors, and to the nodes of all zones but one.
func (z *ZoneWatch) tell(except topology.Zone) {
	chans.Signal(z.changed)
	report := wire.Silence{Zone: z.Silent()}
	for zone, links := range z.links {
		for _, l := range links {
			if topology.Zone(zone) != except {
				l.conn.Send(wire.KindSilence, report)
			}
		}
	}
}

// giveUpReads ends the replica reads that can go to another seat unnoticed: those of one request, with no answer yet.
func (l *nodeLink) giveUpReads() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.streams {
		if s.OnReplica() && s.last && !s.answered {
			s.abandon(errZoneSilent)
		}
	}
}
