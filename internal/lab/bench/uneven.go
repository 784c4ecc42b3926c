package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"time"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/thief"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/topology"
)

// The uneven fleet is a rented one in small (journal/decisions/uneven.md). Every host withholds some CPU, and one
// withholds most. After --duration of that, another zone is cut off. Each fault has another slow machine.

const (
	unevenFleet         = "uneven"
	mostMachinesPerZone = 4
	// The round trips between zones a and b, a and c, and b and c.
	nearestZones, fartherZones, farthestZones = 3 * time.Millisecond, 6 * time.Millisecond, 10 * time.Millisecond
	// headlinersPerShard keeps one hot event from making its machine the slow one.
	headlinersPerShard = 5
	// zoneDownTime has a second half in which the failover's own backlog is gone.
	zoneDownTime = 8 * time.Second
	// unevenLoad leaves room for what the hosts withhold.
	unevenLoad = 0.5
)

var (
	slowMachine  = stallRows{longest: []*row{{name: "a slow machine: worst, ms", worst: true}}}
	slowAndDown  = faultRows("and a zone down", 1000)
	leftUnserved = &row{name: "  late, unserved, %", target: target{atMost, 2, false}, worst: true}
	othersP99    = &row{name: "  late, other shards' p99, ms", target: target{under, 150, false}, worst: true}
)

// unevenRouters are 30 for eight cores. Two cores keep up with only one in each zone.
func (t *trial) unevenRouters() int {
	return topology.Zones * max(t.cores.generator.Count()*3/2-2, 1)
}

// unevenPool is one pool for all shards, which holds 70 ms of the traffic.
func unevenPool(rate int) int { return max(rate*70/1000, 32) }

func (t *trial) uneven(ctx context.Context) (err error) {
	host, err := thief.Start(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()
	return t.sellThroughDoor(ctx, unevenLoad, func(o *ordeal) error {
		for o.turn = range t.Faults {
			if err := o.slowThenDown(ctx, host); err != nil {
				return err
			}
		}
		return nil
	})
}

func (o *ordeal) slowThenDown(ctx context.Context, host *thief.Thief) error {
	t, zone := o.trial, (o.turn+1)%topology.Zones
	nth := o.turn / 2 % len(t.machines[zone])
	slow, lost := &t.machines[zone][nth], "zone:"+zoneName(zone+2-o.turn%2)
	o.begin("even", longestHealthy)
	if err := cmp.Or(t.spreadZones(ctx), t.withhold(host, o.turn, nil), sleep(ctx, settling)); err != nil {
		return err
	}
	o.begin(fmt.Sprint(zoneName(zone), nth, " is slow"), slowMachine)
	if err := cmp.Or(t.withhold(host, o.turn, slow), sleep(ctx, t.Duration)); err != nil {
		return err
	}
	o.begin(lost, slowAndDown)
	o.phases[len(o.phases)-1].more = func(from, until time.Duration) { o.reportLate(slow, (from+until)/2, until) }
	if _, err := t.ours.apply(ctx, dev.Cut, lost); err != nil {
		return err
	}
	if err := sleep(ctx, zoneDownTime); err != nil {
		return err
	}
	o.begin("its return", stallRows{})
	if _, err := t.ours.apply(ctx, dev.Heal, "zone:a", "zone:b", "zone:c"); err != nil {
		return err
	}
	if err := cmp.Or(t.withhold(host, o.turn, nil), t.ours.AwaitWhole(ctx)); err != nil || o.turn == t.Faults-1 {
		return err
	}
	return t.sendHome(ctx)
}

// spreadZones moves zone c away from the other two, until the next Heal.
func (t *trial) spreadZones(ctx context.Context) error {
	for zone, roundTrip := range map[string]time.Duration{"zone:a": fartherZones, "zone:b": farthestZones} {
		slow := dev.Request{Action: dev.Slow, Targets: []string{"zone:c"}, Peers: []string{zone}, Delay: (roundTrip - nearestZones) / 2}
		if _, err := t.ours.Apply(ctx, slow); err != nil {
			return err
		}
	}
	return nil
}

// withhold draws a share for each machine but the slow one, with a median of a tenth. A turn always draws the same.
func (t *trial) withhold(host *thief.Thief, turn int, slow *dev.Machine) (err error) {
	const median, spread, most = 0.1, 0.6, 0.3
	random := rand.New(rand.NewPCG(uint64(turn), 0))
	for _, machines := range t.machines {
		for i := range machines {
			machine, share := &machines[i], min(median*math.Exp(spread*random.NormFloat64()), most, t.Stolen)
			if machine == slow {
				share = t.Stolen
			}
			for _, core := range listCores(&machine.Cores) {
				err = cmp.Or(err, host.Take(core, share))
			}
			if next := machine.StolenFile + ".next"; machine.StolenFile != "" {
				err = cmp.Or(err, os.WriteFile(next, fmt.Append(nil, share), 0o600), os.Rename(next, machine.StolenFile))
			}
		}
	}
	return err
}

// reportLate tells whether the fleet kept up, and how checkouts fared on shards with no seat on the slow machine.
func (o *ordeal) reportLate(slow *dev.Machine, from, until time.Duration) {
	touched := map[int64]bool{}
	for _, event := range o.history.Final {
		for zone := range topology.Zone(topology.Zones) {
			touched[event.Event] = touched[event.Event] || o.trial.seatsMachine(event.Shard, zone) == slow
		}
	}
	p99 := func(onSlow bool) float64 {
		return millis(o.history.Measure(func(r *onsale.Request) bool {
			return from <= r.Due && r.Due < until && touched[r.Event] == onSlow
		}).Checkouts.P99)
	}
	offered := o.due(from, until).All
	served := o.history.Measure(func(r *onsale.Request) bool { return from <= r.End() && r.End() < until }).All.Served
	unserved := 100 * max(1-ratio(float64(served), float64(offered.Served+offered.GaveUp)), 0)
	o.trial.say("  its second half: %.0f served a second; p99 %.0f ms with a seat on the slow machine, and %.0f without",
		float64(served)/(until-from).Seconds(), p99(true), p99(false))
	o.trial.note(leftUnserved, unserved)
	o.trial.note(othersP99, p99(false))
}
