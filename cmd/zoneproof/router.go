package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"zoneproof/internal/config"
	"zoneproof/internal/router"
	"zoneproof/internal/sysmon"
)

func routerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "router",
		Short: "Run a router, which PostgreSQL clients connect to",
		Long: `Run a router, which PostgreSQL clients connect to, until SIGTERM. Its credentials say which router it is.

On SIGUSR1 it stops listening, serves the clients that it has, and ends when they have left.`,
		Example: "  zoneproof router --config router-0/config --data router-0/data",
	}
	// Common pools keep a connection for an hour at most.
	linger := cmd.Flags().Duration("linger", 75*time.Minute, "how long after SIGUSR1 it waits for its clients to leave")
	return asProcess(cmd, config.Router, func(p *config.Process) error {
		go sysmon.Calm(cmd.Context())
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		retire := make(chan os.Signal, 1)
		signal.Notify(retire, syscall.SIGUSR1)
		go func() {
			<-retire
			p.Log.Info("no longer listening: serving the clients that remain", "for", *linger)
			_ = p.Listener.Close() // it may be stopping already
			time.AfterFunc(*linger, stop)
		}()
		return router.Run(ctx, p)
	})
}
