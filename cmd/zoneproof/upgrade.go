package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"zoneproof/internal/control"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/upgrade"
	"zoneproof/internal/host/image"
)

func upgradeExtension(*cobra.Command) func() control.Extension { return upgrade.Extension }

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Move every node and router to another image, one zone at a time",
		Long: `Move every node and router to another image, one zone at a time.

Every machine fetches the image first. Each zone then hands over its primaries by planned
failovers, restarts, and must stay well before the next begins. The upgrade halts if health
drops. The control plane runs it, so it carries on if this command ends.`,
		Example: `  zoneproof upgrade --config cluster/operator --image registry.example.com/zoneproof:v2
  zoneproof upgrade --config cluster/operator --rollback`,
		Args: cobra.NoArgs,
	}
	var (
		request                      upgrade.Request
		registry                     image.Registry
		status, halt, detach, asJSON bool
	)
	flags, pace := cmd.Flags(), upgrade.DefaultPace
	flags.StringVar(&request.Image, "image", "", "`image` to run, by tag or by digest; this also resumes a halted upgrade")
	flags.BoolVar(&request.Rollback, "rollback", false, "go back to what ran before the last upgrade, whatever its state")
	flags.BoolVar(&status, "status", false, "show the upgrade that is under way, or the last")
	flags.BoolVar(&halt, "halt", false, "begin no further step")
	flags.DurationVar(&request.Pace.Soak, "soak", pace.Soak, "how long a zone must stay well before the next begins")
	flags.DurationVar(&request.Pace.Grace, "grace", pace.Grace, "how long another zone may be unwell, or a fetch may fail, before it halts")
	flags.DurationVar(&request.Pace.Timeout, "timeout", pace.Timeout, "how long one stage in one zone may take before it halts")
	flags.BoolVar(&detach, "detach", false, "return once it has started")
	flags.BoolVar(&asJSON, "json", false, "print its state as JSON, and don't wait")
	insecureRegistryFlag(cmd, &registry.Insecure)
	cmd.MarkFlagsOneRequired("image", "rollback", "status", "halt")
	cmd.MarkFlagsMutuallyExclusive("image", "rollback", "status", "halt")
	return asOperator(cmd, func(client *api.Client, _ []string) (err error) {
		ctx, out, command := cmd.Context(), cmd.OutOrStdout(), upgrade.StartCommand
		switch {
		case status:
			command = upgrade.StatusCommand
		case halt:
			command = upgrade.HaltCommand
		case !request.Rollback:
			if request.Image, err = registry.Pin(ctx, request.Image); err != nil {
				return err
			}
		}
		var state upgrade.State
		switch err := client.Call(ctx, command, request, &state); {
		case err != nil:
			return err
		case asJSON:
			return json.NewEncoder(out).Encode(state)
		case status || halt || detach:
			fmt.Fprintln(out, &state)
			return nil
		}
		return upgrade.Follow(ctx, client, &state, out)
	})
}
