package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/dev/registry"
)

func devRegistryCommand() *cobra.Command {
	var address, dir string
	cmd := &cobra.Command{
		Use:     "registry",
		Short:   "Run the OCI registry that dev up starts",
		Long:    "Run the OCI registry that dev up starts, until SIGTERM. It has no login and no TLS.",
		Example: "  zoneproof dev registry --listen 127.0.0.1:5000 --data /tmp/images",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return registry.Serve(cmd.Context(), address, dir, slog.Default())
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:5000", "`address` to listen on")
	cmd.Flags().StringVar(&dir, "data", "", "`folder` for the images (required)")
	requireFlags(cmd, "data")
	return cmd
}
