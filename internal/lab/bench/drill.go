package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// drill is a closed loop of one kind of request that a sale doesn't make.
type drill struct {
	name    string
	clients int
	// request makes one, and checks its answer.
	request func(context.Context, *client) error
}

// client is one connection of a drill.
type client struct {
	*pgconn.PgConn
	config *pgconn.Config
	index  int
	made   []timing
}

type timing struct {
	ended time.Time
	took  time.Duration
}

// fresh returns a number that no other request of the drill gets.
func (c *client) fresh() int64 { return int64(c.index)<<32 | int64(len(c.made)) }

// pick returns one of the numbers from 1 to n.
func pick(n int) int { return 1 + rand.IntN(n) }

// drills measures each in turn, with a third of the clients in each zone.
func (t *trial) drills(ctx context.Context, drills ...drill) error {
	for _, d := range drills {
		measure := func(_ int, span time.Duration) (*measurement, error) { return t.drill(ctx, d, span) }
		m, err := t.tuned(ctx, loop{name: d.name, clients: d.clients, fixed: true, measure: measure}, t.Duration)
		if err != nil {
			return fmt.Errorf("%s: %w", d.name, err)
		}
		t.report(d.name, m)
		t.note(&row{name: d.name + ", per s"}, m.rate())
		t.note(&row{name: "  µs each, " + d.name}, m.cpu())
	}
	return nil
}

func (t *trial) drill(ctx context.Context, d drill, span time.Duration) (*measurement, error) {
	if err := t.awaitQuiet(ctx); err != nil {
		return nil, err
	}
	urls, m := t.system.sale(0).URLs, new(measurement)
	group, ctx := errgroup.WithContext(ctx)
	measuring, stop := context.WithCancel(ctx)
	clients := make([]*client, d.clients)
	for i := range clients {
		clients[i] = &client{index: i}
		group.Go(func() error { return clients[i].repeat(ctx, measuring, urls[i%len(urls)], d) })
	}
	err := t.span(ctx, m, span)
	stop()
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	var times []time.Duration
	for _, c := range clients {
		for _, made := range c.made {
			if made.ended.After(m.before.at) && made.ended.Before(m.after.at) {
				times = append(times, made.took)
			}
		}
	}
	if m.served = len(times); m.served == 0 {
		return nil, errNoneServed
	}
	slices.Sort(times)
	m.p50, m.p99 = times[m.served/2], times[m.served*99/100]
	return m, nil
}

// repeat lets its last request finish when measuring ends.
func (c *client) repeat(ctx, measuring context.Context, url string, d drill) (err error) {
	if c.config, err = pgconn.ParseConfig(url); err != nil {
		return err
	}
	if c.PgConn, err = pgconn.ConnectConfig(ctx, c.config); err != nil {
		return err
	}
	defer func() { _ = c.Close(ctx) }()
	for measuring.Err() == nil {
		began := time.Now()
		if err := d.request(ctx, c); err != nil {
			return err
		}
		c.made = append(c.made, timing{ended: time.Now(), took: time.Since(began)})
	}
	return nil
}

// expect runs a statement in the simple protocol, and compares its tag and its rows.
func expect(ctx context.Context, conn *pgconn.PgConn, sql, tag string, values ...string) error {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return compare(results[0], tag, values...)
}

// compare takes the values row by row.
func compare(result *pgconn.Result, tag string, values ...string) error {
	if result.Err != nil {
		return result.Err
	}
	got := slices.Concat(result.Rows...)
	if result.CommandTag.String() != tag || !slices.EqualFunc(got, values, func(a []byte, b string) bool { return string(a) == b }) {
		return fmt.Errorf("wrong answer: %s with %.40q, in place of %s with %.40q", result.CommandTag, got[:min(len(got), 8)], tag, values[:min(len(values), 8)])
	}
	return nil
}
