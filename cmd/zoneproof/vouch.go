package main

import (
	"github.com/spf13/cobra"

	"zoneproof/internal/router/admin"
)

func vouchCommand() *cobra.Command {
	var router admin.Remote
	var shard int
	var zone string
	cmd := &cobra.Command{
		Use:   "vouch --url URL --shard N --zone ZONE",
		Short: "Declare that a node's disk is current",
		Long: `Declare that a node's disk is current.

After a reboot a node can't tell its own disk from an old copy, so it waits to hear
from both peers. If one of them is gone, vouch lets it vote without that proof.

Vouch only for a disk that has not been restored, rolled back or replaced since the
node last ran. If it has, the shard can lose writes that it acknowledged.`,
		Example: "  zoneproof vouch --url postgres://owner@router.example.com:5432/tickets --shard 3 --zone b",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return tell(cmd)(router.Vouch(cmd.Context(), shard, zone))
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().IntVar(&shard, "shard", 0, "the shard's number `N`, from 0")
	cmd.Flags().StringVar(&zone, "zone", "", "the `ZONE` of the node")
	requireFlags(cmd, "shard", "zone")
	return cmd
}
