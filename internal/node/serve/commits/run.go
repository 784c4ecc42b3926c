package commits

import (
	"context"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
)

// run is a request with several keys, while it is in PostgreSQL. It may take a snapshot at any time,
// and has not waited for the parts that overtake it. So it would miss such a part under one key, and could
// yet see, under another, a commit by someone who had seen that part's transaction on another shard.
type run struct {
	order *Order
	uses  footprint.Footprint
	// abort is nil under a stamp. That orders the parts, so only commits on this shard alone wait for the run.
	abort func()
}

// followPatience is how long a decided commit waits for a run, whose own wait may be part of a cycle.
const followPatience = time.Second

// overtaking lasts until its part is finished or its run has ended.
type overtaking struct {
	part *part
	run  *run
	over chan struct{}
}

// beginRun starts one. It must come before the request's arrive.
func (o *Order) beginRun(uses *footprint.Footprint, abort func()) *run {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := &run{order: o, uses: *uses, abort: abort}
	o.runs[r] = struct{}{}
	return r
}

// beginStampedRun starts one whose waits are over. The parts that are left have later stamps, so it will miss them.
func (o *Order) beginStampedRun(uses *footprint.Footprint) *run {
	r := o.beginRun(uses, nil)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.parts {
		if p.concerns(uses) {
			o.overtakings = append(o.overtakings, overtaking{p, r, make(chan struct{})})
		}
	}
	return r
}

// end does nothing to nil.
func (r *run) end() {
	if r != nil {
		r.order.mu.Lock()
		defer r.order.mu.Unlock()
		delete(r.order.runs, r)
		r.order.endOvertakings(func(v overtaking) bool { return v.run == r })
	}
}

// overtake takes a part that has just been prepared.
func (o *Order) overtake(p *part) {
	p.follows = slices.DeleteFunc(o.ahead(&p.changes), func(v overtaking) bool { return v.run.abort == nil })
	for r := range o.runs {
		if p.concerns(&r.uses) {
			o.overtakings = append(o.overtakings, overtaking{p, r, make(chan struct{})})
		}
	}
}

func (o *Order) endOvertakings(match func(overtaking) bool) {
	o.overtakings = slices.DeleteFunc(o.overtakings, func(v overtaking) bool {
		if !match(v) {
			return false
		}
		close(v.over)
		return true
	})
}

// ahead lists the overtakings of the runs that share a key with a commit.
func (o *Order) ahead(used *footprint.Footprint) (ahead []overtaking) {
	for _, v := range o.overtakings {
		if v.run.uses.Overlaps(used) && v.part.concerns(&v.run.uses) {
			v.part.awaited, ahead = true, append(ahead, v)
		}
	}
	return ahead
}

// outlast is follow for a part. That waits as it is finished, since two could wait for each other as they prepare.
func (o *Order) outlast(ctx context.Context, p *part) error {
	if len(p.follows) == 0 {
		return nil
	}
	o.mu.Unlock()
	defer o.mu.Lock()
	deadline := time.Now().Add(followPatience)
	for _, v := range p.follows {
		if !chans.SleepUnless(ctx, time.Until(deadline), v.over) {
			return ctx.Err()
		}
		if !chans.Closed(v.over) {
			v.run.abort()
		}
	}
	return nil
}

// follow returns the wait of a commit on this shard alone for what is ahead of it, or nil if nothing is.
func (o *Order) follow(used *footprint.Footprint) Wait {
	if o.pending.Load() == 0 {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	ahead := o.ahead(used)
	if ahead == nil {
		return nil
	}
	return func() <-chan struct{} {
		if ahead = slices.DeleteFunc(ahead, func(v overtaking) bool { return chans.Closed(v.over) }); len(ahead) > 0 {
			return ahead[0].over
		}
		return nil
	}
}

// then returns the wait for both. Either may be nil.
func (w Wait) then(other Wait) Wait {
	switch {
	case w == nil:
		return other
	case other == nil:
		return w
	}
	return func() <-chan struct{} {
		if next := w(); next != nil {
			return next
		}
		return other()
	}
}
