package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/topology"
)

const rotaKey = "rota"

// Leader is an instance during one term as the active one. Its writes to etcd
// fail once the term is over.
type Leader struct {
	*Plane
	store
	versions versions
	holds    holds
	// spreading is what spreadKey holds.
	spreading atomic.Bool
}

// lead acts until ctx ends.
func (p *Plane) lead(ctx context.Context, s store) error {
	l := &Leader{Plane: p, store: s, holds: holds{log: p.Process.Log, byTopic: map[string][]string{}}}
	var rota decide.Rota
	if _, err := l.Load(ctx, rotaKey, &rota); err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	var spreading bool
	if _, err := l.Load(ctx, spreadKey, &spreading); err != nil && !errors.Is(err, errDamaged) {
		return err
	}
	l.spreading.Store(spreading)
	records, err := l.loadFailovers(ctx)
	if err != nil {
		return err
	}
	p.history.add(records...)
	p.Process.Log.Info("this instance is active")
	p.leader.Store(l)
	defer p.leader.Store(nil)

	var tasks sync.WaitGroup
	tasks.Go(func() { l.keepHistory(ctx, records) })
	tasks.Go(func() { l.watchMembers(ctx) })
	tasks.Go(func() { l.planFailovers(ctx, decide.NewPlanner(p.options.Drills, rota, time.Now())) })
	tasks.Go(func() { p.eachSurvey(ctx, func(seen *survey) { l.moveSeats(ctx, seen) }) })
	for _, extension := range p.options.Extensions {
		if extension.Lead != nil {
			tasks.Go(func() { extension.Lead(ctx, l) })
		}
	}
	tasks.Wait()
	return context.Cause(ctx)
}

func (l *Leader) planFailovers(ctx context.Context, planner *decide.Planner) {
	l.eachSurvey(ctx, func(seen *survey) {
		for ctx.Err() == nil && l.planFailover(ctx, planner, seen) {
			seen = l.survey(ctx)
		}
	})
}

// planFailover returns true if it moved a primary.
func (l *Leader) planFailover(ctx context.Context, planner *decide.Planner, seen *survey) bool {
	job, err := l.anyJob(ctx)
	// An instance that has just started may not have heard of a pause yet.
	if err != nil || !l.versions.settledAt(seen.Topology) {
		return false
	}
	var hold string
	due := seen.Together(func(w decide.World) (next *decide.Failover) {
		next, hold = planner.Next(w, job)
		return next
	})
	if stuck := seen.Undrained(); len(due) > 0 {
		hold = ""
	} else if len(stuck) > 0 {
		hold = fmt.Sprintf("shards %v cannot be drained yet: each must be whole, and have an undrained seat", stuck)
	}
	l.holds.set("failovers", hold)
	began := time.Now()
	errs := l.switchTogether(ctx, due)
	for i, f := range due {
		planner.Tried(f, began, errs[i] == nil)
		if errs[i] != nil && ctx.Err() == nil {
			l.Process.Log.Warn("a planned failover did not finish", "shard", f.Shard, "reason", f.Reason, "err", errs[i])
		}
	}
	return slices.Contains(errs, nil) && l.Save(ctx, rotaKey, planner.Rota) == nil
}

// switchTogether returns each failover's error.
func (l *Leader) switchTogether(ctx context.Context, all []decide.Failover) []error {
	errs := make([]error, len(all))
	var switching sync.WaitGroup
	for i, f := range all {
		switching.Go(func() { errs[i] = l.Switchover(ctx, f.Shard, f.To, f.Reason) })
	}
	switching.Wait()
	return errs
}

// Switchover hands a shard to a zone, and returns once the new primary serves.
func (l *Leader) Switchover(ctx context.Context, shard int, to topology.Zone, reason api.Reason) error {
	// An instance that was frozen finds out here that it has been replaced.
	if _, err := l.do(ctx); err != nil {
		return err
	}
	ending := turn{shard, l.fleet.Shard(shard).Epoch}
	l.history.asked.Store(ending, reason)
	_, err := admin.HandOver(ctx, l.fleet, shard, &to)
	if l.fleet.Shard(shard).Epoch == ending.epoch {
		l.history.asked.Delete(ending)
	}
	return err
}

