package router

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
// are slow or busy alike, or a zone is lost already, all stay. One that can't reach a
// live primary steps aside for a ready router that reaches more, so one always stays.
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

// fitness is this router's as others may count on it.
func (r *readiness) fitness() admin.Fitness {
	if r.ready() != nil {
		return admin.Fitness{}
	}
	primaries, _ := r.nodes.Reach()
	return admin.Fitness{Lag: r.nodes.LagAtWorst(), Primaries: primaries}
}

func (r *readiness) run(ctx context.Context) {
	var others admin.Fitness
	var compared, worse time.Time
	for ticker := pulse.NewTicker(ctx, compareInterval); chans.Await(ctx, ticker.C); {
		if time.Since(worse) > asideTime && r.aside.Swap(nil) != nil {
			r.log.Info("ready again")
		}
		own, stale := r.nodes.Lag(), time.Since(compared) > recompare
		_, stranded := r.nodes.Reach()
		news := r.aside.Load() == nil && others.Lag > 0 && fleet.ClearlySlower(own, others.Lag)
		if !stranded && !fleet.ClearlySlower(own, 0) || !stale && !news {
			continue
		}
		routine := !news && !stranded && r.aside.Load() == nil && time.Since(compared) < 2*recompare
		others, compared = r.askOthers(ctx, own, routine), time.Now()
		if why := r.compare(own, others); why != nil {
			if worse = time.Now(); r.aside.Swap(&why) == nil {
				r.log.Warn("not ready", "why", why)
			}
		}
	}
}

// compare says why the other routers would serve better, if they would. Own is this one's lag from before they were asked.
func (r *readiness) compare(own time.Duration, others admin.Fitness) error {
	if primaries, stranded := r.nodes.Reach(); stranded && others.Primaries > primaries {
		return fmt.Errorf("this router reaches %d primaries, and one in another zone reaches %d", primaries, others.Primaries)
	}
	// Lag that rises or falls everywhere at once must not look like a difference.
	if own = min(own, r.nodes.Lag()); others.Lag == 0 || !fleet.ClearlySlower(own, others.Lag) {
		return nil
	}
	return fmt.Errorf("this router is slow or overloaded: its pings to other zones take %s, and those of routers there %s",
		own.Round(time.Millisecond), others.Lag.Round(10*time.Microsecond))
}

// askOthers compares in full, unless that is only routine: the last comparison is recent, and nothing has spoken against this router since.
func (r *readiness) askOthers(ctx context.Context, own time.Duration, routine bool) admin.Fitness {
	drawn := drawRivals(r.nodes.Topology().RoutersInService(), r.nodes.Zone(), r.ask)
	if routine {
		return drawn.askAgain(ctx, own)
	}
	return drawn.askAll(ctx)
}

func (r *readiness) ask(ctx context.Context, p topology.Process) admin.Fitness {
	account, err := admin.AskAccount(ctx, r.endpoint, p.Address, p.Name)
	if err != nil {
		return admin.Fitness{}
	}
	return account.Fitness
}
