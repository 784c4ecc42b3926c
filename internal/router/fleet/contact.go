package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/pulse"
	"zoneproof/internal/topology"
)

// Silence is counted in checks made, so that the router's own pauses add nothing.
const (
	contactInterval = 50 * time.Millisecond
	// After this many quiet checks the router pings more nodes, then all of them,
	// and then it is cut off.
	widenChecks  = 2
	allChecks    = 4
	cutOffChecks = 10
	// The nodes that are pinged in each other zone, at first and once widened.
	fewProbes, moreProbes = 1, 8
)

// ErrCutOff says that the router has heard from no other zone for 500 ms.
var ErrCutOff = errors.New("this router is cut off from the other zones")

// contact finds out whether the router is cut off.
type contact struct {
	fleet *Fleet
	// heard says which zones have sent something since the last check, and hears names those that had at that check.
	heard [topology.Zones]atomic.Bool
	hears atomic.Pointer[[topology.Zones]string]
	spell atomic.Pointer[spell]
	// fading is set from widenChecks on.
	fading atomic.Bool
}

// spell is a time in contact with another zone.
type spell struct {
	ctx   context.Context
	end   context.CancelCauseFunc
	since time.Time
}

func (c *contact) init(f *Fleet) {
	c.fleet = f
	c.hears.Store(new([topology.Zones]string))
	c.begin()
	c.spell.Load().end(ErrCutOff)
}

func (c *contact) begin() {
	ctx, end := context.WithCancelCause(context.Background())
	c.spell.Store(&spell{ctx: ctx, end: end, since: time.Now()})
}

// hear runs for every frame, so it writes only when it must.
func (c *contact) hear(zone topology.Zone) {
	if !c.heard[zone].Load() {
		c.heard[zone].Store(true)
	}
}

// check takes the zones' names, and reports whether any was heard since the last call.
func (c *contact) check(names [topology.Zones]string) (heard bool) {
	for zone := range names {
		if c.heard[zone].Swap(false) {
			heard = true
		} else {
			names[zone] = ""
		}
	}
	c.hears.Store(&names)
	return heard
}

// Hears names the other zones whose nodes have just sent something.
func (f *Fleet) Hears() [topology.Zones]string { return *f.contact.hears.Load() }

// Contact returns a context that ends, with the cause ErrCutOff, when the router
// is cut off. It has ended already if the router is cut off now, as it is at first.
func (f *Fleet) Contact() context.Context { return f.contact.spell.Load().ctx }

// Fading says that the other zones have gone quiet, so that the router may soon be cut off.
func (f *Fleet) Fading() bool { return f.contact.fading.Load() }

// probes holds the links that are being pinged, with the bytes that each had
// received at the last check.
type probes map[*link.Conn]uint64

// answered returns one of the links that have received something, or nil.
func (p probes) answered() *link.Conn {
	for conn, received := range p {
		if conn.Received() != received {
			return conn
		}
	}
	return nil
}

func (c *contact) watch(ctx context.Context) {
	pinged, quiet := probes{}, 0
	var strain pulse.Strain
	for slept := time.Now(); chans.Sleep(ctx, contactInterval); slept = time.Now() {
		if strain.Excuses(time.Since(slept)-contactInterval) && quiet > 0 {
			continue
		}
		busy, answered := c.check(c.fleet.Topology().Zones), pinged.answered()
		if answered != nil || (busy && quiet >= widenChecks) {
			clear(pinged)
		}
		if busy || answered != nil || (quiet+1 == widenChecks && pulse.Steady()) {
			quiet = 0
			c.regain()
		} else if quiet++; quiet == cutOffChecks {
			clear(pinged)
			c.lose()
		}
		c.fading.Store(quiet >= widenChecks)
		if answered != nil {
			pinged[answered] = answered.Received()
		}
		c.addProbes(pinged, quiet)
		// Pinging even when busy keeps answers on their way, so that a network
		// that turns slow leaves a gap of no more than its new delay.
		for conn := range pinged {
			conn.Ping()
		}
	}
}

// addProbes picks links to each other zone, more of them the longer the silence.
func (c *contact) addProbes(pinged probes, quiet int) {
	perZone := fewProbes
	switch {
	case quiet >= allChecks:
		perZone = len(c.fleet.joined())
	case quiet >= widenChecks:
		perZone = moreProbes
	case len(pinged) > 0:
		return
	}
	for conn := range pinged {
		if conn.Err() != nil {
			delete(pinged, conn)
		}
	}
	for zone := range topology.Zone(topology.Zones) {
		first, wanted := rand.IntN(len(c.fleet.joined())), perZone
		for i := 0; zone != c.fleet.config.Zone && i < len(c.fleet.joined()) && wanted > 0; i++ {
			if l := c.fleet.shard((first + i) % len(c.fleet.joined())).view.Load().links[zone]; l != nil {
				pinged[l.conn] = l.conn.Received()
				wanted--
			}
		}
	}
}

func (c *contact) regain() {
	if c.fleet.Contact().Err() != nil {
		c.begin()
		c.fleet.config.Log.Info("in contact with another zone")
	}
}

// lose also ends the silent links. New ones come up sooner after the
// network heals than TCP would retry the old.
func (c *contact) lose() {
	c.fleet.config.Log.Warn("cut off from the other zones: refusing clients")
	c.spell.Load().end(ErrCutOff)
	for _, s := range c.fleet.joined() {
		for _, l := range s.view.Load().links {
			if l != nil && l.zone != c.fleet.config.Zone {
				l.conn.Fail(ErrCutOff)
			}
		}
	}
}
