package main

import (
	"os"

	"github.com/spf13/cobra"

	"zoneproof/internal/collation"
	"zoneproof/internal/move"
)

const urlUsage = "a router's `URL`, for the database's owner; PGPASSWORD may hold the password"

const loadHelp = `Load a dump in pg_dump's plain format, from FILE or standard input.

Each table named by --shard is sharded before its rows come. So is each that was
sharded when "zoneproof dump" wrote it. The others live on shard 0. A load carries on
through failovers. If it stops, the same command on the same dump goes on where it did.

It stops if text would sort otherwise than in the source. Only a dump that was made
with --create, or by "zoneproof dump", says how that was. It also stops if the source
gives its sessions settings, such as a time zone, that the cluster's would lack.

With --follow it copies a PostgreSQL that stays in use, and applies its changes until
it is stopped. Adding --cut-over compares both sides, makes the source refuse writes,
and lets the cluster take them. After any failure, run the same command again.`

func loadCommand() *cobra.Command {
	var load move.Load
	var keys, references []string
	var check bool
	var live liveLoad
	cmd := &cobra.Command{
		Use:   "load --url URL [--shard TABLE=COLUMN]... [--reference TABLE]... [--check] [FILE | --follow SOURCE [--cut-over | --abandon]]",
		Short: "Load what pg_dump wrote, or a live PostgreSQL, and shard its tables",
		Long:  loadHelp,
		Example: `  pg_dump --create --no-owner --no-privileges --file shop.sql shop
  zoneproof load --url "$ROUTER0" --shard seats=event_id --shard orders=event_id --check shop.sql
  zoneproof load --url "$ROUTER0" --shard seats=event_id --shard orders=event_id shop.sql

  zoneproof load --url "$ROUTER0" --shard seats=event_id --follow "$OLD"
  zoneproof load --url "$ROUTER0" --follow "$OLD" --cut-over`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, text := range keys {
				key, err := move.ParseKey(text)
				if err != nil {
					return err
				}
				load.Keys = append(load.Keys, key)
			}
			for _, table := range references {
				load.Keys = append(load.Keys, move.NewKey(table, ""))
			}
			load.Dump, load.Progress = cmd.InOrStdin(), cmd.ErrOrStderr()
			if live.isAsked(cmd) {
				return live.run(cmd.Context(), load, check, args)
			}
			if len(args) == 1 && args[0] != "-" {
				file, err := os.Open(args[0])
				if err != nil {
					return err
				}
				defer func() { _ = file.Close() }() // it was only read
				info, err := file.Stat()
				if err != nil {
					return err
				}
				load.Dump, load.Size = file, info.Size()
			}
			if check {
				return load.Check(cmd.Context())
			}
			return load.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&load.URL, "url", "", urlUsage)
	cmd.Flags().StringArrayVar(&keys, "shard", nil, "shard a table by a column, given as `TABLE=COLUMN`; repeat for others")
	cmd.Flags().StringArrayVar(&references, "reference", nil, "keep a copy of a small `TABLE` on every shard; repeat for others")
	cmd.Flags().Func("source-collation", "the `PROVIDER:LOCALE` of the database that was dumped, if the dump doesn't say", func(text string) error {
		source, err := collation.Parse(text)
		load.Source = &source
		return err
	})
	cmd.Flags().BoolVar(&load.AcceptCollation, "accept-collation", false, "go on although text will sort otherwise than in the source")
	cmd.Flags().BoolVar(&load.AcceptSettings, "accept-settings", false, "go on although sessions will begin with other settings than on the source")
	cmd.Flags().BoolVar(&load.AcceptCode, "accept-code", false, "run the code of other roles' objects with the rights of the role that loads")
	cmd.Flags().BoolVar(&check, "check", false, "change nothing, and list the schema's statements that would fail")
	live.addFlags(cmd)
	requireFlags(cmd, "url")
	return cmd
}

func dumpCommand() *cobra.Command {
	var dump move.Dump
	cmd := &cobra.Command{
		Use:   "dump --url URL [--live] [--no-roles]",
		Short: "Write the database as a script for a cluster or a single PostgreSQL",
		Long: `Write the roles, schema, rows, sequences and grants to standard output, in pg_dump's
plain format. Shard keys are in comments that "zoneproof load" reads and psql skips.
The dump holds the roles' password hashes, so keep it private.

Writes to the cluster wait until the dump has ended, so that it is of one moment. It
runs PostgreSQL 18's pg_dump, which it finds through ZONEPROOF_PG_BIN as a node would.`,
		Example: `  zoneproof dump --url "$ROUTER0" | psql --set ON_ERROR_STOP=on --single-transaction shop`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dump.Progress = cmd.ErrOrStderr()
			return dump.Run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&dump.URL, "url", "", urlUsage)
	// On, writes don't wait for the dump, which was not measured. It is off since DDL or a TRUNCATE can then end the dump, and
	// it needs every router and node to be upgraded. Turn it on to dump a cluster that is selling
	// (journal/bugs/live-dump-is-torn.md).
	cmd.Flags().BoolVar(&dump.Live, "live", false, "let writes go on; all shards are then read in one snapshot")
	cmd.Flags().BoolVar(&dump.NoRoles, "no-roles", false, "leave out roles, owners and grants")
	requireFlags(cmd, "url")
	return cmd
}
