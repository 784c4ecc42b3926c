package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/lab/onsale"
)

// These experiments watch a sale through changes that are no faults.

var (
	ddlStall    = &row{name: "DDL during a sale, ms", target: target{under, 250, false}, worst: true}
	ddlSlowdown = &row{name: "  DDL at 500 tables, ×at first"}
	startStall  = &row{name: "a sale's start, ms", target: target{under, 250, false}, worst: true}
	medianRise  = &row{name: "median checkout, ×light load", target: target{atMost, 2, false}}
)

func newTable(number int) []string {
	return []string{
		fmt.Sprintf("CREATE TABLE extra_%d (key bigint, id bigint, body text, PRIMARY KEY (key, id))", number),
		fmt.Sprintf("SELECT zoneproof.shard_table('extra_%d', 'key')", number),
	}
}

func (t *trial) ddl(ctx context.Context) error {
	_, err := t.addTables(ctx, 0)
	return err
}

// manyTables adds tables during a sale: first to a database that has few, and again when it has 500.
func (t *trial) manyTables(ctx context.Context) error {
	const many = 500
	first, err := t.addTables(ctx, 0)
	if err != nil {
		return err
	}
	var block strings.Builder
	for number := tablesInASale; number < many; number++ {
		fmt.Fprintf(&block, "CREATE TABLE extra_%d (LIKE extra_0 INCLUDING ALL);", number)
	}
	if err := execute(ctx, t.ours.urls[0], "DO $$ BEGIN "+block.String()+" END $$"); err != nil {
		return err
	}
	later, err := t.addTables(ctx, 2*many)
	t.note(ddlSlowdown, ratio(millis(later), millis(first)))
	return err
}

const tablesInASale = 8

// addTables returns the median time for one.
func (t *trial) addTables(ctx context.Context, first int) (time.Duration, error) {
	config, err := t.loaded(ctx, usualLoad)
	if err != nil {
		return 0, err
	}
	var times []time.Duration
	s, err := t.during(ctx, config, func(*sale) error {
		err := sleep(ctx, 2*warmUp)
		for number := first; number < first+tablesInASale && err == nil; number++ {
			began := time.Now()
			err = execute(ctx, t.ours.urls[0], newTable(number)...)
			times = append(times, time.Since(began))
			err = cmp.Or(err, sleep(ctx, t.Duration/tablesInASale))
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	slices.Sort(times)
	median, during := times[len(times)/2], s.due(2*warmUp, unlimited)
	t.say("%d offered: a table takes %.0f ms; longest checkout %.0f ms, and before %.0f ms; errors %v",
		config.Rate, millis(median), millis(during.Checkouts.Max), millis(s.due(warmUp, 2*warmUp-time.Second/2).Checkouts.Max), during.Errors)
	t.note(ddlStall, millis(during.Checkouts.Max))
	return median, nil
}

// coldStart opens a sale at its full rate, on backends that have yet to be started.
func (t *trial) coldStart(ctx context.Context) error {
	config, err := t.loaded(ctx, usualLoad)
	if err != nil {
		return err
	}
	if err := execute(ctx, t.ours.urls[0], "CREATE SCHEMA cold"); err != nil { // which retires those of the search for capacity
		return err
	}
	m, err := t.measure(ctx, t.Duration, config)
	if err != nil {
		return err
	}
	first, later := m.sales[0].due(0, warmUp), m.sales[0].due(warmUp, unlimited)
	t.say("%d offered: longest checkout %.0f ms in the first %s, and %.0f ms later", config.Rate, millis(first.Checkouts.Max), warmUp, millis(later.Checkouts.Max))
	t.note(startStall, millis(first.Checkouts.Max))
	return nil
}

// underLoad compares the median checkout with that at a tenth of the rate.
func (t *trial) underLoad(ctx context.Context) error {
	config, err := t.loaded(ctx, usualLoad)
	if err != nil {
		return err
	}
	light := config
	light.Rate = max(config.Rate/10, 1)
	var medians []float64
	for _, config := range []onsale.Config{light, config} {
		m, err := t.measure(ctx, t.Duration, config)
		if err != nil {
			return err
		}
		medians = append(medians, millis(m.sales[0].due(warmUp, unlimited).Checkouts.P50))
		t.report(fmt.Sprintf("%d offered, median checkout %.1f ms", config.Rate, medians[len(medians)-1]), m)
	}
	t.note(medianRise, ratio(medians[1], medians[0]))
	return nil
}