// Evacuate moves every primary out of a zone, evenly. It may be called again
// after an error.
func (l *Leader) Evacuate(ctx context.Context, zone topology.Zone, reason api.Reason) error {
	for {
		seen := l.survey(ctx)
		next, left := seen.Evacuate(zone, reason)
		switch {
		case left == 0:
			return nil
		case len(next) == 0:
			return fmt.Errorf("%d shards cannot leave zone %s yet: each must be whole, and have an undrained seat", left, seen.Topology.Zones[zone])
		}
		if err := cmp.Or(l.switchTogether(ctx, next)...); err != nil {
			return err
		}
	}
}

// errOutdated drops a decision that was made on a survey of an earlier topology.
var errOutdated = errors.New("the topology has changed")

// moveSeats also keeps the fleet and etcd at one version, as every Publish does.
func (l *Leader) moveSeats(ctx context.Context, seen *survey) {
	job, err := l.anyJob(ctx)
	if err != nil {
		return
	}
	world := seen.World
	if world.Keyless, err = l.findKeyless(ctx, seen); err == nil {
		world.Abandoned, err = l.loadAbandoned(ctx, seen.Topology)
	}
	if err != nil {
		l.holds.set("moves", "no seat can move: "+err.Error())
		return
	}
	var waiting []string
	var spreading decide.Spreading
	published, err := l.Publish(ctx, func(next *topology.Topology) (err error) {
		if next.Parent != seen.Topology.Digest() {
			return errOutdated
		}
		// Just after a move begins, a survey may still have heard the old seat.
		if l.versions.heldSince(seen.Now.Add(-surveyInterval)) {
			seen.EndMoves(next)
		}
		if job == "" {
			waiting = world.StartMoves(next, seen.silence, l.options.Pace)
			spreading, err = l.spreadSeats(ctx, world, next)
		}
		return err
	})
	switch {
	case errors.Is(err, errOutdated) || ctx.Err() != nil:
	case err != nil:
		l.holds.set("moves", "the topology cannot change: "+err.Error())
	default:
		l.holds.set("moves", append(waiting, spreading.Hold)...)
		l.logMoves(seen.Topology, published)
		if f := spreading.First; f != nil {
			if err := l.Switchover(ctx, f.Shard, f.To, f.Reason); err != nil && ctx.Err() == nil {
				l.holds.set("moves", append(waiting, fmt.Sprintf("a seat of shard %d cannot move until it has handed over: %v", f.Shard, err))...)
			}
		}
	}
}

func (l *Leader) logMoves(before, after *topology.Topology) {
	for i, now := range after.Shards[:len(before.Shards)] {
		was := before.Shards[i]
		switch {
		case now.Seats != was.Seats:
			seat := now.Seats[now.Move.Zone]
			l.Process.Log.Info("moving a seat", "node", after.NodeName(i, now.Move.Zone), "from", now.Move.From, "to", seat.Machine, "incarnation", seat.Incarnation)
		case now.Move != was.Move:
			l.Process.Log.Info("moved a seat", "node", after.NodeName(i, was.Move.Zone))
		}
	}
}

// keepHistory copies to etcd the failovers that it lacks, and drops the oldest there.
func (l *Leader) keepHistory(ctx context.Context, stored []api.Failover) {
	saved := map[turn]bool{}
	for _, f := range stored {
		saved[turnOf(f)] = true
	}
	for chans.Sleep(ctx, surveyInterval) {
		records, kept, grew := l.history.recent(), map[turn]bool{}, false
		for _, f := range records {
			if !saved[turnOf(f)] && l.Save(ctx, failoverKey(f), f) == nil {
				saved[turnOf(f)], grew = true, true
			}
			kept[turnOf(f)] = saved[turnOf(f)]
		}
		if saved = kept; grew && len(records) == keptFailovers {
			_ = l.dropFailoversBefore(ctx, records[0]) // the next failover tries again
		}
	}
}

// holds collects what the active instance is waiting for, and logs each when it begins.
type holds struct {
	log     *slog.Logger
	mu      sync.Mutex
	byTopic map[string][]string
}

func (h *holds) set(topic string, reasons ...string) {
	reasons = slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" })
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, reason := range reasons {
		if !slices.Contains(h.byTopic[topic], reason) {
			h.log.Info("waiting", "why", reason)
		}
	}
	h.byTopic[topic] = reasons
}

func (h *holds) list() (all []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, topic := range slices.Sorted(maps.Keys(h.byTopic)) {
		all = append(all, h.byTopic[topic]...)
	}
	return all
}
