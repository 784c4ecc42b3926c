package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"zoneproof/internal/control/api"
)

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain zone:NAME|machine:NAME",
		Short: "Empty a zone or a machine of primaries, and keep it so",
		Long: `Empty a zone or a machine of primaries, by planned failovers, and return once it has none.

Until the drain is undone, a primary that an election puts there is moved out again, and the seats
there are not replaced, however long they are silent. Interrupting the command doesn't undo it.`,
		Example: `  zoneproof drain --config cluster/operator zone:a
  zoneproof drain --config cluster/operator zone:a --undo`,
		Args: oneArgument("zone:NAME or machine:NAME"),
	}
	undo := cmd.Flags().Bool("undo", false, "let primaries back")
	return asOperator(cmd, func(client *api.Client, args []string) error {
		if _, err := client.Change(cmd.Context(), api.DrainCommand, api.Drain{Target: args[0], Undo: *undo}); err != nil {
			return err
		}
		if *undo {
			fmt.Fprintln(cmd.OutOrStdout(), args[0], "may hold primaries again")
			return nil
		}
		err := client.AwaitDrained(cmd.Context(), args[0], func(progress string) { cmd.PrintErrln(progress) })
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), args[0], "holds no primary")
		}
		return err
	})
}

func drillsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drills pause|resume",
		Short: "Pause planned failovers, as for an on-sale, or resume them",
		Long: `Pause planned failovers, as for an on-sale, or resume them.

A pause stops drills and balancing, but not drains. One failover that has begun may still finish.`,
		Example:   "  zoneproof drills pause --config cluster/operator",
		ValidArgs: []string{"pause", "resume"},
		Args:      cobra.MatchAll(oneArgument("pause or resume"), cobra.OnlyValidArgs),
	}
	return asOperator(cmd, func(client *api.Client, args []string) error {
		_, err := client.Change(cmd.Context(), api.PauseCommand, args[0] == "pause")
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "planned failovers are %sd\n", args[0])
		}
		return err
	})
}
