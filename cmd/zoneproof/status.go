package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"zoneproof/internal/health"
	"zoneproof/internal/router/admin"
)

func statusCommand() *cobra.Command {
	var router admin.Remote
	var asJSON, all bool
	cmd := &cobra.Command{
		Use:   "status --url URL [--json]",
		Short: "Show every shard and seat, as one router sees them",
		Long: `Show every shard and seat, as one router sees them.

A shard is whole, degraded or refusing writes. For the last two, status says why
and what would end it. It works through a router that is cut off, and with every
shard down.

If every shard is whole, it then compares the copies of each reference table
and the bounds of each partition, unless --json is given.`,
		Example: "  zoneproof status --url postgres://owner@router.example.com:5432/tickets",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := router.Status(cmd.Context())
			switch {
			case err != nil:
				return err
			case asJSON:
				return cluster.WriteJSON(cmd.OutOrStdout())
			}
			err = cluster.WriteTable(cmd.OutOrStdout(), all)
			if err == nil && !slices.ContainsFunc(cluster.Shards, func(s health.Shard) bool { return s.State != health.Whole }) {
				for _, finding := range router.CompareCopies(cmd.Context()) {
					fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", finding)
				}
			}
			return err
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all of it as JSON")
	cmd.Flags().BoolVar(&all, "all", false, "list every shard of a large cluster, not only the worst, and more failovers")
	return cmd
}

func routerFlag(cmd *cobra.Command, router *admin.Remote) {
	cmd.Flags().StringVar((*string)(router), "url", "", "a router's `URL`, for an operator's role; PGPASSWORD may hold the password")
	requireFlags(cmd, "url")
}
