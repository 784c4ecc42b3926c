package door

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

const (
	// A failed link is tried again after firstRedial, and then ever later up to lastRedial.
	firstRedial, lastRedial = 20 * time.Millisecond, 250 * time.Millisecond
	// greetingTimeout bounds a link's handshake, and then the wait for its first status.
	greetingTimeout = 3 * time.Second
)

// zoneLinks chooses the routers of one zone that the door is linked to.
type zoneLinks struct {
	door *Door
	zone string

	mu    sync.Mutex
	taken map[string]bool
	// preferred is the router for the next link, if the scout has found one.
	preferred Router
}

// keepLinks links to each zone, from when it has a router.
func (d *Door) keepLinks(ctx context.Context, tasks *sync.WaitGroup) {
	linked := map[string]bool{}
	for awake := true; awake && len(linked) < topology.Zones; awake = chans.Sleep(ctx, time.Second) {
		for _, r := range d.directory.list() {
			if linked[r.Zone] {
				continue
			}
			linked[r.Zone] = true
			z := &zoneLinks{door: d, zone: r.Zone, taken: map[string]bool{}}
			tasks.Go(func() { z.scout(ctx) })
			for range d.LinksPerZone {
				tasks.Go(func() { z.keepOne(ctx, tasks) })
			}
		}
	}
}

// keepOne keeps one link, and makes the next as soon as that is retired.
func (z *zoneLinks) keepOne(ctx context.Context, tasks *sync.WaitGroup) {
	for wait := time.Duration(0); chans.Sleep(ctx, wait); {
		r, found := z.take()
		if !found {
			wait = time.Second
			continue
		}
		began := time.Now()
		if t := z.door.dial(ctx, r); t != nil {
			t.replaceable = z.hasSpare
			tasks.Go(func() { z.door.run(ctx, t) })
			chans.Await(ctx, t.retired)
		}
		z.release(r)
		if wait = min(max(2*wait, firstRedial), lastRedial); time.Since(began) > lastRedial {
			wait = 0
		}
	}
}

// free lists the zone's routers that have no link. The caller holds mu.
func (z *zoneLinks) free() []Router {
	return slices.DeleteFunc(z.door.directory.list(), func(r Router) bool { return r.Zone != z.zone || z.taken[r.Name] })
}

func (z *zoneLinks) hasSpare() bool {
	_, found := z.anySpare()
	return found
}

// anySpare finds a router that no link has or waits for.
func (z *zoneLinks) anySpare() (r Router, found bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if free := z.free(); len(z.taken) == z.door.LinksPerZone && len(free) > 0 {
		return free[rand.N(len(free))], true
	}
	return r, false
}

func (z *zoneLinks) prefer(r Router) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.preferred = r
}

func (z *zoneLinks) take() (r Router, found bool) {
	z.mu.Lock()
	defer z.mu.Unlock()
	free := z.free()
	if len(free) == 0 {
		return r, false
	}
	r, z.preferred = z.preferred, Router{}
	if !slices.Contains(free, r) {
		r = free[rand.N(len(free))]
	}
	z.taken[r.Name] = true
	return r, true
}

func (z *zoneLinks) release(r Router) {
	z.mu.Lock()
	defer z.mu.Unlock()
	delete(z.taken, r.Name)
}

func (d *Door) dial(ctx context.Context, r Router) *trunk {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	conn, err := d.Dial(ctx, r)
	if err != nil {
		err = fmt.Errorf("link to %s: %w", r.Name, err)
		if d.lastFailure.Swap(&err) == nil {
			d.Log.Warn("cannot reach a router", "err", err)
		}
		return nil
	}
	return newTrunk(r, link.NewShared(conn))
}

// run uses a link from its first status until its end, and then finds its sessions other routers.
func (d *Door) run(ctx context.Context, t *trunk) {
	defer t.retire()
	defer link.CloseWith(ctx, t.conn)()
	greeting := time.AfterFunc(greetingTimeout, func() { t.conn.Fail(link.ErrSilent) })
	t.conn.Ping()
	t.conn.Fail(t.read(&d.directory, sync.OnceFunc(func() {
		greeting.Stop()
		d.changeTrunks(func(all []*trunk) []*trunk { return append(all, t) })
		d.lastFailure.Store(nil)
		d.Log.Debug("linked to a router", "router", t.Name)
	})))
	greeting.Stop()
	d.changeTrunks(func(all []*trunk) []*trunk {
		return slices.DeleteFunc(all, func(other *trunk) bool { return other == t })
	})
	sessions := t.end()
	if len(sessions) > 0 && ctx.Err() == nil {
		d.Log.Warn("lost a router", "router", t.Name, "sessions", len(sessions), "err", t.conn.Err())
	}
	for _, s := range sessions {
		s.lose(t, anyCost)
	}
}

func (d *Door) changeTrunks(change func([]*trunk) []*trunk) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trunks.Store(new(change(slices.Clone(*d.trunks.Load()))))
}
