package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
)

// rivals are the routers of other zones that one comparison may ask. Each question costs both ends a TLS handshake.
type rivals struct {
	inZone [topology.Zones][]topology.Process
	// ask gives zero for one that doesn't answer before ctx ends.
	ask func(context.Context, topology.Process) admin.Fitness
}

// drawRivals takes a few routers of each zone but one.
func drawRivals(routers []topology.Process, but topology.Zone, ask func(context.Context, topology.Process) admin.Fitness) rivals {
	r := rivals{ask: ask}
	for _, drawn := range rand.Perm(len(routers)) {
		if p := routers[drawn]; p.Zone != but && len(r.inZone[p.Zone]) < sampled {
			r.inZone[p.Zone] = append(r.inZone[p.Zone], p)
		}
	}
	return r
}

// askOne asks any of them, and soon gives up, since the rest are yet to be asked.
func (r rivals) askOne(ctx context.Context) admin.Fitness {
	all := slices.Concat(r.inZone[:]...)
	if len(all) == 0 {
		return admin.Fitness{}
	}
	ctx, cancel := context.WithTimeout(ctx, recompare/4)
	defer cancel()
	return r.ask(ctx, all[rand.N(len(all))])
}

// askAll returns the most primaries that one reaches, and the greatest lag, which is zero unless one of them is ready in each zone.
func (r rivals) askAll(ctx context.Context) (most admin.Fitness) {
	ctx, cancel := context.WithTimeout(ctx, recompare)
	defer cancel()
	var answers [topology.Zones][sampled]admin.Fitness
	var asking sync.WaitGroup
	for zone, routers := range r.inZone {
		for i, p := range routers {
			asking.Go(func() { answers[zone][i] = r.ask(ctx, p) })
		}
	}
	asking.Wait()
	everywhere := true
	for zone := range answers {
		var lag time.Duration
		for _, answer := range answers[zone] {
			lag, most.Primaries = max(lag, answer.Lag), max(most.Primaries, answer.Primaries)
		}
		most.Lag, everywhere = max(most.Lag, lag), everywhere && (lag > 0 || len(r.inZone[zone]) == 0)
	}
	if !everywhere {
		most.Lag = 0
	}
	return most
}

// askAgain is for a router that was lately no slower than the rest. One ready rival that is about as slow shows that it still isn't.
func (r rivals) askAgain(ctx context.Context, own time.Duration) admin.Fitness {
	if one := r.askOne(ctx); one.Lag > 0 && !fleet.ClearlySlower(own, one.Lag) {
		return one
	}
	return r.askAll(ctx)
}
