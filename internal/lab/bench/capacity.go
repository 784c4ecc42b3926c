package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"zoneproof/internal/lab/onsale"
)

const (
	// p99Limit is what a rate must stay under to count as sustained.
	p99Limit = 50 * time.Millisecond
	// A step of the search is short, since there are several.
	longestStep = 3 * time.Second
	maxSteps    = 10
	// A step that fails while it serves this share of its rate may have met noise, and gets one more try.
	keptUp = 0.97
	// The search ends when a rate that held and one that didn't are this close.
	resolution = 1.07
	// guessClients fill the cores, without piling up on the hottest row.
	guessClients = 96
)

// perCore finds the capacity of the healthy cluster, and then with a zone down.
func (t *trial) perCore(ctx context.Context) error {
	healthy, m, err := t.searchCapacity(ctx, "healthy")
	if err != nil {
		return err
	}
	t.capacities[t.shape] = healthy
	t.note(perCoreHealthy, float64(healthy)/float64(t.Cores))
	if m != nil {
		t.note(busyAtCapacity, t.busy(m))
	}
	if err := t.system.loseZone(ctx); err != nil {
		return err
	}
	degraded, _, err := t.searchCapacity(ctx, "zone down")
	if err == nil {
		t.note(perCoreZoneDown, float64(degraded)/float64(t.Cores))
	}
	return err
}

// searchCapacity starts from what a closed loop achieves. best is nil if no rate held.
func (t *trial) searchCapacity(ctx context.Context, what string) (capacity int, best *measurement, _ error) {
	step := min(t.Duration, longestStep)
	closed := t.saleLoop(ctx, what, t.Workload, guessClients)
	closed.fixed = true // an open loop has as many clients as it needs
	guess, err := t.tuned(ctx, closed, step/2)
	if err != nil {
		return 0, nil, err
	}
	steps := []string{fmt.Sprintf("closed loop of %s %.0f", guess.tuning, guess.rate())}
	capacity, err = search(int(0.9*guess.rate()), func(rate int) (bool, error) {
		config := t.steady(0, t.Workload)
		config.Rate = rate
		for range 2 {
			m, err := t.measure(ctx, step, config)
			if err != nil {
				return false, err
			}
			if steps = append(steps, fmt.Sprintf("%d: %.0f ms", rate, millis(m.p99))); m.p99 < p99Limit {
				best = m
				return true, nil
			}
			if m.rate() < keptUp*float64(rate) {
				break
			}
		}
		return false, nil
	})
	t.say("%s, p99 by rate: %s", what, strings.Join(steps, ", "))
	if best != nil {
		t.report(what, best)
	}
	return capacity, best, err
}

// search returns the highest rate that it saw hold, or 0 if none did.
func search(rate int, holds func(rate int) (bool, error)) (int, error) {
	const up, down = 1.2, 0.75
	held, failed := 0, 0
	for range maxSteps {
		rate = max(rate, 1)
		ok, err := holds(rate)
		switch {
		case err != nil:
			return 0, err
		case ok:
			held = rate
		default:
			failed = rate
		}
		switch {
		case failed == 0:
			rate = int(up * float64(rate))
		case held == 0:
			rate = int(down * float64(rate))
		case float64(failed) <= resolution*float64(held):
			return held, nil
		default:
			rate = (held + failed) / 2
		}
	}
	return held, nil
}

// loaded describes a sale at --rate, or else at a share of this side's capacity.
func (t *trial) loaded(ctx context.Context, share float64) (config onsale.Config, err error) {
	config = t.system.sale(0)
	config.Workload, config.Style, config.Rate = t.Workload, t.Style, t.Rate
	if config.Rate > 0 {
		return config, nil
	}
	if t.capacities[t.shape] == 0 {
		if t.capacities[t.shape], _, err = t.searchCapacity(ctx, "capacity"); err != nil {
			return config, err
		}
	}
	if config.Rate = int(cmp.Or(t.Load, share) * float64(t.capacities[t.shape])); config.Rate == 0 {
		return config, errors.New("no rate kept its p99 under 50 ms, so the machine is too busy to find a capacity: give --rate")
	}
	return config, nil
}
