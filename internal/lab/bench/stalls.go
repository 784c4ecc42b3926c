package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/onsale"
)

const (
	// settling is how long after a fault the p99 starts to count.
	settling = 2 * time.Second
	// calmLoad is the share of capacity that must cause no failover.
	calmLoad = 0.8
	// longestSale bounds the memory of a history.
	longestSale = time.Minute
	// A page of ballast holds one row, so that its WAL and change log take little of the disk.
	ballastRow, ballastPage = 500, 8192 // bytes
)

// episode is a sale with a fault in it. Its times are from the sale's start.
type episode struct {
	*sale
	healthy, struck, undone, whole time.Duration
}

func (e episode) beforeFault() *onsale.Report {
	return e.history.Measure(func(r *onsale.Request) bool { return e.healthy <= r.Due && r.End() < e.struck })
}

// fault strikes, and returns what undoes it.
type fault func(*sale) (undo func() error, _ error)

// endure runs a sale that is healthy for a while, has a fault for a while, and lasts until the cluster is whole.
// Its buyers use all the routers but those given.
func (t *trial) endure(ctx context.Context, prepare func(*sale) error, strike fault, avoided ...string) (e episode, _ error) {
	config, err := t.loaded(ctx, usualLoad)
	if err != nil {
		return e, err
	}
	config.URLs = slices.DeleteFunc(slices.Clone(config.URLs), func(url string) bool { return slices.Contains(avoided, url) })
	e.sale, err = t.during(ctx, config, func(s *sale) error {
		if err := prepare(s); err != nil {
			return err
		}
		if err := sleep(ctx, warmUp+t.Duration); err != nil {
			return err
		}
		e.struck = s.now()
		e.healthy = e.struck - t.Duration
		undo, err := strike(s)
		if err != nil {
			return err
		}
		e.undone, err = t.sitOut(ctx, s, undo)
		e.whole = s.now()
		return err
	})
	return e, err
}

func (t *trial) sitOut(ctx context.Context, s *sale, undo func() error) (undone time.Duration, _ error) {
	if err := sleep(ctx, settling+t.Duration/2); err != nil {
		return 0, err
	}
	undone = s.now()
	if err := undo(); err != nil {
		return 0, err
	}
	if err := t.pin(ctx); err != nil {
		return 0, err
	}
	if err := t.ours.AwaitWhole(ctx); err != nil {
		return 0, err
	}
	return undone, sleep(ctx, time.Second)
}

// inflict is a fault that one action causes and another, if any, ends.
func (t *trial) inflict(ctx context.Context, do, undo dev.Action, target func(*sale) string) fault {
	return func(s *sale) (func() error, error) {
		struck, err := t.ours.apply(ctx, do, target(s))
		return func() (err error) {
			if undo != "" {
				_, err = t.ours.apply(ctx, undo, struck...)
			}
			return err
		}, err
	}
}

// stall notes the longest checkout from the fault to the end, and returns all that was measured then.
func (t *trial) stall(what string, e episode, r *row) *onsale.Report {
	report := e.history.Measure(func(r *onsale.Request) bool { return r.End() >= e.struck })
	worst := report.Stall.Surviving
	t.say("%s, %d offered: stall %.0f ms at %+.2f s (%.0f in the database, tries %d), on a lost router %.0f ms; healthy: longest %.0f ms; undone at %+.1f s, whole at %+.1f s; errors %v",
		what, e.Rate, millis(worst.Wait), (worst.Due - e.struck).Seconds(), millis(worst.InDatabase), worst.Attempts, millis(report.Stall.Lost.Wait),
		millis(e.beforeFault().Checkouts.Max),
		(e.undone - e.struck).Seconds(), (e.whole - e.struck).Seconds(), report.Errors)
	if r != nil {
		t.note(r, millis(worst.Wait))
	}
	return report
}

