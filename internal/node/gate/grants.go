package gate

import (
	"context"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/wal"
)

// Grants are the leases that a seat has given as a replica. Until they are over, it helps no other epoch's round to pass (rule 1).
type Grants struct {
	mu sync.Mutex
	// epoch has all those that may not be over. It is zero if that is not known.
	epoch wal.Epoch
	until duty.Moment
}

// Assume counts the longest lease as just granted, to an unknown epoch. The seat's last process or machine may have done that.
func (g *Grants) Assume() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.epoch = 0
	g.extend(duty.Now(), longestLease)
}

// Grant comes before each answer to a probe that came at a moment, in the epoch that was last passed to Outlast.
// The answer gives the usual lease, and as much as it may of a long one that was asked for.
func (g *Grants) Grant(came duty.Moment, asked time.Duration) (granted time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	granted = min(asked, longestLease)
	g.extend(came, max(granted, lease))
	return granted
}

// extend allows for clocks that differ in rate by a fifth.
func (g *Grants) extend(from duty.Moment, length time.Duration) {
	g.until = max(g.until, from+duty.Moment(length*5/4))
}

// Outlast waits until only this epoch can have a lease from the seat. It returns false if ctx ends first.
func (g *Grants) Outlast(ctx context.Context, epoch wal.Epoch) bool {
	for left := g.enter(epoch); left > 0; left = g.enter(epoch) {
		if !chans.Sleep(ctx, left) {
			return false
		}
	}
	return true
}

// enter makes the grants an epoch's, or says how long those of another still last.
func (g *Grants) enter(epoch wal.Epoch) (left time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.epoch == epoch {
		return 0
	}
	if left = time.Duration(g.until - duty.Now()); left <= 0 {
		g.epoch = epoch
	}
	return left
}
