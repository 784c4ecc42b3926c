package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
	"zoneproof/internal/changes/consumer"
	"zoneproof/internal/router/admin"
)

func changesCommand() *cobra.Command {
	var config consumer.Config
	var shard string
	var snapshot bool
	cmd := &cobra.Command{
		Use:   "changes --url URL --shard N|all [--after POSITION] [--state FILE] [--snapshot]",
		Short: "Print every committed change of a shard, as it comes",
		Long: `Print one JSON line for each changed row, in commit order, until stopped.

It carries on through failovers, and moves to the next --url when a router is lost.
A shard starts after its position in --state, if that has one; else where --after or
--snapshot says; else at the oldest change retained. A position that is no longer
retained is an error. With --shard all, a row's lines stay in order when it moves
between shards, and a shard that was added since the first run starts at its first
change. The role must be a member of zoneproof_consumer.`,
		Example: `  zoneproof changes --url "$ROUTER0" --shard 3
  zoneproof changes --url "$ROUTER0" --url "$ROUTER1" --shard all --snapshot --state search.json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Shard, err = parseShard(shard); err != nil {
				return err
			}
			if cmd.Flags().Changed("after") {
				if err := checkAfter(config); err != nil {
					return err
				}
			}
			if snapshot {
				config.After = calls.Snapshot
			}
			config.Log = slog.Default()
			return consumer.Print(cmd.Context(), config, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&config.URLs, "url", nil, "a router's `URL`; repeat for others, the nearest first; PGPASSWORD may hold the password")
	flags.StringVar(&shard, "shard", "", "the shard's `number`, or all")
	flags.StringVar(&config.After, "after", "", "start after this `position`")
	flags.StringVar(&config.StatePath, "state", "", "save positions in this `file` once their lines are written, and resume from them")
	flags.BoolVar(&snapshot, "snapshot", false, "print the stored rows first, then what follows them")
	requireFlags(cmd, "url", "shard")
	cmd.MarkFlagsMutuallyExclusive("after", "snapshot")
	cmd.AddCommand(restartChangesCommand())
	return cmd
}

func restartChangesCommand() *cobra.Command {
	var router admin.Remote
	var shard int
	cmd := &cobra.Command{
		Use:   "restart --url URL --shard N",
		Short: "Begin a shard's change stream anew, after it has halted",
		Long: `Begin a shard's change stream anew, after it has halted.

A stream halts, and "zoneproof status" says so, while no seat in reach can decode the
next change. It goes on by itself if such a seat returns. If none will, this gives up
the changes since then, and each consumer must take a new snapshot. A stream that has
not halted is left alone.`,
		Example: `  zoneproof changes restart --url "$ROUTER0" --shard 3`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return tell(cmd)(router.RestartChanges(cmd.Context(), shard))
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().IntVar(&shard, "shard", 0, "the shard's number `N`, from 0")
	requireFlags(cmd, "shard")
	return cmd
}

func parseShard(text string) (int, error) {
	if text == "all" {
		return consumer.AllShards, nil
	}
	shard, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, fmt.Errorf("--shard is %q: give a shard's number, or all", text)
	}
	return int(shard), nil
}

func checkAfter(config consumer.Config) error {
	if config.Shard == consumer.AllShards {
		return errors.New("a position belongs to one shard: with --shard all, use --state instead of --after")
	}
	if _, err := changes.ParsePosition(config.After); err != nil {
		return fmt.Errorf("--after: %w", err)
	}
	return nil
}
