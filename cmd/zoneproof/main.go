// Zoneproof runs and operates a sharded PostgreSQL that keeps serving through
// the loss of a zone. This package holds flags and wiring only.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: &logLevel})))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := rootCommand().ExecuteContext(ctx); err != nil {
		if errors.Is(err, context.Canceled) && ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		fmt.Fprintln(os.Stderr, "zoneproof:", err)
		os.Exit(1)
	}
}

var logLevel slog.LevelVar

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "zoneproof",
		Short: "Sharded PostgreSQL that keeps serving through the loss of a zone",
		Long: `Sharded PostgreSQL that keeps serving through the loss of a zone.

Logs go to standard error. ZONEPROOF_LOG sets their level: debug, info, warn or error.`,
		Example: `  zoneproof dev demo
  zoneproof dev up --dir /tmp/cluster --detach`,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(*cobra.Command, []string) error { return setLogLevel(os.Getenv("ZONEPROOF_LOG")) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see %s --help", err, cmd.CommandPath())
	})
	root.AddCommand(initCommand(), nodeCommand(), routerCommand(), statusCommand(), switchoverCommand(), vouchCommand(), changesCommand(), devCommand(), onsaleCommand())
	root.AddCommand(controlCommand(), drainCommand(), drillsCommand(), machineCommand())
	root.AddCommand(hostCommand(), imageCommand(), upgradeCommand())
	return root
}

func setLogLevel(name string) error {
	if name != "" && logLevel.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("ZONEPROOF_LOG is %q: use debug, info, warn or error", name)
	}
	return nil
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
