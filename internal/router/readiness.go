package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/pulse"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
)

const (
	compareInterval = 100 * time.Millisecond
	// Others' lag is asked for again after this long, or sooner if this router's has clearly risen past it.
	recompare = time.Second
	// asideTime outlasts the relief that a router feels as soon as its clients have gone.
	asideTime = 5 * time.Second
	// sampled is how many routers of a zone are asked. A large fleet always has a few idle ones, such as
	// those that have just come back, and beside one of those any router that is in use looks slow.
	sampled = 4
)

var errFading = errors.New("this router has just stopped hearing from the other zones")

// readiness says whether clients should be on this router. A slow one steps aside
// only for ready routers in both other zones that are clearly quicker. So when all
// are slow or busy alike, or a zone is lost already, all stay.
type readiness struct {
	nodes    *fleet.Fleet
	endpoint *link.Endpoint
	log      *slog.Logger
	aside    atomic.Pointer[error]
}

func (r *readiness) ready() error {
	if err := context.Cause(r.nodes.Contact()); err != nil {
		return err
	}
	// A front door takes a while to act. It should have, by the time that this router refuses clients.
	if r.nodes.Fading() {
		return errFading
	}
	if why := r.aside.Load(); why != nil {
		return *why
	}
	return nil
}

// lag is this router's as others may count on it, or zero.
func (r *readiness) lag() time.Duration {
	if r.ready() != nil {
		return 0
	}
	return r.nodes.LagAtWorst()
}

func (r *readiness) run(ctx context.Context) {
	var others time.Duration
	var compared, slower time.Time
	for ticker := pulse.NewTicker(ctx, compareInterval); chans.Await(ctx, ticker.C); {
		if time.Since(slower) > asideTime && r.aside.Swap(nil) != nil {
			r.log.Info("ready again")
		}
		own, stale := r.nodes.Lag(), time.Since(compared) > recompare
		news := r.aside.Load() == nil && others > 0 && fleet.ClearlySlower(own, others)
		if !fleet.ClearlySlower(own, 0) || (!stale && !news) {
			continue
		}
		others, compared = r.othersLag(ctx), time.Now()
		// Lag that rises or falls everywhere at once must not look like a difference.
		if own = min(own, r.nodes.Lag()); others == 0 || !fleet.ClearlySlower(own, others) {
			continue
		}
		why := fmt.Errorf("this router is slow or overloaded: its pings to other zones take %s, and those of routers there %s",
			own.Round(time.Millisecond), others.Round(10*time.Microsecond))
		if slower = time.Now(); r.aside.Swap(&why) == nil {
			r.log.Warn("not ready", "why", why)
		}
	}
}

// othersLag asks a few routers in each other zone, and returns the greatest lag. That is
// zero unless one of them is ready in each zone.
func (r *readiness) othersLag(ctx context.Context) (most time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, recompare)
	defer cancel()
	var inZone [topology.Zones][]topology.Process
	for _, p := range r.nodes.Topology().Processes() {
		if p.Kind == topology.RouterKind && p.Zone != r.nodes.Zone() {
			inZone[p.Zone] = append(inZone[p.Zone], p)
		}
	}
	var lags [topology.Zones][sampled]time.Duration
	var asking sync.WaitGroup
	for zone, routers := range inZone {
		for i, drawn := range rand.Perm(len(routers))[:min(len(routers), sampled)] {
			asking.Go(func() {
				p := routers[drawn]
				if account, err := admin.AskAccount(ctx, r.endpoint, p.Address, p.Name); err == nil {
					lags[zone][i] = account.Lag
				}
			})
		}
	}
	asking.Wait()
	for zone := range lags {
		lag := slices.Max(lags[zone][:])
		if lag == 0 && len(inZone[zone]) > 0 {
			return 0
		}
		most = max(most, lag)
	}
	return most
}
