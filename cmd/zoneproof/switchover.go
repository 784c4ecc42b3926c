package main

import (
	"github.com/spf13/cobra"

	"zoneproof/internal/router/admin"
)

func switchoverCommand() *cobra.Command {
	var router admin.Remote
	var shard int
	var zone string
	cmd := &cobra.Command{
		Use:   "switchover --url URL --shard N [--to ZONE]",
		Short: "Hand a shard to another zone, with no error for its clients",
		Long: `Hand a shard to another zone, with no error for its clients.

It returns once the new primary serves, and needs no control plane. If an open
transaction doesn't finish in time, or a replica is behind, the shard keeps its
primary and the command fails.`,
		Example: "  zoneproof switchover --url postgres://owner@router.example.com:5432/tickets --shard 3 --to b",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer showWait(cmd, "waiting for a checkpoint, and for open transactions to end")()
			return tell(cmd)(router.Switchover(cmd.Context(), shard, zone))
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().IntVar(&shard, "shard", 0, "the shard's number `N`, from 0")
	cmd.Flags().StringVar(&zone, "to", "", "the `ZONE` of the new primary (default: the best placed replica)")
	requireFlags(cmd, "shard")
	return cmd
}
