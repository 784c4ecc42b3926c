package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

const (
	lagInterval = 50 * time.Millisecond
	// Lag is a mean over lagTicks without the worst few, so that one pause counts for nothing.
	lagTicks, forgivenTicks = 20, 2
	// longestProbe is a little more than TCP takes to repeat a lost packet.
	longestProbe = 250 * time.Millisecond
	// It takes many probes to tell a network that loses a few packets from one that lost one.
	calmProbes, doubtfulProbes = 1, 8
)

// Lag is how long a ping has lately taken to the quicker of the other zones, or
// zero if that is unknown. A ping suffers what a request does: distance, lost
// packets, and the wait for this router's CPU. One slow zone elsewhere adds nothing.
func (f *Fleet) Lag() time.Duration { return time.Duration(f.lag.Load()) }

// ClearlySlower says that a lag is too far above another for chance, and enough to matter.
func ClearlySlower(lag, other time.Duration) bool { return lag > 2*other+3*time.Millisecond }

// zoneLag measures the way to one zone.
type zoneLag struct {
	waiting []link.Probe
	// means has one entry for each of the last ticks in which probes ended.
	means []time.Duration
	// doubt is the number of ticks left with more probes.
	doubt int
}

func (f *Fleet) measureLag(ctx context.Context) {
	var zones [topology.Zones]zoneLag
	for ticker := pulse.NewTicker(ctx, lagInterval); chans.Await(ctx, ticker.C); {
		var least time.Duration
		for zone := range topology.Zone(topology.Zones) {
			if zone == f.config.Zone {
				continue
			}
			z := &zones[zone]
			z.collect()
			z.probe(func() *link.Conn { return f.anyLink(zone) })
			if lag := z.lag(); lag > 0 && (least == 0 || lag < least) {
				least = lag
			}
		}
		f.lag.Store(int64(least))
	}
}

// anyLink returns a link to the zone, at random, or nil.
func (f *Fleet) anyLink(zone topology.Zone) *link.Conn {
	for i, first := 0, rand.IntN(len(f.shards)); i < len(f.shards); i++ {
		if l := f.shards[(first+i)%len(f.shards)].view.Load().links[zone]; l != nil {
			return l.conn
		}
	}
	return nil
}

// probe forgets a zone that has no links, so that it starts afresh when it returns.
func (z *zoneLag) probe(anyLink func() *link.Conn) {
	count := calmProbes
	if z.doubt > 0 {
		z.doubt, count = z.doubt-1, doubtfulProbes
	}
	for range count {
		conn := anyLink()
		if conn == nil {
			*z = zoneLag{}
			return
		}
		z.waiting = append(z.waiting, conn.Probe())
	}
}

func (z *zoneLag) collect() {
	var ended []time.Duration
	z.waiting = slices.DeleteFunc(z.waiting, func(p link.Probe) bool {
		took, answered := p.Took()
		over := answered || took >= longestProbe
		if over {
			ended = append(ended, min(took, longestProbe))
		}
		return over
	})
	z.note(ended)
}

// note takes the times of the probes that ended in one tick.
func (z *zoneLag) note(ended []time.Duration) {
	if len(ended) == 0 {
		return
	}
	if ClearlySlower(slices.Max(ended), z.lag()) {
		z.doubt = 2 * lagTicks
	}
	z.means = append(z.means[max(len(z.means)+1-lagTicks, 0):], mean(ended))
}

func (z *zoneLag) lag() time.Duration {
	if len(z.means) < lagTicks {
		return 0
	}
	return mean(slices.Sorted(slices.Values(z.means))[:lagTicks-forgivenTicks])
}

func mean(times []time.Duration) (sum time.Duration) {
	for _, t := range times {
		sum += t
	}
	return sum / time.Duration(len(times))
}
