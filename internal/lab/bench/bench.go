// Package bench times zoneproof beside its peer, stock PostgreSQL behind
// PgBouncer, on the same cores of one machine. Every figure comes from a checked
// on-sale, and a wrong answer ends the run.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/thief"
	"zoneproof/internal/lab/onsale"
	"zoneproof/internal/postgres/workspace"
	"zoneproof/internal/topology"
)

// roundTrip is the distance between zones.
const roundTrip = time.Millisecond

// Side is one of the two systems.
type Side string

// The sides.
const (
	Ours Side = "zoneproof"
	Peer Side = "peer"
)

// Config describes a run.
type Config struct {
	// Only names experiments or groups of them. Empty means those of both tables.
	Only []string `json:"only,omitempty"`
	// Side leaves the other one out.
	Side Side `json:"side,omitempty"`
	// Duration is the length of one measurement.
	Duration time.Duration `json:"duration_ns"`
	Repeats  int           `json:"repeats"`
	// Faults is how many one run of the losses has.
	Faults int `json:"faults"`
	// HAProxy is their front door, in place of zoneproof's own.
	HAProxy bool `json:"haproxy,omitempty"`
	// Trace, if set, is a folder in which each run of the losses leaves its history, logs, CPU and waits.
	Trace string `json:"trace,omitempty"`
	// Shards, if set, replaces each experiment's own number.
	Shards int `json:"shards,omitempty"`
	// Cores is how many the servers share. Zero means half of the machine's, and at most six.
	Cores int `json:"cores"`
	// Clients, if set, replaces the search for each side's best number in a closed loop, and Backends that for the peer's best pool.
	Clients  int `json:"clients,omitempty"`
	Backends int `json:"backends,omitempty"`
	// Rate, if set, replaces Load.
	Rate int `json:"rate,omitempty"`
	// Load is the share of capacity at which faults and neighbours are measured. Zero means each experiment's own.
	Load  float64      `json:"load,omitempty"`
	Style onsale.Style `json:"style"`
	// Workload is that of the experiments that don't have their own.
	Workload onsale.Workload `json:"workload"`
	// Expert has sales made by a client that knows the shards and checks its routers' health.
	Expert bool `json:"expert,omitempty"`
	// Bare leaves out the sale's serial, identity, random default, triggers and foreign key, and shortens its seat maps.
	Bare bool `json:"bare,omitempty"`
	// Lookups is the share of an ordinary sale's buyers who look for their orders on all shards.
	Lookups float64 `json:"lookups,omitempty"`
	// SyncIndex is as in onsale.Config.
	SyncIndex bool `json:"sync_index,omitempty"`
	// BallastMB is how much data shard 0 holds during planned failovers, and in "cold".
	BallastMB int `json:"ballast_mb,omitempty"`
	// Stolen is the share of the slow machine's CPU that is withheld in "uneven". Unseen keeps that from counting as stolen.
	Stolen float64 `json:"stolen"`
	Unseen bool    `json:"unseen,omitempty"`
	// Settings are PostgreSQL's, for both sides.
	Settings map[string]string `json:"settings,omitempty"`
}

// DefaultConfig is that of a plain "dev bench".
func DefaultConfig() Config {
	return Config{Duration: 5 * time.Second, Repeats: 3, Faults: 3, Style: onsale.Interactive, Workload: onsale.Mixed, Lookups: onsale.UsualLookups, Stolen: 0.7}
}

func (c Config) validate() error {
	switch {
	case c.Side != "" && c.Side != Ours && c.Side != Peer:
		return fmt.Errorf("--side is %q: use %s or %s", c.Side, Ours, Peer)
	case c.Duration <= 0 || c.Repeats < 1 || c.Faults < 1:
		return errors.New("--duration, --repeats and --faults must be positive")
	case c.Shards < 0 || c.Cores < 0 || c.Rate < 0 || c.BallastMB < 0 || c.Clients < 0 || c.Backends < 0:
		return errors.New("--shards, --cores, --rate, --clients, --backends and --ballast must not be negative")
	case !(c.Load >= 0 && c.Load <= 1):
		return fmt.Errorf("--load is %v: use a share of capacity, such as 0.6", c.Load)
	case !(c.Stolen >= 0 && c.Stolen <= thief.Most):
		return fmt.Errorf("--stolen is %v: use a share of up to %v", c.Stolen, thief.Most)
	case !c.Workload.IsSale():
		return fmt.Errorf("--workload is %q: use %s or %s", c.Workload, onsale.Mixed, onsale.Browsing)
	case !slices.Contains(onsale.Styles(), c.Style):
		return fmt.Errorf("--style is %q: use one of %v", c.Style, onsale.Styles())
	}
	return nil
}

