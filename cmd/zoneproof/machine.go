package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"zoneproof/internal/backup"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/creds"
	"zoneproof/internal/health"
	"zoneproof/internal/provision"
	"zoneproof/internal/terse"
	"zoneproof/internal/topology"
)

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "machine",
		Short:   "Add a machine to a running cluster, spread seats over its machines, or retire one",
		Example: "  zoneproof machine retire --config cluster/operator 10.0.1.1",
		Args:    cobra.NoArgs,
		RunE:    showHelp,
	}
	cmd.AddCommand(machineAddCommand(), machineSpreadCommand(), machineRetireCommand())
	return cmd
}

func machineAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOST",
		Short: "List a machine, and write its folder",
		Long: `List a machine, and write the folder that its host starts from. It is a spare until a machine
is lost or retired, a shard is added, or seats are spread. It may also run a router, and take
over its zone's control plane and member of etcd.

For a machine that is listed already, such as one that was reinstalled, the folder also has fresh
credentials and an empty disk for each of its nodes and routers, and for its control plane and etcd.`,
		Example: "  zoneproof machine add --config cluster/operator --authority cluster/authority --zone a --room 8 --dir new 10.0.1.4",
		Args:    oneArgument("the machine's address"),
	}
	var m newMachine
	flags := cmd.Flags()
	loadAuthority, guardRoom := authorityFlag(cmd), spareRoomFlag(cmd)
	flags.StringVar(&m.dir, "dir", "", "`folder` to write (required)")
	flags.StringVar(&m.zone, "zone", "", "the machine's zone (required)")
	flags.IntVar(&m.room, "room", 0, "most seats that it may come to hold (required)")
	flags.Uint16Var(&m.port, "port", 7399, "its host's port; its nodes take the next ones")
	flags.BoolVar(&m.router, "router", false, "run a router there; doors find it by themselves")
	flags.Uint16Var(&m.routerPort, "router-port", 6432, "that router's port")
	flags.BoolVar(&m.control, "control", false, "run its zone's control plane and etcd there, in place of the old ones")
	flags.Uint16Var(&m.controlPort, "control-port", 7300, "that control plane's port; etcd takes the next two")
	requireFlags(cmd, "dir", "zone", "room")
	return asOperator(cmd, func(client *api.Client, args []string) error {
		m.host = args[0]
		if err := m.check(); err != nil {
			return err
		}
		authority, err := loadAuthority(client)
		if err != nil {
			return err
		}
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		zone, err := status.Topology.ZoneNamed(m.zone)
		if err != nil {
			return err
		}
		backups, err := backupsOfNewMachines(cmd.Flag("authority").Value.String(), status.Cluster)
		if err != nil {
			return err
		}
		changed, err := m.rehearse(status.Topology, zone)
		if err == nil {
			err = guardRoom(status, changed)
		}
		if err != nil {
			return err
		}
		t, err := m.list(cmd.Context(), client, zone)
		if err == nil {
			err = m.write(t, zone, authority, backups)
		}
		if err == nil && m.control { // the operator must find it when it is the active one
			err = t.Write(filepath.Join(cmd.Flag("config").Value.String(), topology.File))
		}
		if err == nil {
			err = renewClusterFolder(cmd, t)
		}
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "machine:%s is listed. Move %s to it, and start zoneproof host there.\n", provision.MachineName(m.host), m.dir)
		}
		return err
	})
}

