package main

import (
	"strings"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/dev/chaos"
)

func devChaosCommand() *cobra.Command {
	config := chaos.DefaultConfig()
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Sell tickets through a temporary cluster under random faults, and check everything",
		Long: `Sell tickets through a temporary cluster under seeded random faults. The run passes if the sale's
checker finds nothing, every shard becomes whole again unaided, its three copies agree, no process
ended by itself, and no prepared transaction is left. A failed run keeps its folder in $TMPDIR.`,
		Example: `  zoneproof dev chaos --seed 7
  zoneproof dev chaos --seed 7 --duration 2h
  zoneproof dev chaos --faults 20 --kinds mid-rewind,old-disk`,
		Args: cobra.NoArgs,
		RunE: onTemporaryCluster(chaos.Run, &config),
	}
	flags := cmd.Flags()
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "fixes the order of the faults, their lengths, and the buyers' arrivals")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "how long new faults begin")
	flags.IntVar(&config.Faults, "faults", 0, "go on until this `number` of faults, however long that takes")
	flags.IntVar(&config.Shards, "shards", config.Shards, "number of shards")
	flags.IntVar(&config.Rate, "rate", config.Rate, "requests a second")
	flags.DurationVar(&config.Sale, "sale", config.Sale, "length of each sale, after which all is checked; memory grows with it")
	flags.DurationVar(&config.Hold, "hold", config.Hold, "longest usual length of a fault; one in twenty lasts four times that")
	flags.StringSliceVar(&config.Kinds, "kinds", nil, "only these `kinds` of fault: "+strings.Join(chaos.Kinds(), ", "))
	// On, it also checks sessions that move (journal/decisions/door.md). It is off since a door hides what a lost router does to its own clients.
	flags.BoolVar(&config.Door, "door", false, "sell through a door, and strike that and its links too")
	flags.BoolVar(&config.Moves, "moves", true, "move rows between the shards all the time")
	flags.IntVar(&config.AddShards, "add-shards", config.AddShards, "with --moves, add this many shards, one in each sale")
	flags.BoolVar(&config.Keep, "keep", false, "keep the cluster's folder after a pass too")
	cmd.MarkFlagsMutuallyExclusive("duration", "faults")
	return cmd
}
