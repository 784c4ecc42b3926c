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

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "zoneproof",
		Short: "Sharded PostgreSQL that keeps serving through the loss of a zone",
		Long: `Sharded PostgreSQL that keeps serving through the loss of a zone.

Logs go to standard error. ZONEPROOF_LOG sets their level: debug, info, warn or error.
ZONEPROOF_LOG_FORMAT is text or json.`,
		Example: `  zoneproof dev demo
  zoneproof dev up --dir /tmp/cluster --detach`,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(*cobra.Command, []string) error { return setUpLogs() },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see %s --help", err, cmd.CommandPath())
	})
	root.AddCommand(initCommand(), nodeCommand(), routerCommand(), statusCommand(), switchoverCommand(), vouchCommand(), changesCommand(), devCommand(), onsaleCommand())
	root.AddCommand(controlCommand(), drainCommand(), drillsCommand(), machineCommand(), reissueCommand())
	root.AddCommand(loadCommand(), dumpCommand())
	root.AddCommand(hostCommand(), imageCommand(), upgradeCommand())
	return root
}

func setUpLogs() error {
	var level slog.Level
	if name := os.Getenv("ZONEPROOF_LOG"); name != "" && level.UnmarshalText([]byte(name)) != nil {
		return fmt.Errorf("ZONEPROOF_LOG is %q: use debug, info, warn or error", name)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := os.Getenv("ZONEPROOF_LOG_FORMAT"); format {
	case "", "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("ZONEPROOF_LOG_FORMAT is %q: use text or json", format)
	}
	return nil
}

func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}
