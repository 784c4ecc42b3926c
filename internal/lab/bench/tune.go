package bench

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// No one number of clients or of backends suits both sides, or two kinds of load. Too few leave the cores idle across
// round trips, and too many queue for locks and spoil the caches. So each closed loop first looks for its own.

const (
	// A search doubles or halves a number, within these bounds, for as long as the rate rises.
	fewestBackends, mostBackends = 4, 256
	fewestClients, mostClients   = 8, 768
	tuningSpan                   = 1500 * time.Millisecond
)

// tuning is what suits one side in one closed loop. Only the peer has backends to choose.
type tuning struct{ clients, backends int }

// loop is a closed loop that can be tuned.
type loop struct {
	name string
	// clients is where the search begins, or with fixed, the only number.
	clients int
	fixed   bool
	measure func(clients int, span time.Duration) (*measurement, error)
}

// tuned measures a loop at its best. Later runs of the same side keep what the first has found.
func (t *trial) tuned(ctx context.Context, l loop, span time.Duration) (*measurement, error) {
	key := fmt.Sprint(t.shape, t.experiment.name, l.name)
	best, known := t.tunings[key]
	if !known {
		var err error
		if best, err = t.tune(ctx, l); err != nil {
			return nil, err
		}
		t.tunings[key] = best
	}
	m, err := t.measureWith(ctx, l, best, span)
	if err == nil {
		m.tuning = best
	}
	return m, err
}

func (t *trial) tune(ctx context.Context, l loop) (best tuning, err error) {
	best.clients = l.clients
	if !l.fixed && t.Clients > 0 {
		best.clients, l.fixed = t.Clients, true
	}
	var tried []string
	rates := map[tuning]float64{}
	rate := func(at tuning) (float64, error) {
		if _, known := rates[at]; !known {
			m, err := t.measureWith(ctx, l, at, min(t.Duration, tuningSpan))
			if err != nil {
				return 0, err
			}
			rates[at], tried = m.rate(), append(tried, fmt.Sprintf("%s: %.0f", at, m.rate()))
		}
		return rates[at], nil
	}
	if t.side == Peer {
		best.backends = t.usualBackends()
	}
	if t.side == Peer && t.Backends == 0 && best.clients > fewestClients {
		most := min(2*best.clients, mostBackends)
		best.backends, err = climb(best.clients/2, fewestBackends, most, func(n int) (float64, error) { return rate(tuning{best.clients, n}) })
	}
	if err == nil && !l.fixed {
		best.clients, err = climb(best.clients, fewestClients, mostClients, func(n int) (float64, error) { return rate(tuning{n, best.backends}) })
	}
	if len(tried) > 0 {
		t.say("%s, rate with %s", l.name, strings.Join(tried, "; "))
	}
	return best, err
}

func (t *trial) measureWith(ctx context.Context, l loop, at tuning, span time.Duration) (*measurement, error) {
	if p, ok := t.system.(*peer); ok {
		if err := p.resizePools(ctx, at.backends); err != nil {
			return nil, err
		}
	}
	return l.measure(at.clients, span)
}

func (at tuning) String() string {
	if at.backends == 0 {
		return fmt.Sprint(at.clients, " clients")
	}
	return fmt.Sprintf("%d clients and %d backends", at.clients, at.backends)
}

// climb doubles a number for as long as that raises its score. If the first doubling doesn't, it halves it likewise.
func climb(from, least, most int, score func(int) (float64, error)) (best int, _ error) {
	top, err := score(from)
	best = from
	for _, step := range []func(int) int{func(n int) int { return 2 * n }, func(n int) int { return n / 2 }} {
		for next := step(best); err == nil && least <= next && next <= most; next = step(best) {
			var got float64
			if got, err = score(next); got <= top {
				break
			}
			best, top = next, got
		}
		if best != from {
			break
		}
	}
	return best, err
}
