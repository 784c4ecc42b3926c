package main

import (
	"github.com/spf13/cobra"

	"zoneproof/internal/config"
	"zoneproof/internal/router"
)

func routerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "router",
		Short:   "Run a router, which PostgreSQL clients connect to",
		Long:    "Run a router, which PostgreSQL clients connect to, until SIGTERM. Its credentials say which router it is.",
		Example: "  zoneproof router --config router-0/config --data router-0/data",
	}
	return asProcess(cmd, config.Router, func(p *config.Process) error { return router.Run(cmd.Context(), p) })
}