// zoneLoss loses each zone in turn, after moving the hottest event's primary into it.
func zoneLoss(r *row, do, undo dev.Action) func(*trial, context.Context) error {
	return func(t *trial, ctx context.Context) error {
		for i, zone := range []string{"a", "b", "c"} {
			// Only a front door takes an ordinary application off a silent router.
			var avoided []string
			if !t.Expert {
				avoided = t.ours.urls[i : i+1]
			}
			move := func(s *sale) error { return t.switchover(ctx, fmt.Sprintf("%d, '%s'", s.HottestShard, zone)) }
			e, err := t.endure(ctx, move, t.inflict(ctx, do, undo, func(*sale) string { return "zone:" + zone }), avoided...)
			if err != nil {
				return err
			}
			if report := t.stall("zone "+zone, e, r); t.Expert {
				t.note(lostRouter, millis(report.Stall.Lost.Wait))
			}
			healthy := millis(e.beforeFault().All.P99)
			down, rejoining := millis(e.due(e.struck+settling, e.undone).All.P99), millis(e.due(e.undone, e.whole).All.P99)
			t.say("zone %s: p99 %.1f ms healthy, %.1f ms down, %.1f ms rejoining", zone, healthy, down, rejoining)
			t.note(p99ZoneDown, ratio(down, healthy))
			t.note(p99Rejoining, ratio(rejoining, healthy))
		}
		return nil
	}
}

// crashes kills the hottest event's primary: first the node with its PostgreSQL, then PostgreSQL alone.
func (t *trial) crashes(ctx context.Context) error {
	primary := func(s *sale) string { return fmt.Sprint("primary:", s.HottestShard) }
	for _, crash := range []struct {
		row      *row
		do, undo dev.Action
	}{{nodeCrash, dev.Kill, dev.Restart}, {postgresCrash, dev.KillPostgres, ""}} {
		e, err := t.endure(ctx, unprepared, t.inflict(ctx, crash.do, crash.undo, primary))
		if err != nil {
			return err
		}
		t.stall(string(crash.do), e, crash.row)
	}
	return nil
}

func unprepared(*sale) error { return nil }

// switchovers fails every shard over in turn.
func (t *trial) switchovers(ctx context.Context) error {
	if err := t.addBallast(ctx); err != nil {
		return err
	}
	e, err := t.endure(ctx, unprepared, func(*sale) (func() error, error) {
		for shard := range t.shards {
			if err := t.switchover(ctx, fmt.Sprint(shard)); err != nil {
				return nil, err
			}
			if err := sleep(ctx, time.Second); err != nil {
				return nil, err
			}
		}
		return func() error { return nil }, nil
	})
	if err == nil {
		t.note(switchoverErrors, float64(failures(t.stall(fmt.Sprint(t.shards, " shards"), e, switchoverStall))))
	}
	return err
}

func (t *trial) switchover(ctx context.Context, arguments string) error {
	return execute(ctx, t.ours.urls[0], "SELECT zoneproof.switchover("+arguments+")")
}

// addBallast fills an unsharded table, which lives on shard 0.
func (t *trial) addBallast(ctx context.Context) error {
	if t.BallastMB == 0 {
		return nil
	}
	const batchMB, batchRows = 100, 100_000_000 / ballastPage
	statements := []string{"CREATE TABLE ballast (id bigserial PRIMARY KEY, filler text) WITH (fillfactor = 10)"}
	for range (t.BallastMB + batchMB - 1) / batchMB {
		statements = append(statements,
			fmt.Sprintf("INSERT INTO ballast (filler) SELECT repeat('x', %d) FROM generate_series(1, %d)", ballastRow, batchRows))
	}
	if err := execute(ctx, t.ours.urls[0], statements...); err != nil {
		return err
	}
	return t.ours.AwaitWhole(ctx)
}

// calm counts the failovers that heavy load alone causes.
func (t *trial) calm(ctx context.Context) error {
	config, err := t.loaded(ctx, calmLoad)
	if err != nil {
		return err
	}
	return t.countFalseAlarms(ctx, func() error {
		for left := t.Duration; left > 0; left -= longestSale {
			m, err := t.measure(ctx, min(left, longestSale), config)
			if err != nil {
				return err
			}
			t.report(fmt.Sprint(config.Rate, " offered"), m)
		}
		return nil
	})
}

// countFalseAlarms notes the elections during some work that has no fault.
func (t *trial) countFalseAlarms(ctx context.Context, work func() error) error {
	before, err := t.ours.epochs(ctx)
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	after, err := t.ours.epochs(ctx)
	if err == nil {
		t.note(falseAlarms, float64(after-before))
	}
	return err
}
