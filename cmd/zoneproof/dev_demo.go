package main

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"zoneproof/internal/lab/dev/demo"
	"zoneproof/internal/postgres/workspace"
)

func devDemoCommand() *cobra.Command {
	config := demo.DefaultConfig()
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Sell tickets through a temporary cluster while a zone is lost, and check every answer",
		Example: `  zoneproof dev demo
  zoneproof dev demo --fault cut --shards 8 --rate 5000`,
		Args: cobra.NoArgs,
		RunE: onTemporaryCluster(demo.Run, &config),
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Shards, "shards", config.Shards, "number of shards; the default suits this machine")
	flags.IntVar(&config.Rate, "rate", config.Rate, "requests a second; the default suits this machine")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the sale; the zone is lost for its middle third")
	flags.StringVar((*string)(&config.Fault), "fault", string(config.Fault), "how the zone is lost: kill, pause or cut")
	return cmd
}

// onTemporaryCluster is the body of a command that starts one, with the configuration that its flags have filled.
func onTemporaryCluster[C any](run func(context.Context, string, C, io.Writer) error, config *C) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		binary, err := clusterBinary()
		if err != nil {
			return err
		}
		return run(cmd.Context(), binary, *config, cmd.OutOrStdout())
	}
}

// clusterBinary returns this program, for a temporary cluster to run, if PostgreSQL is there too.
func clusterBinary() (string, error) {
	if _, err := workspace.FindBin(); err != nil {
		return "", err
	}
	return os.Executable()
}
