package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/changes/audit"
	"zoneproof/internal/lab/onsale"
)

const bareUsage = "leave out the tables' serial, identity, random default, triggers and foreign key, and read short seat maps"

func onsaleCommand() *cobra.Command {
	var (
		cfg                          onsale.Config
		spread                       onsale.Spread
		historyPath                  string
		asJSON, stream, expert, bare bool
	)
	cmd := &cobra.Command{
		Use:     "onsale --url URL [--url URL...]",
		Short:   "Run a ticket sale against zoneproof or stock PostgreSQL, and check every answer",
		Example: `  zoneproof onsale --url "$URL" --rate 5000 --duration 30s --history sale.jsonl`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			cfg.Ordinary = !expert && !cmd.Flags().Changed("router-timeout")
			cfg.Furnished = !bare
			if err := cfg.Validate(); err != nil {
				return err
			}
			if historyPath != "" {
				file, createErr := os.Create(historyPath)
				if createErr != nil {
					return createErr
				}
				defer func() { err = errors.Join(err, file.Close()) }()
				cfg.History = file
			}
			cfg.Started = func(sale onsale.Sale) {
				cmd.PrintErrf("The sale has started. Its hottest event is %d, on shard %d.\n", sale.HottestEvent, sale.HottestShard)
			}
			cfg.Progress = func(p onsale.Progress) {
				cmd.PrintErrf("%.0f s: %.0f requests a second from this machine, %d waiting\n", p.Elapsed.Seconds(), p.Rate, p.Waiting)
			}
			if cfg.Clients == 0 {
				limitSaleThreads(cfg.Rate/max(1, len(spread.Machines)), len(cfg.URLs))
			}
			cfg.Stop = cmd.Context().Done() // an interrupted sale is still checked
			report, err := runSale(cmd, cfg, spread, stream)
			if err != nil {
				return err
			}
			return errors.Join(show(cmd, report, asJSON), report.Err())
		},
	}
	flags := cmd.Flags()
	saleFlags(cmd, &cfg)
	// On, the client leaves a frozen router by itself, in 376 to 450 ms (journal/decisions/runs.md). It is off since few applications
	// do, so its figures flatter. Turn it on to test faults with no front door.
	flags.BoolVar(&expert, "expert", false, "check each router's health, keep pools for each, and limit each shard's share of them")
	// This is the benchmark's --bare, and is off for the same reason.
	flags.BoolVar(&bare, "bare", false, bareUsage)
	flags.StringSliceVar(&spread.Machines, "machines", nil, "share the sale between these load machines, each a `HOST:PORT` that the others can reach")
	flags.IntVar(&spread.Self, "machine", 0, "which of --machines this is, counting from 0")
	flags.StringSliceVar(&spread.Watch, "watch", nil, "with --machines, record the load of these machines, each the `HOST:PORT` of some process's metrics")
	cmd.MarkFlagsRequiredTogether("machines", "machine")
	flags.StringVar(&historyPath, "history", "", "write every request and answer to this file")
	flags.BoolVar(&stream, "stream", true, "on zoneproof, also replay the change stream and compare it with the tables")
	requireFlags(cmd, "url")
	cmd.MarkFlagsMutuallyExclusive("machines", "history")
	cmd.PersistentFlags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	cmd.AddCommand(onsaleCheckCommand(&asJSON), onsaleChartCommand())
	return cmd
}

func saleFlags(cmd *cobra.Command, cfg *onsale.Config) {
	flags := cmd.Flags()
	flags.StringArrayVar(&cfg.URLs, "url", nil, "the front door, a router, or a stock PostgreSQL that may be the primary; repeat for each")
	flags.StringArrayVar(&cfg.ReplicaURLs, "replica-url", nil, "a standby of stock PostgreSQL, for replica reads; repeat for each")
	flags.StringVar((*string)(&cfg.Workload), "workload", string(onsale.Mixed), fmt.Sprint("what buyers ask for: one of ", onsale.Workloads()))
	flags.StringVar((*string)(&cfg.Style), "style", string(onsale.Interactive), fmt.Sprint("how checkouts are sent: one of ", onsale.Styles()))
	flags.IntVar(&cfg.Rate, "rate", 0, fmt.Sprintf("requests a second (default %d)", onsale.DefaultRate))
	flags.IntVar(&cfg.Clients, "clients", 0, "in place of a rate, this `number` of clients each make one request after another")
	flags.DurationVar(&cfg.Duration, "duration", onsale.DefaultDuration, "how long requests arrive")
	flags.DurationVar(&cfg.Ramp, "ramp", 0, "for this long at the start, the rate rises evenly from nothing")
	flags.IntVar(&cfg.Events, "events", onsale.DefaultEvents, "number of events on sale")
	flags.IntVar(&cfg.Headliners, "headliners", 1, "flatten the demand, so that about this many events draw over half of what the hottest does")
	flags.Float64Var(&cfg.Lookups, "lookups", onsale.UsualLookups, "the `share` of buyers who then list all their orders, naming no event")
	// See onsale.Config.SyncIndex.
	flags.BoolVar(&cfg.SyncIndex, "sync-index", false, "make each checkout wait for its entry in the index of those lookups")
	flags.Uint64Var(&cfg.Seed, "seed", 1, "seed of the arrivals")
	flags.IntVar(&cfg.Connections, "connections", 0, "size of each of the two pools, which an expert has for each router (default 256, or 64 on stock PostgreSQL)")
	flags.DurationVar(&cfg.RouterTimeout, "router-timeout", onsale.DefaultRouterTimeout, "leave a router that ignores a health check for this long; implies --expert")
	flags.DurationVar(&cfg.Patience, "patience", onsale.DefaultPatience, "how long a request is retried")
	flags.DurationVar(&cfg.RecoveryWait, "recovery-wait", onsale.DefaultRecoveryWait, "how long the set-up and the final read wait for the database")
}

func runSale(cmd *cobra.Command, cfg onsale.Config, spread onsale.Spread, stream bool) (*onsale.Report, error) {
	ctx := context.WithoutCancel(cmd.Context())
	if len(spread.Machines) > 0 {
		if stream {
			share := audit.NewSaleShare(cfg)
			defer share.Stop()
			spread.Stream = share
		}
		return onsale.RunSpread(ctx, cfg, spread)
	}
	if len(spread.Watch) > 0 {
		return nil, errors.New("--watch needs --machines, which may list only this one")
	}
	if !stream {
		return onsale.Run(ctx, cfg)
	}
	report, totals, err := audit.RunSale(ctx, cfg)
	if totals != nil {
		cmd.PrintErrf("Change stream: %s.\n", totals)
	}
	return report, err
}

// limitSaleThreads leaves the machine to the database. With a thread for each core, the generator
// spends half of its CPU on waking them. Each router adds health checks, and pools to fill when it returns.
func limitSaleThreads(rate, routers int) {
	const requestsPerThread, routersPerThread = 10_000, 5
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2+rate/requestsPerThread+routers/routersPerThread))
	}
}

func onsaleCheckCommand(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:     "check HISTORY",
		Short:   "Check the history of an earlier sale again",
		Example: "  zoneproof onsale check sale.jsonl",
		Args:    oneArgument("the file that onsale --history wrote"),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			defer showWait(cmd, "checking the history")()
			history, err := onsale.ReadHistory(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			report, err := onsale.Check(history)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return errors.Join(show(cmd, report, *asJSON), report.Err())
		},
	}
}
