package bench

import (
	"cmp"
	"context"
	"time"
)

// saleBesideBulk is the rate of a sale that leaves most of the cores to the bulk writes.
const saleBesideBulk = 1000

// besideBulk times a sale by itself, and then beside each kind of bulk write.
func (t *trial) besideBulk(ctx context.Context) error {
	if err := t.stockItems(ctx, 1, 1); err != nil {
		return err
	}
	if t.side == Peer {
		return t.sellBesideBulk(ctx)
	}
	return t.countFalseAlarms(ctx, func() error { return t.sellBesideBulk(ctx) })
}

func (t *trial) sellBesideBulk(ctx context.Context) error {
	config, drills := t.steady(0, t.Workload), []drill{largeWrites, copying}
	config.Rate = cmp.Or(t.Rate, saleBesideBulk)
	var spans []*measurement
	s, err := t.during(ctx, config, func(*sale) error {
		err := sleep(ctx, warmUp+t.Duration)
		for i := 0; i < len(drills) && err == nil; i++ {
			var m *measurement
			m, err = t.drill(ctx, drills[i], t.Duration)
			spans = append(spans, m)
		}
		return err
	})
	if err != nil {
		return err
	}
	tell := func(name string, from, until time.Duration) {
		due := s.due(from, until)
		t.say("the sale %s: p50 %.1f ms, p99 %.1f ms, longest %.0f ms, %d failed attempts", name, millis(due.All.P50), millis(due.All.P99), millis(due.All.Max), failures(due))
		t.note(&row{name: "p99 " + name + ", ms"}, millis(due.All.P99))
	}
	tell("alone", warmUp, warmUp+t.Duration)
	for i, m := range spans {
		t.report(drills[i].name, m)
		tell("beside "+drills[i].name, m.before.at.Sub(s.Start)-warmUp, m.after.at.Sub(s.Start))
	}
	return nil
}
