package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// nuisance is a crowd of clients that tie up a shard for a while. Each runs one script.
type nuisance struct {
	name    string
	clients int
	// first, if set, is run beforehand, in a transaction that is rolled back at the end.
	first  string
	script func(key int, span time.Duration) string
}

var nuisances = []nuisance{
	{name: "200 idle", clients: 200, script: func(key int, _ time.Duration) string {
		return fmt.Sprintf("BEGIN; SELECT sold FROM items WHERE key = %d AND id = 1", key)
	}},
	{name: "100 behind DDL", clients: 100, first: "ALTER TABLE notes ADD COLUMN more text", script: func(key int, _ time.Duration) string {
		return fmt.Sprintf("SELECT text FROM notes WHERE key = %d", key)
	}},
	{name: "16 reports", clients: 16, script: func(_ int, span time.Duration) string {
		return fmt.Sprintf("SELECT id, pg_sleep(%f) FROM notes", span.Seconds())
	}},
}

// bystanders times checkouts, reads and reads of all shards while each nuisance lasts.
func (t *trial) bystanders(ctx context.Context, a *application, keys [][]int) error {
	statements := []string{"CREATE TABLE notes (key bigint PRIMARY KEY, id int, text text)", "SELECT zoneproof.shard_table('notes', 'key')"}
	for _, ofShard := range keys {
		statements = append(statements, fmt.Sprintf("INSERT INTO notes (key) VALUES (%d)", ofShard[0]))
	}
	if err := execute(ctx, t.ours.urls[0], statements...); err != nil {
		return err
	}
	all := slices.Concat(keys...)
	kinds := []func() try{checkouts(all), lone(readSQL, all), func() try { return countItems }}
	for _, n := range nuisances {
		d := &demand{choose: func() try { return kinds[pick(len(kinds))-1]() }}
		from, err := t.annoy(ctx, a, n, keys[0], d)
		if err != nil {
			return fmt.Errorf("%s: %w", n.name, err)
		}
		during := a.waits(d, from, from+t.Duration)
		t.say("%s: %s; before, longest %.0f ms", n.name, during, a.waits(d, from-time.Second, from).percentile(100))
		t.note(&row{name: "beside " + n.name + ", ms", target: target{atMost, 100, false}, worst: true}, during.percentile(100))
	}
	return nil
}

func countItems(ctx context.Context, conn *pgx.Conn) (sells int, _ error) {
	var count int
	err := conn.QueryRow(ctx, "SELECT count(*) FROM items WHERE id = 1").Scan(&count)
	if err == nil && count != smallKeys {
		err = fmt.Errorf("wrong answer: %d keys", count)
	}
	return 0, err
}

// annoy returns when the nuisance began, once it and the bystanders' requests are over.
func (t *trial) annoy(ctx context.Context, a *application, n nuisance, keys []int, d *demand) (from time.Duration, err error) {
	conns := make([]*pgconn.PgConn, n.clients+1)
	for i := range conns {
		if conns[i], err = pgconn.Connect(ctx, t.ours.urls[i%len(t.ours.urls)]); err != nil {
			return 0, err
		}
		defer func() { _ = conns[i].Close(ctx) }()
	}
	from = a.now() + 2*warmUp
	a.offer(ctx, d, 2*othersRate, a.now(), from+t.Duration)
	defer a.requests.Wait()
	// Without a limit on its idling, DDL keeps its lock as a long one would.
	if err := cmp.Or(sleep(ctx, 2*warmUp), conns[0].Exec(ctx, "SET zoneproof.idle_lock_timeout = 0; BEGIN;"+n.first).Close()); err != nil {
		return 0, err
	}
	over, end := context.WithTimeout(ctx, t.Duration)
	defer end()
	var crowd errgroup.Group
	for i, conn := range conns {
		crowd.Go(func() (err error) {
			if i > 0 {
				_, err = conn.Exec(ctx, n.script(keys[i%len(keys)], t.Duration)).ReadAll()
			}
			<-over.Done()
			t.till.ring(0, err)
			return conn.Exec(ctx, "ROLLBACK").Close()
		})
	}
	return from, crowd.Wait()
}

// seats has many clients buy different seats of one event, from further and further away.
func (t *trial) seats(ctx context.Context) error {
	const clients, rows = 256, 20_000
	if err := t.stockItems(ctx, 1, rows); err != nil {
		return err
	}
	choose := func() try {
		seat := item{1, pick(rows)}
		return interactive(statement{sellSQL, seat}, statement{readSQL, seat}, statement{sellSQL, seat})
	}
	for _, distance := range []time.Duration{0, 2 * time.Millisecond, 10 * time.Millisecond} {
		urls, proxy, err := t.fromAfar(t.system.sale(0).URLs, distance)
		if err != nil {
			return err
		}
		a, err := t.newApplication(ctx, urls, clients)
		if err == nil {
			rate := a.saturate(ctx, choose, clients, t.Duration)
			a.close()
			t.say("%d clients %s away: %.0f checkouts a second", clients, distance, rate)
			t.note(&row{name: fmt.Sprintf("seats/s from %s", distance), target: target{atLeast, 1, true}}, rate)
		}
		if err := errors.Join(err, proxy.Close()); err != nil {
			return err
		}
	}
	return t.till.check(ctx, t.system.sale(0).URLs[0])
}
