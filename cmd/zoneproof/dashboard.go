package main

import (
	"github.com/spf13/cobra"

	"zoneproof/internal/config"
	"zoneproof/internal/control"
	"zoneproof/internal/control/dashboard"
)

func dashboardExtension(cmd *cobra.Command) func() control.Extension {
	options := dashboard.Options{Address: config.Loopback}
	flags := cmd.Flags()
	flags.Var(&options.Address, "dashboard", "where to serve the dashboard: loopback, off, IP or IP:PORT; the port is by default 3 above the instance's")
	flags.StringVar(&options.PasswordFile, "dashboard-password-file", "", "`file` that holds the password of the dashboard's user, \"operator\"; required beyond loopback")
	return func() control.Extension { return dashboard.Extension(options) }
}
