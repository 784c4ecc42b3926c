package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"zoneproof/internal/backup/restore"
	"zoneproof/internal/health"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/wire"
)

// scratchFlags are those of a restore that makes no cluster.
type scratchFlags struct {
	restoreFlags
	restore.Scratch
	shard int
}

func (f *scratchFlags) add(cmd *cobra.Command) {
	f.restoreFlags.add(cmd)
	cmd.Flags().IntVar(&f.shard, "shard", 0, "restore only shard `N`")
	cmd.Flags().StringVar(&f.Dir, "scratch", os.TempDir(), "`folder` with room for the data")
	settingsFlag(cmd, &f.Settings)
	requireFlags(cmd, "restore")
}

func (f *scratchFlags) plan(cmd *cobra.Command) (*restore.Plan, error) {
	if cmd.Flags().Changed("shard") {
		return f.restoreFlags.plan(cmd, &f.shard)
	}
	return f.restoreFlags.plan(cmd, nil)
}

func backupVerifyCommand() *cobra.Command {
	var flags scratchFlags
	cmd := &cobra.Command{
		Use:   "verify --restore PLACE [--at TIME] [--shard N]",
		Short: "Check backups by restoring them",
		Long: `Restore each shard into a scratch folder, check the checksum of every page, and remove it again.

It needs no cluster, and changes nothing in the backups.`,
		Example: "  zoneproof backup verify --restore s3://backups/tickets --restore-key backups.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := flags.plan(cmd)
			if err != nil {
				return err
			}
			defer showProgress(cmd, func(context.Context) string { return flags.Progress(plan) })()
			restored := fmt.Sprintf("all %d shards were", len(plan.Orders))
			if cmd.Flags().Changed("shard") {
				restored = fmt.Sprintf("shard %d was", flags.shard)
			}
			return tell(cmd)(fmt.Sprintf("%s restored to %s, and the pages are sound", restored, wire.MomentOf(plan.At)), flags.Verify(cmd.Context(), plan))
		},
	}
	flags.add(cmd)
	return cmd
}

func backupOpenCommand() *cobra.Command {
	var flags scratchFlags
	cmd := &cobra.Command{
		Use:   "open --restore PLACE --shard N [--at TIME]",
		Short: "Restore one shard into a scratch server, to get rows back",
		Long: `Restore one shard into a scratch PostgreSQL, and print its URL, which works for this user on this machine.

The server runs until this command is interrupted, and is then removed. It needs no cluster, and no other shard's backups.`,
		Example: "  zoneproof backup open --restore s3://backups/tickets --restore-key backups.key --shard 3 --at 2030-05-17T14:03:00Z",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			plan, err := flags.plan(cmd)
			if err != nil {
				return err
			}
			stop := showProgress(cmd, func(context.Context) string { return flags.Progress(plan) })
			defer stop()
			return flags.Serve(cmd.Context(), plan, func(url string) {
				stop()
				cmd.PrintErrf("Shard %d is as it was at %s. Interrupt this command to remove it.\n", flags.shard, wire.MomentOf(plan.At))
				fmt.Fprintln(cmd.OutOrStdout(), url)
			})
		},
	}
	flags.add(cmd)
	requireFlags(cmd, "shard")
	return cmd
}

func backupRestoreShardCommand() *cobra.Command {
	var (
		router admin.Remote
		shard  int
		keys   keyFiles
	)
	cmd := &cobra.Command{
		Use:   "restore-shard --url URL --shard N",
		Short: "Bring back a shard that has lost all three disks",
		Long: `Have a shard whose three nodes run on empty disks restore all that its backups have, and return once it serves.

Like a vouch for an old disk, this accepts that the shard's last writes are lost.`,
		Example: "  zoneproof backup restore-shard --url postgres://owner@router.example.com:5432/zoneproof --shard 3 --restore-key backups.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := keys.read()
			if err != nil {
				return err
			}
			defer showStatus(cmd, router, func(status *health.Cluster) string {
				if shard < 0 || shard >= len(status.Shards) {
					return "waiting for the router"
				}
				return cmp.Or(status.Shards[shard].Seats[0].Why, "waiting for the shard to serve")
			})()
			return tell(cmd)(router.RestoreShard(cmd.Context(), shard, key))
		},
	}
	routerFlag(cmd, &router)
	cmd.Flags().IntVar(&shard, "shard", 0, "the shard's number `N`, from 0")
	keys.add(cmd)
	requireFlags(cmd, "shard")
	return cmd
}
