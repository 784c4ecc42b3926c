package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/dev"
)

func setupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "setup",
		Short: "Find PostgreSQL 18 and etcd, or install them",
		Long: `Find PostgreSQL 18 and etcd, and print where they are.

What is missing is installed from conda-forge, with micromamba, mamba or conda: for root in
/opt/zoneproof, and for others in ~/.cache/zoneproof. To use copies of your own, put them on
PATH, or set ZONEPROOF_PG_BIN to PostgreSQL's bin folder and ZONEPROOF_ETCD to etcd.`,
		Example: "  zoneproof setup && zoneproof dev demo",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ensure := func(program dev.Program) error {
				path, err := program.Ensure(cmd.Context(), cmd.ErrOrStderr())
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", program.Name, path)
				}
				return err
			}
			if err := ensure(dev.PostgreSQL); err != nil {
				return err
			}
			if err := ensure(dev.Etcd); err != nil {
				cmd.PrintErrf("Clusters will serve, but with no control plane: %v\n", err)
			}
			return cmd.Context().Err()
		},
	}
}
