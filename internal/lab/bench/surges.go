package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// These experiments offer a whole cluster multiples of its capacity, through a pool so large that the queue forms in the cluster.

const (
	surgePool = 2000
	// Latency must be usual again within surgeRecovery.
	surgeRecovery = 5 * time.Second
)

var (
	surgeMultiples = []float64{2, 10}

	surgeShare   = &row{name: "past capacity, % served", target: target{atLeast, 80, false}}
	surgeBack    = &row{name: "  usual latency after, s", target: target{atMost, surgeRecovery.Seconds(), false}, worst: true}
	surgeLongest = &row{name: "  the longest try, s", worst: true}
)

// traffic gives the requests of a surge.
type traffic func(keys [][]int) (choose func() try)

func keyedTraffic(keys [][]int) func() try { return checkouts(slices.Concat(keys...)) }

func rowTraffic(keys [][]int) func() try {
	return func() try { return interactive(statement{sellSQL, item{keys[0][0], 1}}) }
}

// acrossTraffic sells an item of any shard but the first, and then one of that. A quarter of the buyers want the same one there.
func acrossTraffic(keys [][]int) func() try {
	own := slices.Concat(keys[1:]...)
	return func() try {
		wanted := anyItem(keys[0][1:])
		if pick(4) == 1 {
			wanted = item{keys[0][0], 1}
		}
		return interactive(statement{sellSQL, anyItem(own)}, statement{sellSQL, wanted})
	}
}

// totalsTraffic has a small read of all shards for each checkout.
func totalsTraffic(keys [][]int) func() try {
	buy := keyedTraffic(keys)
	return func() try {
		if pick(2) == 1 {
			return buy()
		}
		return func(ctx context.Context, conn *pgx.Conn) (int, error) {
			var count int
			err := conn.QueryRow(ctx, "SELECT count(*) FROM items WHERE key BETWEEN 1 AND 8 AND id = $1", pick(smallRows)).Scan(&count)
			if err == nil && count != 8 {
				err = fmt.Errorf("wrong answer: %d items in place of 8", count)
			}
			return 0, err
		}
	}
}

// surge times some traffic at each multiple of its capacity, and then at 60%. The application waits a second for its pool, as in overload.
func surge(of traffic) func(*trial, context.Context) error {
	return func(t *trial, ctx context.Context) error {
		return withApplication(cmp.Or(t.Clients, surgePool), func(t *trial, ctx context.Context, a *application, keys [][]int) error {
			choose := of(keys)
			capacity := max(a.saturate(ctx, choose, fewClients, t.Duration/2), a.saturate(ctx, choose, guessClients, t.Duration/2))
			a.patience = time.Second
			for _, multiple := range surgeMultiples {
				t.surgeBy(ctx, a, choose, capacity, multiple)
			}
			return nil
		})(t, ctx)
	}
}

func (t *trial) surgeBy(ctx context.Context, a *application, choose func() try, capacity, multiple float64) {
	var longest time.Duration // guarded by d.mu
	d := new(demand)
	d.choose = func() try {
		request := choose()
		return func(ctx context.Context, conn *pgx.Conn) (int, error) {
			began := time.Now()
			sells, err := request(ctx, conn)
			d.mu.Lock()
			defer d.mu.Unlock()
			longest = max(longest, time.Since(began))
			return sells, err
		}
	}
	from := a.now()
	eased := from + 2*t.Duration
	until := eased + surgeRecovery + settling
	a.offer(ctx, d, multiple*capacity, from, eased)
	a.offer(ctx, d, usualLoad*capacity, eased, until)
	a.requests.Wait()
	share, back := 100*ratio(d.rate(from, eased), capacity), d.lastLate(eased, until, 500*time.Millisecond)-eased
	t.say("%.0f times %.0f: %.0f%% served, usual after %.1f s, longest try %.1f s; each second: %s",
		multiple, capacity, share, back.Seconds(), longest.Seconds(), d.timeline(from, until))
	t.note(surgeShare, share)
	t.note(surgeBack, back.Seconds())
	t.note(surgeLongest, longest.Seconds())
}
