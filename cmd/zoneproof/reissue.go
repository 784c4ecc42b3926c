package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"zoneproof/internal/provision"
	"zoneproof/internal/topology"
)

func reissueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reissue",
		Short: "Write new keys and certificates for a running cluster",
		Long: `Write new keys and certificates for every process and for the operator. Nothing is contacted.

Copy each machine's folder over the one that it has, and restart one zone at a time.

Old certificates stay valid. To end that, give --new-authority and roll the result out. Then
reissue again, with that folder as --authority, and roll that out too. In between,
give each door a new folder, with door init --authority.`,
		Example: "  zoneproof reissue --topology topology.json --authority cluster/authority --dir new",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	topologyFile := flags.String("topology", "", "the current topology: the `file` host/data/topology.json of any machine (required)")
	authorityDir := flags.String("authority", "", "the `folder` of the key that signs, written by init (required)")
	dir := flags.String("dir", "", "`folder` to write (required)")
	successorDir := flags.String("new-authority", "", "`folder` in which to make an authority that will replace that one")
	requireFlags(cmd, "topology", "authority", "dir")
	cmd.RunE = func(*cobra.Command, []string) error {
		t, err := topology.Read(*topologyFile)
		if err != nil {
			return err
		}
		if err := provision.Reissue(*dir, t, *authorityDir, *successorDir); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote credentials for topology version %d. Copy each folder in %s over its machine's, and restart one zone at a time.\n",
			t.Version, filepath.Join(*dir, provision.MachinesDir))
		if *successorDir != "" {
			fmt.Fprintf(cmd.OutOrStdout(), "Then give each door a folder from door init --authority %s, and restart it. Until then it trusts the old authority.\n", *successorDir)
		}
		return nil
	}
	return cmd
}
