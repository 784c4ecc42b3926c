package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/bench"
	"zoneproof/internal/lab/dev/thief"
	"zoneproof/internal/lab/onsale"
)

func devStealCommand() *cobra.Command {
	return &cobra.Command{
		Use: "steal", Short: "The busy host of bench's uneven machines", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return thief.Serve(cmd.InOrStdin(), cmd.OutOrStdout()) },
	}
}

func devBenchCommand() *cobra.Command {
	config, asJSON, binary := bench.DefaultConfig(), false, ""
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Time zoneproof beside stock PostgreSQL and PgBouncer, on the same cores",
		Long: `Run checked on-sales on zoneproof and on stock PostgreSQL behind PgBouncer in turn, and compare costs
and stalls with their targets. PgBouncer 1.21 or later must be on PATH. A missed target is no error.
A wrong answer is one, and keeps its history and logs in $TMPDIR.`,
		Example: `  zoneproof dev bench
  zoneproof dev bench --only peak,hot-row --repeats 1
  zoneproof dev bench --only stalls --rate 5000 --shards 8
  zoneproof dev bench --only calm --duration 30m --repeats 1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			own, err := os.Executable()
			if err != nil {
				return err
			}
			progress := cmd.OutOrStdout()
			if asJSON {
				progress = cmd.ErrOrStderr()
			}
			summary, err := bench.Run(cmd.Context(), cmp.Or(binary, own), config, progress)
			if summary == nil || len(summary.Results) == 0 {
				return err
			}
			return errors.Join(err, show(cmd, summary, asJSON))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Only, "only", nil, "only these `experiments`: "+strings.Join(bench.Names(), ", "))
	flags.StringVar((*string)(&config.Side), "side", "", "only this side: zoneproof or peer")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of one measurement")
	flags.IntVar(&config.Repeats, "repeats", config.Repeats, "runs of each experiment on each side")
	flags.IntVar(&config.Faults, "faults", config.Faults, "faults in each run of the losses")
	// On, the stalls are those of a user who has no door. It is off since it breaks connections. Turn it on to compare (journal/decisions/door.md).
	flags.BoolVar(&config.HAProxy, "haproxy", false, "sell through HAProxy in the losses, in place of zoneproof door")
	// This shows where a stall's time goes (journal/decisions/stalls.md). It is off since that takes a little CPU. Turn it on to explain a long stall.
	flags.StringVar(&config.Trace, "trace", "", "leave the history, logs, CPU and waits of each run of the losses in this `folder`")
	flags.IntVar(&config.Shards, "shards", 0, "number of shards (default 1, or one to two cores for peak and the stalls)")
	flags.IntVar(&config.Cores, "cores", 0, "cores that the servers share (default half of the machine's, at most 6)")
	flags.IntVar(&config.Clients, "clients", 0, "clients of a closed loop, in place of a search for each side's best number")
	flags.IntVar(&config.Backends, "backends", 0, "backends in the pool of the peer's primary, in place of a search for the best number")
	flags.IntVar(&config.Rate, "rate", 0, "requests a second for the stalls, neighbours and calm, in place of a search for the capacity")
	flags.Float64Var(&config.Load, "load", 0, "share of the capacity for those (default 0.6, or 0.8 for calm)")
	flags.StringVar((*string)(&config.Workload), "workload", string(config.Workload), "the sale: mixed has five reads to a checkout, and browsing twenty")
	flags.StringVar((*string)(&config.Style), "style", string(config.Style), fmt.Sprint("how the mixed sale sends checkouts: one of ", onsale.Styles()))
	// This is onsale's --expert, and is off for the same reason. Turn it on to compare with journal/decisions/runs.md.
	flags.BoolVar(&config.Expert, "expert", false, "sell with a client that knows the shards and checks its routers' health")
	// On, checkouts are cheaper. It is off since that hides costs that real tables pay (journal/decisions/tame.md). Turn it on for a build that refuses the others.
	flags.BoolVar(&config.Bare, "bare", false, bareUsage)
	flags.Float64Var(&config.Lookups, "lookups", config.Lookups, "share of ordinary buyers who look for their orders on all shards")
	// See onsale.Config.SyncIndex.
	flags.BoolVar(&config.SyncIndex, "sync-index", false, "make each checkout wait for its entry in the index of those lookups")
	flags.StringVar(&binary, "binary", "", "run routers and nodes from this `file`, to time another release")
	flags.IntVar(&config.BallastMB, "ballast", 0, "`megabytes` of data on shard 0 during switchovers, and in cold")
	flags.Float64Var(&config.Stolen, "stolen", config.Stolen, "share of the slow machine's CPU that is withheld in uneven")
	// On, only waits for a core show the slow machine. It is off since most hosts report stolen time. Turn it on to test what works
	// without that (journal/decisions/uneven.md).
	flags.BoolVar(&config.Unseen, "unseen", false, "don't let nodes count that as stolen time, as on a host that hides it")
	flags.StringToStringVar(&config.Settings, "pg-set", nil, "a PostgreSQL setting for both sides, as `name=value`")
	flags.BoolVar(&asJSON, "json", false, "print the summary as JSON, and all else on standard error")
	cmd.MarkFlagsMutuallyExclusive("rate", "load")
	return cmd
}
