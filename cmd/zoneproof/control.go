package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"zoneproof/internal/config"
	"zoneproof/internal/control"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
)

// Each of these may add flags to the command, and returns what makes its
// extension once they are parsed.
var extensions = []func(*cobra.Command) func() control.Extension{upgradeExtension, dashboardExtension}

func controlCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Run an instance of the control plane",
		Long: `Run an instance of the control plane, until SIGTERM.

One instance is active at a time, by an election in etcd. It publishes topology versions, runs planned
failovers, and replaces the seats of lost machines. Serving, failover and restarts never wait for it.`,
		Example: "  zoneproof control --config control-0/config --data control-0/data",
	}
	var options control.Options
	flags := cmd.Flags()
	flags.DurationVar(&options.Drills, "drills", 0, "time between planned failovers; 0 turns them off (default: 12h divided by the number of shards)")
	flags.DurationVar(&options.Pace.After, "replace-after", 10*time.Minute, "how long a machine must be silent before its seats are replaced; 0 is never")
	flags.IntVar(&options.Pace.Moves, "moves", 0, "most seats that move at once (default: 2, or for a lost machine's as many as its zone has machines)")
	flags.StringSliceVar(&options.Metadata, "etcd", nil, "etcd's client `addresses` (default: the topology's)")
	var makers []func() control.Extension
	for _, extension := range extensions {
		makers = append(makers, extension(cmd))
	}
	cmd.AddCommand(controlStatusCommand(), controlShardCommand())
	return asProcess(cmd, config.Control, func(p *config.Process) error {
		if options.Drills < 0 || options.Pace.After < 0 || (flags.Changed("moves") && options.Pace.Moves < 1) {
			return errors.New("--drills and --replace-after cannot be negative, and --moves is at least 1")
		}
		if t, _ := p.Topology.Current(); !flags.Changed("drills") {
			options.Drills = decide.DailyDrills(len(t.Shards))
		}
		for _, maker := range makers {
			options.Extensions = append(options.Extensions, maker())
		}
		return control.Run(cmd.Context(), p, options)
	})
}

// operatorFlag adds --config to an operator's command, and returns what opens that folder.
func operatorFlag(cmd *cobra.Command) func() (*api.Client, error) {
	dir := cmd.Flags().String("config", "", "the operator's `folder`, written by init or dev up (required)")
	requireFlags(cmd, "config")
	return func() (*api.Client, error) { return api.Open(*dir) }
}

// asOperator has a command run with a client of the control plane.
func asOperator(cmd *cobra.Command, run func(client *api.Client, args []string) error) *cobra.Command {
	open := operatorFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		client, err := open()
		if err != nil {
			return err
		}
		return run(client, args)
	}
	return cmd
}

func controlStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show machines, drains, moves and recent failovers, and what the control plane waits for",
		Example: "  zoneproof control status --config cluster/operator",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print all of it as JSON")
	return asOperator(cmd, func(client *api.Client, _ []string) error {
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd, status, *asJSON)
	})
}
