package gate

import (
	"cmp"
	"time"

	"zoneproof/internal/node/duty"
)

// A provisional result needs no round. It needs only to have missed no later epoch's write, which a lease
// shows (journal/bugs/fenced-writer-reads-stale-rows.md).
const (
	// lease counts from the sending of a probe that a replica then answers.
	lease = 40 * time.Millisecond
	// Succession is how long a winner lets no round pass. It outlasts any earlier epoch's lease, though clocks differ in rate by a fifth.
	Succession = lease * 5 / 4
	// renewal is the age at which a lease in use gets another probe.
	renewal = lease / 3
	// longestLease bounds one that a slow link has stretched.
	longestLease = 400 * time.Millisecond
	// leasePatience bounds a wait that nothing can cancel.
	leasePatience = 500 * time.Millisecond
)

// trips times probes, one at a time. So a pause of this process makes just one seem slow.
type trips struct {
	// sent is the number of the one that is being timed, or zero.
	sent         uint64
	last, before time.Duration
}

func (t *trips) begin(probe uint64) { t.sent = cmp.Or(t.sent, probe) }

func (t *trips) answered(probe uint64) {
	if t.sent != 0 && probe >= t.sent {
		t.sent, t.last, t.before = 0, time.Duration(uint64(duty.Now())-t.sent), t.last
	}
}

// lease is stretched to two round trips, or it would be over as its answer came, and a hot row would wait for each.
// It may then outlast the Succession, and is safe only as far as replicas are slower to suspect a silent primary.
func (t *trips) lease() time.Duration { return min(max(lease, 2*min(t.last, t.before)), longestLease) }

// Led implements duty.Primary.
func (g *Gate) Led(at duty.Moment) bool {
	g.renew()
	led, news := g.leased(at)
	if news == nil {
		return led
	}
	patience := time.NewTimer(leasePatience)
	defer patience.Stop()
	for news != nil {
		select {
		case <-news:
			led, news = g.leased(at)
		case <-patience.C:
			return false
		}
	}
	return led
}

// renew sends a probe whose number is the time, unless the last is recent.
func (g *Gate) renew() {
	now := uint64(duty.Now())
	g.mu.Lock()
	due := g.probed+uint64(renewal) < now
	if due {
		g.probed = now
		g.trips.begin(now)
	}
	g.mu.Unlock()
	if due {
		g.probe(now)
	}
}

// leased reports whether the lease has reached a moment. If it yet may, news is closed at the gate's next change.
func (g *Gate) leased(at duty.Moment) (led bool, news <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if led = g.tally.confirmed+uint64(g.trips.lease()) > uint64(at); led || g.ended {
		return led, nil
	}
	if g.news == nil {
		g.news = make(chan struct{})
	}
	return false, g.news
}
