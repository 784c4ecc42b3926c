// Package audit checks a cluster's promises from outside. Clients record what they
// send and are told, under faults, and a checker compares that record with the tables
// and the change stream.
//
// It must not share a mistake with what it checks. So it imports nothing else of this
// module, and uses only a stock driver and the documented commands.
package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"
)

// Config says what to audit, and for how long.
type Config struct {
	// URLs are the routers of a running cluster, whose faults are someone else's to make.
	// With none, the audit starts a cluster of its own and breaks it.
	URLs []string
	// Binary, Shards and Faults describe that cluster. With no Faults, all are used.
	Binary string
	Shards int
	Faults []string

	Seed    uint64
	Clients int
	// Duration is the length of the load, which is checked after each Round.
	Duration, Round time.Duration
}

// DefaultConfig is a run of a few minutes on a local cluster.
func DefaultConfig() Config {
	return Config{Shards: 3, Seed: 1, Clients: 3 * len(trades), Duration: 3 * time.Minute, Round: time.Minute}
}

// Run audits a cluster, and returns an error if a promise was broken or could not be
// checked. It then keeps the history, and its own cluster's folder.
func Run(ctx context.Context, config Config, out io.Writer) error {
	if config.Clients < len(trades) || config.Duration <= 0 || config.Round <= 0 {
		return fmt.Errorf("an audit needs at least %d clients, and a duration and a round above zero", len(trades))
	}
	dir, err := os.MkdirTemp("", "zoneproof-audit-")
	if err != nil {
		return err
	}
	report := newReport(out, dir)
	if err := errors.Join(record(ctx, config, dir, out, report.add), report.finish()); err != nil {
		if os.Remove(dir) == nil { // it was empty
			return err
		}
		return fmt.Errorf("%w\nthe evidence is in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

// record runs the rounds, and passes on the history of each.
func record(ctx context.Context, config Config, dir string, out io.Writer, take func(*History) error) (err error) {
	meanwhile := func(ctx context.Context, d time.Duration) error {
		sleep(ctx, d)
		return nil
	}
	if len(config.URLs) == 0 {
		local, failed := newCluster(config, dir, out)
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, local.down()) }()
		if config.URLs, err = local.up(ctx, config.Shards); err != nil {
			return err
		}
		meanwhile = local.breakFor
	}
	rs, err := findRouters(ctx, config.URLs)
	if err != nil {
		return err
	}
	return runRounds(ctx, config, rs, meanwhile, take)
}

func runRounds(ctx context.Context, config Config, rs routers, meanwhile func(context.Context, time.Duration) error, take func(*History) error) error {
	seeds, positions := rand.New(rand.NewPCG(config.Seed, 1)), map[int]string{}
	for left := config.Duration; left > 0; left -= config.Round {
		r, err := newRound(ctx, rs, seeds.Uint64(), positions)
		if err != nil {
			return err
		}
		history, err := r.run(ctx, config.Clients, func(ctx context.Context) error { return meanwhile(ctx, min(left, config.Round)) })
		if err != nil {
			return err
		}
		if err := errors.Join(take(history), r.dropTables(ctx)); err != nil {
			return err
		}
		for _, c := range r.consumers {
			positions[c.shard] = c.after
		}
	}
	return nil
}
