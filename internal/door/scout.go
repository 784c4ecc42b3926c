package door

import (
	"context"
	"math/rand/v2"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/door/protocol"
	"zoneproof/internal/link"
)

const (
	// scoutInterval is the mean time between two looks at a zone's other routers.
	scoutInterval = 4 * time.Second
	// fewerDoors makes a router worth changing to. A difference of one may be another door's look.
	fewerDoors = 2
)

// scout evens out the doors of a zone's routers. Random choices leave some with twice the mean,
// and after a zone's return the first few to answer would have them all.
func (z *zoneLinks) scout(ctx context.Context) {
	for chans.Sleep(ctx, rand.N(2*scoutInterval)) {
		crowded := z.mostCrowded()
		if crowded == nil || crowded.status.Load().Doors <= fewerDoors {
			continue
		}
		r, found := z.anySpare()
		if !found {
			continue
		}
		if theirs := z.door.glance(ctx, r); theirs != nil && theirs.Fitness == protocol.Ready && theirs.Doors+fewerDoors <= crowded.status.Load().Doors {
			z.prefer(r)
			crowded.retire()
		}
	}
}

// mostCrowded is nil unless all of the zone's links are well, and none is on its way out.
func (z *zoneLinks) mostCrowded() (most *trunk) {
	for _, t := range *z.door.trunks.Load() {
		switch {
		case t.Zone != z.zone:
		case z.door.rank(t) > ready:
			return nil
		case most == nil || t.status.Load().Doors > most.status.Load().Doors:
			most = t
		}
	}
	return most
}

// glance returns a router's first status, or nil.
func (d *Door) glance(ctx context.Context, r Router) *protocol.Status {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	conn, err := d.Dial(ctx, r)
	if err != nil {
		return nil
	}
	t := newTrunk(r, link.NewShared(conn))
	defer link.CloseWith(ctx, t.conn)()
	_ = t.read(&d.directory, cancel) // which that status ends
	return t.status.Load()
}