// bench is one run.
type bench struct {
	Config
	binary, pgBin, pgBouncer string
	cores                    cores
	progress                 io.Writer
	summary                  *Summary
	// capacities remembers the latest search, for the experiments that run at a share of it.
	capacities map[shape]int
	tunings    map[string]tuning
}

// shape is what is started for one trial.
type shape struct {
	side   Side
	shards int
}

// Run runs the experiments, with the sides taking turns, and prints a line for
// each measurement. With an error, the summary holds what was measured before it.
// It pins this process to the cores that the servers don't get.
func Run(ctx context.Context, binary string, config Config, progress io.Writer) (*Summary, error) {
	chosen, err := choose(config.Only)
	if err := cmp.Or(config.validate(), err); err != nil {
		return nil, err
	}
	b := &bench{Config: config, binary: binary, progress: progress, capacities: map[shape]int{}, tunings: map[string]tuning{}}
	if b.pgBin, err = workspace.FindBin(); err != nil {
		return nil, err
	}
	b.summary = &Summary{Version: summaryVersion}
	if slices.ContainsFunc(chosen, func(e experiment) bool { return slices.Contains(b.sides(e), Peer) && !e.cramped }) {
		if b.pgBouncer, b.summary.PgBouncer, err = findPgBouncer(ctx); err != nil {
			return nil, err
		}
	}
	if b.cores, err = divideCores(config.Cores); err != nil {
		return nil, err
	}
	b.Cores = b.cores.servers.Count()
	b.summary.Config, b.summary.GeneratorCores = b.Config, b.cores.generator.Count()
	if err := b.cores.claim(); err != nil {
		return nil, err
	}
	for _, e := range chosen {
		for range config.Repeats {
			for _, side := range b.sides(e) {
				if err := b.try(ctx, e, side); err != nil {
					return b.summary, fmt.Errorf("%s on %s: %w", e.name, side, err)
				}
			}
		}
	}
	return b.summary, nil
}

func (b *bench) sides(e experiment) []Side {
	return slices.DeleteFunc([]Side{Ours, Peer}, func(side Side) bool {
		return b.Side != "" && side != b.Side || side == Peer && e.oursOnly
	})
}

// trial is one experiment on one side, freshly started.
type trial struct {
	*bench
	shape
	experiment experiment
	dir        string
	log        *slog.Logger // into dir
	system     system
	// ours is the system again, if that is zoneproof.
	ours *cluster
	// stocked has each database that a sale has made its tables in.
	stocked map[string]bool
	till    till
	// machines has those of each zone, if the experiment has any.
	machines [topology.Zones][]dev.Machine
	// afterClose, if set, tidies up once the system has stopped.
	afterClose func() error
}

func (b *bench) try(ctx context.Context, e experiment, side Side) (err error) {
	t := &trial{bench: b, experiment: e, shape: shape{side: side, shards: 1}, stocked: map[string]bool{}}
	if side == Ours || e.shardsPeer {
		t.shards = cmp.Or(b.Shards, e.shardsFor(b.Cores))
	}
	if t.dir, err = os.MkdirTemp("", "zoneproof-bench-"); err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w\nIts data, logs and history are kept in %s", err, t.dir)
		} else {
			err = errors.Join(err, os.RemoveAll(t.dir))
		}
	}()
	return t.run(ctx)
}

func (t *trial) run(ctx context.Context) (err error) {
	log, err := os.Create(filepath.Join(t.dir, "log"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	t.log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	if t.side == Ours {
		t.ours, err = startCluster(ctx, t)
		t.system = t.ours
	} else {
		t.system, err = startPeer(ctx, t)
	}
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, t.system.close()); t.afterClose != nil {
			err = errors.Join(err, t.afterClose())
		}
	}()
	if err := t.pin(ctx); err != nil {
		return err
	}
	return t.experiment.run(t, ctx)
}

// system is a running side.
type system interface {
	// sale has the URLs of one shard of the peer's, or of all zoneproof's.
	sale(shard int) onsale.Config
	// servers lists the processes that are running, without their descendants.
	servers(context.Context) ([]server, error)
	// loseZone kills a zone, and returns when the rest takes writes.
	loseZone(context.Context) error
	// close stops everything, and reports a process that had ended by itself.
	close() error
}

func (t *trial) say(format string, args ...any) {
	line := fmt.Sprintf("%-12s %-9s ", t.experiment.name, t.side) + fmt.Sprintf(format, args...)
	_, _ = fmt.Fprintln(t.progress, strings.TrimSpace(line)) // the summary's writer reports a broken output
}

// note adds one run's figure to a row.
func (t *trial) note(r *row, value float64) { t.summary.add(r, t.side, value) }

func sleep(ctx context.Context, d time.Duration) error {
	chans.Sleep(ctx, d)
	return ctx.Err()
}
