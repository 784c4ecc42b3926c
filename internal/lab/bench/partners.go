package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

// Slow partners beside a pool that is mostly in use (journal/decisions/pools.md). The zones are as far apart
// as a rented fleet's crossings make them, so that the pool runs out long before the cores do.

const (
	slowPartners = "slow-partners"
	// The seats of one shard in partnersShare are partnersTrip apart.
	partnersShare, partnersTrip = 8, 500 * time.Millisecond
	fleetTrip                   = 20 * time.Millisecond
	// partnersEvents for each shard leave no row hot.
	partnersEvents = 24
)

var (
	beforePartners = stallRows{longest: []*row{{name: "before slow partners: worst, ms", worst: true}}}
	besidePartners = &row{name: "beside them: other shards' p99, ms", worst: true}
	behindPartners = &row{name: "  their own longest, ms", worst: true}
)

// partnersPool holds 40 ms of the traffic, of which the sale needs two thirds.
func partnersPool(rate int) int { return rate * 40 / 1000 }

func (t *trial) slowPartners(ctx context.Context) error {
	return t.sellThroughDoor(ctx, usualLoad, func(o *ordeal) error {
		o.begin("before", beforePartners)
		if err := cmp.Or(t.keepApart(ctx, "zone:", fleetTrip), sleep(ctx, settling)); err != nil {
			return err
		}
		for shard := 1; shard < t.shards; shard += partnersShare {
			if err := t.keepApart(ctx, fmt.Sprint("node:", shard), partnersTrip); err != nil {
				return err
			}
		}
		o.begin("slow partners", stallRows{})
		o.phases[len(o.phases)-1].more = o.reportPartners
		err := sleep(ctx, 2*t.Duration)
		o.begin("after", stallRows{})
		_, undone := t.ours.apply(ctx, dev.Heal, "zone:a", "zone:b", "zone:c")
		return cmp.Or(err, undone, sleep(ctx, settling))
	})
}

// keepApart adds to the round trips between the three targets whose names are a prefix and a zone.
func (t *trial) keepApart(ctx context.Context, prefix string, trip time.Duration) error {
	all := []string{prefix + "a", prefix + "b", prefix + "c"}
	for i := range all[1:] {
		if _, err := t.ours.Apply(ctx, dev.Request{Action: dev.Slow, Targets: all[i : i+1], Peers: all[i+1:], Delay: trip / 2}); err != nil {
			return err
		}
	}
	return nil
}

func (o *ordeal) reportPartners(from, until time.Duration) {
	slowed := map[int64]bool{}
	for _, event := range o.history.Final {
		slowed[event.Event] = event.Shard%partnersShare == 1
	}
	due := func(from time.Duration, slow bool) onsale.Latency {
		return o.history.Measure(func(r *onsale.Request) bool { return from <= r.Due && r.Due < until && slowed[r.Event] == slow }).Checkouts
	}
	others, own := due(from, false), due(from, true)
	o.trial.say("  other shards: median %.0f ms, p99 %.0f, and %.0f in the second half. Their own: median %.0f, longest %.0f",
		millis(others.P50), millis(others.P99), millis(due((from+until)/2, false).P99), millis(own.P50), millis(own.Max))
	o.trial.note(besidePartners, millis(others.P99))
	o.trial.note(behindPartners, millis(own.Max))
}
