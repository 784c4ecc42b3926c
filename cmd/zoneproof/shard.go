package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"zoneproof/internal/collation"
	"zoneproof/internal/config"
	"zoneproof/internal/control/api"
	"zoneproof/internal/control/decide"
	"zoneproof/internal/creds"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/provision"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/topology"
)

func joinFlags(cmd *cobra.Command) *admin.Joining {
	var how admin.Joining
	cmd.Flags().StringVar(&how.MaxHold, "max-hold", mover.DefaultMaxHold, "give a try up once it has kept writers waiting for this `DURATION`")
	cmd.Flags().BoolVar(&how.AcceptRefusals, "accept-refusals", false, "add a second shard even if some functions or triggers may then be refused")
	return &how
}

func reportJoin(cmd *cobra.Command, shard int, err error) error {
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Shard %d has joined. To give it rows, run zoneproof rebalance.\n", shard)
	}
	return err
}

func joinCommand() *cobra.Command {
	var router admin.Remote
	cmd := &cobra.Command{
		Use:     "join --url URL --shard N",
		Short:   "Finish adding a shard, if that was interrupted or a vouch has lost it",
		Example: "  zoneproof join " + exampleURL + " --shard 4",
		Args:    cobra.NoArgs,
	}
	routerFlag(cmd, &router)
	shard, how := cmd.Flags().Int("shard", 0, "the number `N` of the shard"), joinFlags(cmd)
	requireFlags(cmd, "shard")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return reportJoin(cmd, *shard, router.Join(cmd.Context(), *shard, *how))
	}
	return cmd
}

func devAddShardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add-shard",
		Short:   "Add an empty shard to the running cluster",
		Example: "  zoneproof dev add-shard --dir /tmp/cluster",
		Args:    cobra.NoArgs,
	}
	how := joinFlags(cmd)
	return onCluster(cmd, func(c *dev.Cluster, _ []string) error {
		shard, err := c.AddShard(cmd.Context(), *how)
		return reportJoin(cmd, shard, err)
	})
}

func controlShardCommand() *cobra.Command {
	add := shardAddCommand()
	cmd := &cobra.Command{Use: "shard", Short: "Add a shard to a running cluster", Example: add.Example, Args: cobra.NoArgs, RunE: showHelp}
	cmd.AddCommand(add)
	return cmd
}

func shardAddCommand() *cobra.Command {
	var router admin.Remote
	cmd := &cobra.Command{
		Use:     "add",
		Short:   "Start an empty shard on the machines with the most room, and have it join",
		Example: "  zoneproof control shard add --config cluster/operator --authority cluster/authority " + exampleURL,
		Args:    cobra.NoArgs,
	}
	routerFlag(cmd, &router)
	loadAuthority, how, guardRoom := authorityFlag(cmd), joinFlags(cmd), spareRoomFlag(cmd)
	checkOnly := cmd.Flags().Bool("check", false, "only look for spare room, and for what a second shard would break")
	return asOperator(cmd, func(client *api.Client, _ []string) error {
		ctx := cmd.Context()
		authority, err := loadAuthority(client)
		if err != nil {
			return err
		}
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		joined, order, err := router.Joined(ctx)
		if err != nil {
			return err
		}
		interrupted, t := joined < len(status.Topology.Shards), status.Topology.Next()
		if !interrupted {
			err = guardRoom(status, withShard(status))
			t.AddShard([topology.Zones]topology.Seat{})
		}
		if joined == 1 || *checkOnly {
			err = errors.Join(err, router.CheckJoin(ctx, joined, *how))
		}
		if err != nil {
			return err
		} else if *checkOnly {
			fmt.Fprintf(cmd.OutOrStdout(), "Nothing was found that keeps shard %d from being added.\n", joined)
			return nil
		}
		request, err := requestShard(t, order, authority)
		if err != nil {
			return err
		}
		if _, err := client.Change(ctx, api.AddShardCommand, request); err != nil && !interrupted {
			return err
		} else if err != nil { // it needs them only if etcd has lost the first ones
			cmd.PrintErrf("The control plane did not take the shard's files again: %v\n", err)
		}
		cmd.PrintErrf("Shard %d is starting. If this command fails now, run it again.\n", joined)
		return reportJoin(cmd, joined, router.Join(ctx, joined, *how))
	})
}

// withShard is the topology as the control plane would place one more shard. If it could not, it says why itself.
func withShard(status *api.Status) *topology.Topology {
	world, next := decide.World{Hosts: status.Answering}, status.Topology.Next()
	if world.AddShard(next) != nil {
		return status.Topology
	}
	return next
}

// requestShard signs for the last shard's nodes, wherever they will run.
func requestShard(t *topology.Topology, order collation.Collation, authority *creds.Identity) (request api.AddShard, err error) {
	dir, err := os.MkdirTemp("", "zoneproof-shard-")
	if err != nil {
		return request, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	request.Shard = len(t.Shards) - 1
	err = provision.WriteShard(t, order, authority, func(p provision.Process) provision.Home { return p.In(dir) })
	for zone, node := range provision.LastShard(t) {
		paths := []string{config.CharterPath(node.In(dir).Data())}
		for _, name := range api.CredentialFiles {
			paths = append(paths, filepath.Join(node.In(dir).Config(), name))
		}
		request.Files[zone] = map[string][]byte{}
		for i := 0; err == nil && i < len(paths); i++ {
			request.Files[zone][filepath.Base(paths[i])], err = os.ReadFile(paths[i])
		}
	}
	return request, err
}