// renewClusterFolder keeps up the topology from which doors get their first routers, if --config is still in the folder that init wrote.
func renewClusterFolder(cmd *cobra.Command, t *topology.Topology) error {
	path := filepath.Join(cmd.Flag("config").Value.String(), "..", topology.File)
	held, err := topology.Read(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && held.Cluster != t.Cluster {
		return nil
	}
	if err == nil {
		err = t.Write(path)
	}
	if err != nil {
		return fmt.Errorf("the change is made, but new doors will not know of it: %w", err)
	}
	return nil
}

// newMachine is what "machine add" was told.
type newMachine struct {
	host, zone, dir               string
	room                          int
	router, control               bool
	port, routerPort, controlPort uint16
}

func (m newMachine) check() error {
	switch _, err := os.Lstat(m.dir); {
	case m.room < 0 || m.room > topology.MaxShards:
		return fmt.Errorf("--room must be 0 to %d", topology.MaxShards)
	case net.ParseIP(m.host).IsUnspecified():
		return fmt.Errorf("%s is no machine's address", m.host)
	case m.port == 0:
		return errors.New("--port is 0: name the port that the machine's host will listen on")
	case m.routerPort == 0 || m.controlPort == 0 || m.controlPort > math.MaxUint16-2:
		return errors.New("--router-port must be 1 to 65535, and --control-port 1 to 65533")
	case err == nil:
		return fmt.Errorf("%s exists already: name a new folder", m.dir)
	}
	if err := os.MkdirAll(m.dir, 0o700); err != nil { // so that nothing is listed whose folder can't be written
		return err
	}
	return os.Remove(m.dir)
}

func (m newMachine) at(port uint16) string { return net.JoinHostPort(m.host, strconv.Itoa(int(port))) }

func (m newMachine) controlIn(zone topology.Zone) topology.Control {
	return topology.Control{Zone: zone, Address: m.at(m.controlPort), Metadata: m.at(m.controlPort + 1)}
}

func (m newMachine) machineIn(zone topology.Zone) topology.Machine {
	return topology.Machine{Name: provision.MachineName(m.host), Zone: zone, Address: m.at(m.port), Seats: m.room}
}

func (m newMachine) routerIn(zone topology.Zone) topology.Router {
	return topology.Router{Zone: zone, Address: m.at(m.routerPort), Machine: provision.MachineName(m.host)}
}

// rehearse makes all of list's changes on a copy, so that a mistake in the last doesn't leave the first in force.
func (m newMachine) rehearse(t *topology.Topology, zone topology.Zone) (*topology.Topology, error) {
	t = t.Next()
	err := decide.AddMachine(t, m.machineIn(zone))
	if err == nil && m.router {
		err = decide.AddRouter(t, m.routerIn(zone))
	}
	if err == nil && m.control {
		err = decide.PlaceControl(t, m.controlIn(zone))
	}
	return t, cmp.Or(err, t.Validate())
}

// list returns the topology that has the machine and its processes.
func (m newMachine) list(ctx context.Context, client *api.Client, zone topology.Zone) (*topology.Topology, error) {
	t, err := client.Change(ctx, api.AddMachineCommand, m.machineIn(zone))
	if err == nil && m.router {
		t, err = client.Change(ctx, api.AddRouterCommand, m.routerIn(zone))
	}
	if err == nil && m.control {
		t, err = client.PlaceControl(ctx, m.controlIn(zone))
	}
	return t, err
}

func (m newMachine) write(t *topology.Topology, zone topology.Zone, authority *creds.Identity, backups *backup.Settings) error {
	err := provision.WriteMachine(m.dir, t, provision.MachineName(m.host), authority)
	if err == nil && backups != nil {
		err = backups.Write(provision.BackupsOf(m.dir))
	}
	if err == nil && m.control {
		err = provision.JoinEtcd(m.dir, t, slices.Index(t.Controls, m.controlIn(zone)))
	}
	return err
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

// spareRoomFlag adds --use-spare-room to a command, and returns what refuses a change that would need it.
func spareRoomFlag(cmd *cobra.Command) func(*api.Status, *topology.Topology) error {
	accepted := cmd.Flags().Bool("use-spare-room", false, "go on even if a zone then has no room for the seats of a machine that it loses")
	return func(status *api.Status, changed *topology.Topology) error {
		if err := status.KeepsSpareRoom(changed); err != nil && !*accepted {
			return fmt.Errorf("%w: first run zoneproof machine add, or accept that with --use-spare-room", err)
		}
		return nil
	}
}

func machineSpreadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spread",
		Short: "Even out each zone's seats over its machines, in proportion to their room",
		Long: `Even out each zone's seats over its machines, spares included, in proportion to their room.
The command returns at once, and "zoneproof control status" shows the moves.`,
		Example: "  zoneproof machine spread --config cluster/operator",
		Args:    cobra.NoArgs,
	}
	stop := cmd.Flags().Bool("stop", false, "begin no more moves")
	return asOperator(cmd, func(client *api.Client, _ []string) error {
		_, err := client.Change(cmd.Context(), api.SpreadCommand, !*stop)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), terse.Choose(*stop, "No more seats will be spread.", "Seats are being spread."))
		}
		return err
	})
}

func machineRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire HOST",
		Short: "Move a machine's seats to others in its zone, and then forget it",
		Long: `Move a machine's seats to others in its zone, whether it is alive or not, and then forget it.
Its router stops too, once its zone has another. The command returns at once, and
"zoneproof control status" shows the moves.`,
		Example: "  zoneproof machine retire --config cluster/operator 10.0.1.1",
		Args:    oneArgument("the machine's address"),
	}
	guardRoom := spareRoomFlag(cmd)
	return asOperator(cmd, func(client *api.Client, args []string) error {
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		name, changed := provision.MachineName(args[0]), status.Topology.Next()
		if m := changed.Machine(name); m != nil && status.Answering[name] { // a lost machine is what the spare room is for
			m.Retiring = true
		}
		if err := guardRoom(status, changed); err != nil {
			return err
		}
		t, err := client.Change(cmd.Context(), api.RetireMachineCommand, name)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "machine:%s is retiring\n", name)
		if slices.ContainsFunc(changed.Controls, func(c topology.Control) bool {
			host, _, _ := net.SplitHostPort(c.Address) // the topology is valid
			return provision.MachineName(host) == name
		}) {
			fmt.Fprintln(cmd.OutOrStdout(), "It still has its zone's control plane and etcd: give those to another with zoneproof machine add --control.")
		}
		return renewClusterFolder(cmd, t)
	})
}
