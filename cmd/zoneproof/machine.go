package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"zoneproof/internal/backup"
	"zoneproof/internal/control/api"
	"zoneproof/internal/creds"
	"zoneproof/internal/health"
	"zoneproof/internal/provision"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "machine",
		Short:   "Add a machine to a running cluster, or retire one",
		Example: "  zoneproof machine retire --config cluster/operator 10.0.1.1",
		Args:    cobra.NoArgs,
		RunE:    showHelp,
	}
	cmd.AddCommand(machineAddCommand(), machineRetireCommand())
	return cmd
}

func machineAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOST",
		Short: "List a machine as a spare, and write its folder",
		Long: `List a machine as a spare, and write the folder that its host starts from.

For a machine that is listed already, such as one that was reinstalled, the folder also has fresh
credentials and an empty disk for each of its nodes and routers, and for its control plane and etcd.`,
		Example: "  zoneproof machine add --config cluster/operator --authority cluster/authority --zone a --room 8 --dir new 10.0.1.4",
		Args:    oneArgument("the machine's address"),
	}
	flags := cmd.Flags()
	loadAuthority := authorityFlag(cmd)
	dir := flags.String("dir", "", "`folder` to write (required)")
	zoneName := flags.String("zone", "", "the machine's zone (required)")
	room := flags.Int("room", 0, "most seats that it may come to hold (required)")
	port := flags.Uint16("port", 7399, "its host's port; its nodes take the next ones")
	requireFlags(cmd, "dir", "zone", "room")
	return asOperator(cmd, func(client *api.Client, args []string) error {
		if *port == 0 {
			return errors.New("--port is 0: name the port that the machine's host will listen on")
		}
		authority, err := loadAuthority(client)
		if err != nil {
			return err
		}
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		added := topology.Machine{Name: provision.MachineName(args[0]), Address: net.JoinHostPort(args[0], strconv.Itoa(int(*port))), Seats: *room}
		if added.Zone, err = status.Topology.ZoneNamed(*zoneName); err != nil {
			return err
		}
		backups, err := backupsOfNewMachines(cmd.Flag("authority").Value.String(), status.Cluster)
		if err != nil {
			return err
		}
		t, err := client.Change(cmd.Context(), api.AddMachineCommand, added)
		if err != nil {
			return err
		}
		if err = provision.WriteMachine(*dir, t, added.Name, authority); err == nil && backups != nil {
			err = backups.Write(provision.BackupsOf(*dir))
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "machine:%s is listed. Move %s to it, and start zoneproof host there.\n", added.Name, *dir)
		return nil
	})
}

// backupsOfNewMachines reads the settings that lie beside the authority's key. They are nil if the cluster makes no backups.
func backupsOfNewMachines(authority string, cluster *health.Cluster) (*backup.Settings, error) {
	path := filepath.Join(authority, backup.SettingsFile)
	settings, err := backup.ReadSettings(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if cluster != nil && cluster.Backups != nil && (err != nil || !mayBeInUse(settings, cluster)) {
		return nil, fmt.Errorf("the new machine would not make the cluster's backups: copy any machine's %s to %s", provision.BackupsOf(""), path)
	}
	return terse.Choose(err == nil, &settings, nil), nil
}

// mayBeInUse is false if every primary that backs up is known to have other settings.
func mayBeInUse(settings backup.Settings, cluster *health.Cluster) bool {
	return slices.ContainsFunc(cluster.Shards, func(shard health.Shard) bool {
		return slices.ContainsFunc(shard.Seats[:], func(seat health.Seat) bool {
			return seat.Backups != nil && (seat.Backups.Settings == "" || seat.Backups.Settings == settings.Digest())
		})
	})
}

// authorityFlag adds --authority to an operator's command, and returns what loads that.
func authorityFlag(cmd *cobra.Command) func(*api.Client) (*creds.Identity, error) {
	dir := cmd.Flags().String("authority", "", "the `folder` of the key that signs, written by init (required)")
	requireFlags(cmd, "authority")
	return func(client *api.Client) (*creds.Identity, error) {
		authority, err := creds.Load(*dir)
		if err == nil && !authority.Certificate.Leaf.Equal(client.Identity.Authority) {
			return nil, errors.New("--authority is not this cluster's: name the authority folder that init wrote")
		}
		return authority, err
	}
}

func machineRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire HOST",
		Short: "Move a machine's seats to others in its zone, and then forget it",
		Long: `Move a machine's seats to others in its zone, whether it is alive or not, and then forget it.

The command returns at once, and "zoneproof control status" shows the moves. A machine that runs a
router stays listed for that.`,
		Example: "  zoneproof machine retire --config cluster/operator 10.0.1.1",
		Args:    oneArgument("the machine's address"),
	}
	return asOperator(cmd, func(client *api.Client, args []string) error {
		name := provision.MachineName(args[0])
		_, err := client.Change(cmd.Context(), api.RetireMachineCommand, name)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "machine:%s is retiring\n", name)
		}
		return err
	})
}
