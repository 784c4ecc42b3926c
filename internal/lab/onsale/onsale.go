// Package onsale sells tickets through a database, records every request and answer, and checks
// the record against the database's final state.
//
// It speaks only the PostgreSQL protocol and knows nothing of zoneproof's insides, so it judges a
// cluster as an application would, and runs unchanged on stock PostgreSQL. A "router" here is
// whatever answers at one URL.
package onsale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// Defaults for the zero fields of a Config.
const (
	DefaultRate          = 1000
	DefaultDuration      = 10 * time.Second
	DefaultEvents        = 200
	DefaultRouterTimeout = 300 * time.Millisecond
	DefaultPatience      = 15 * time.Second
	DefaultRecoveryWait  = time.Minute
)

// UsualLookups is the share of lookups in the sales that the manual measures.
const UsualLookups = 0.1

// The default pools. A router's is large enough that the backlog of a failover queues in the
// database, not in the generator. Stock PostgreSQL allows 100 connections.
const (
	routerConnections = 256
	stockConnections  = 64
)

const (
	maxEvents      = 1 << 20
	maxConnections = 1 << 14
)

// Config describes a sale. Only URLs is required.
type Config struct {
	// URLs name the routers. On stock PostgreSQL they name every server that is or may become the
	// primary, and those that refuse writes count as down.
	URLs []string
	// ReplicaURLs name the standbys that serve replica reads on stock PostgreSQL.
	ReplicaURLs []string

	// Workload is Mixed, and Style is Interactive, unless set.
	Workload Workload
	Style    Style
	// Rate is in requests a second.
	Rate int
	// Clients, if set, replaces Rate with a closed loop: each makes one request after another.
	Clients  int
	Duration time.Duration
	// Ramp is the first part of the duration, in which the rate rises evenly from nothing.
	Ramp   time.Duration
	Events int
	// Headliners flattens the top of the demand: about this many events draw over half of what the hottest does.
	Headliners int
	// Seed fixes when each request arrives and what it asks for.
	Seed uint64
	// HottestOpens is how far into the sale the hottest event's requests are left out.
	HottestOpens time.Duration

	// Lookups is the share of buyers who look for their order among all that are theirs, naming no event.
	Lookups float64
	// SyncIndex gives those a global index whose entries come before each commit. On, lookups wait for no feeder. It is off since
	// each checkout then waits for a second shard. Turn it on to compare the two kinds (journal/decisions/async-indexes.md).
	SyncIndex bool

	// Furnished gives new tables what an application's have: a serial, an identity, a random default, a trigger that sets
	// updated_at and a foreign key. Seat maps then show a section, and not a row.
	Furnished bool

	// Ordinary sells through two first-come pools, with no knowledge of shards and no health checks.
	// Otherwise the client is an expert, with two pools for each router.
	Ordinary bool
	// Connections bounds each pool. One of a pair is for primaries, and one for replicas.
	Connections int
	// RouterTimeout is how long a router may ignore an expert's health check before it is left.
	RouterTimeout time.Duration
	// Patience is how long a request is retried.
	Patience time.Duration
	// RecoveryWait is how long the set-up, and the reading of the final state, wait for the database.
	RecoveryWait time.Duration

	// TablesExist spares the set-up its DDL, after an earlier sale on the same database.
	TablesExist bool
	// Prepared, if set, is called after the set-up. The sale starts when it returns.
	Prepared func()
	// Started, if set, is called just before the first arrival. It must not block.
	Started func(Sale)
	// Progress, if set, is called every ten seconds.
	Progress func(Progress)
	// Stop, if set, ends the arrivals early when it is closed. The sale is still checked.
	Stop <-chan struct{}
	// History, if set, receives the history in the format that ReadHistory reads.
	History io.Writer
}

func (c Config) withDefaults() Config {
	c.Workload, c.Style = cmp.Or(c.Workload, Mixed), cmp.Or(c.Style, Interactive)
	if c.Clients == 0 {
		c.Rate = cmp.Or(c.Rate, DefaultRate)
	}
	c.Duration = cmp.Or(c.Duration, DefaultDuration)
	c.Events = cmp.Or(c.Events, DefaultEvents)
	c.Headliners = cmp.Or(c.Headliners, 1)
	c.RouterTimeout = cmp.Or(c.RouterTimeout, DefaultRouterTimeout)
	c.Patience = cmp.Or(c.Patience, DefaultPatience)
	c.RecoveryWait = cmp.Or(c.RecoveryWait, DefaultRecoveryWait)
	return c
}

// Validate refuses what no sale can do, before anything is contacted.
func (c Config) Validate() error {
	c = c.withDefaults()
	switch {
	case len(c.URLs) == 0:
		return errors.New("no database to sell through: give at least one URL")
	case !slices.Contains(Workloads(), c.Workload):
		return fmt.Errorf("there is no workload %q: choose from %v", c.Workload, Workloads())
	case !slices.Contains(Styles(), c.Style):
		return fmt.Errorf("there is no style %q: choose from %v", c.Style, Styles())
	case c.Clients < 0 || c.Clients > maxWaiting:
		return fmt.Errorf("the number of clients must be between 1 and %d", maxWaiting)
	case c.Clients > 0 && c.Rate != 0:
		return errors.New("a closed loop sets its own pace: give a rate or a number of clients, not both")
	case c.Clients > 0 && c.Ramp != 0:
		return errors.New("a closed loop has no rate to ramp up: give a rate, or no ramp")
	case c.Rate < 0 || c.Duration < 0 || c.Ramp < 0 || c.Patience < 0 || c.RecoveryWait < 0:
		return errors.New("the rate, the duration and the waits must be positive")
	case c.Events < 0 || c.Events > maxEvents:
		return fmt.Errorf("the number of events must be between 1 and %d", maxEvents)
	case c.Headliners < 0 || c.Headliners > c.Events:
		return errors.New("the number of headliners must be between 1 and the number of events")
	case !(c.Lookups >= 0 && c.Lookups <= 1):
		return errors.New("the share of lookups must be between 0 and 1")
	case c.Connections < 0 || c.Connections > maxConnections:
		return fmt.Errorf("the number of connections must be between 1 and %d", maxConnections)
	case c.RouterTimeout < 0 || c.RouterTimeout > answerLimit/2:
		return fmt.Errorf("the router timeout must be positive and at most %s", answerLimit/2)
	}
	return nil
}

// Run sets up a sale, runs it and checks it. An error means that there is no verdict; a verdict
// against the database is in Report.Err.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	history, err := Record(ctx, cfg)
	if history != nil && cfg.History != nil {
		err = errors.Join(err, history.Write(cfg.History))
	}
	if err != nil {
		return nil, err
	}
	return Check(history)
}

// Record runs a sale, for Check to judge. It returns a history even if the final state could not be read.
func Record(ctx context.Context, cfg Config) (*History, error) {
	cfg = cfg.withDefaults()
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s, err := open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	if err := s.stock(ctx); err != nil {
		return nil, fmt.Errorf("set up the sale: %w", err)
	}
	s.connect(ctx)
	if cfg.Prepared != nil {
		cfg.Prepared()
	}
	history := s.sell(ctx, time.Now())
	s.client.close()
	if history.Final, err = s.finalState(ctx); err != nil {
		return history, fmt.Errorf("read the final state: %w", err)
	}
	return history, nil
}
