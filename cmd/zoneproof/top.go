package main

import (
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"zoneproof/internal/router/admin"
)

func topCommand() *cobra.Command {
	var router admin.Remote
	var asJSON bool
	var rows int
	cmd := &cobra.Command{
		Use:   "top --url URL [--json]",
		Short: "Show where the cluster's time goes",
		Long: `Show where the cluster's time goes.

Every node and router watches its requests for one second. Then top lists the slowest
shards with what their requests wait for, the hottest keys, the busiest machines and
the costliest statements. It needs no control plane.`,
		Example: "  zoneproof top --url postgres://owner@router.example.com:5432/tickets",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if rows < 1 {
				return errors.New("--rows must be at least 1")
			}
			report, err := router.Top(cmd.Context())
			switch {
			case err != nil:
				return err
			case asJSON:
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			return report.WriteTables(cmd.OutOrStdout(), rows)
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print all of it as one line of JSON")
	cmd.Flags().IntVar(&rows, "rows", 10, "the most rows in each table")
	return cmd
}
