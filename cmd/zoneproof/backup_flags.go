package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/disk"
	"zoneproof/internal/wire"
)

// placeFlags name a place of backups.
type placeFlags struct{ place string }

func (f placeFlags) source() (from backup.Source, err error) {
	if from.Place = f.place; !strings.Contains(f.place, "://") {
		from.Place, err = filepath.Abs(f.place)
	}
	return from, err
}

// readKey gives no key for no file.
func readKey(file string) (string, error) {
	if file == "" {
		return "", nil
	}
	text, err := disk.ReadText(file)
	key := strings.TrimSpace(string(text))
	if err != nil || key == "" {
		return "", errors.Join(fmt.Errorf("%s holds no key", file), err)
	}
	return key, nil
}

// keyFiles hold the private keys that a restore may need.
type keyFiles []string

func (k *keyFiles) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(k), "restore-key", nil, "`file` with the key of the backups; repeat it if the key has changed")
}

func (k *keyFiles) read() (keys string, _ error) {
	for _, file := range *k {
		key, err := readKey(file)
		if err != nil {
			return "", err
		}
		keys = strings.TrimSpace(keys + "\n" + key)
	}
	return keys, store.CheckKeys(keys)
}

// backupFlags turn backups on.
type backupFlags struct {
	placeFlags
	keyFile string
	every   time.Duration
}

func (f *backupFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.place, "backups", "", "back up continuously to this `PLACE`: a folder, s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX")
	cmd.Flags().StringVar(&f.keyFile, "backups-key", "", "encrypt the backups for the key in this `file`, which \"zoneproof backup key\" makes; nodes get only its public half")
	cmd.Flags().DurationVar(&f.every, "backups-every", backup.DefaultEvery, "time between a shard's base backups")
}

// read returns nil without --backups.
func (f *backupFlags) read(cmd *cobra.Command) (*backup.Settings, error) {
	if f.place == "" {
		return nil, needs(cmd, "backups", "backups-key", "backups-every")
	}
	to, err := f.source()
	if err == nil {
		to.Key, err = readKey(f.keyFile)
	}
	if err != nil {
		return nil, err
	}
	s := &backup.Settings{Place: to.Place, Every: f.every.String()}
	if s.PublicKey, err = store.PublicKey(to.Key); err != nil {
		return nil, err
	}
	if _, err := store.ForWriting(*s, ""); err != nil {
		return nil, err
	}
	_, err = s.Interval()
	return s, err
}

// restoreFlags choose what to restore.
type restoreFlags struct {
	placeFlags
	keys keyFiles
	at   string
}

func (f *restoreFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.place, "restore", "", "restore the backups in this `PLACE`")
	f.keys.add(cmd)
	cmd.Flags().StringVar(&f.at, "at", "", "the `TIME` to restore, such as 2030-05-17T14:03:00Z (default: the newest that can be)")
}

// plan is of one shard, unless that is nil. It is nil without --restore.
func (f *restoreFlags) plan(cmd *cobra.Command, shard *int) (*restore.Plan, error) {
	if f.place == "" {
		return nil, needs(cmd, "restore", "restore-key", "at")
	}
	from, err := f.source()
	if err == nil {
		from.Key, err = f.keys.read()
	}
	if err != nil {
		return nil, err
	}
	var at time.Time
	if cmd.Flags().Changed("at") {
		if at, err = time.Parse(time.RFC3339, f.at); err != nil || at.IsZero() {
			return nil, fmt.Errorf("--at is %q: give a time in RFC 3339, such as 2030-05-17T14:03:00Z", f.at)
		}
	}
	defer showWait(cmd, "reading the WAL around the moment")()
	if shard != nil {
		return restore.PlanShard(cmd.Context(), from, *shard, at)
	}
	return restore.NewPlan(cmd.Context(), from, at)
}

// planCluster is plan for a new cluster, which takes its number of shards from the backups.
func (f *restoreFlags) planCluster(cmd *cobra.Command, shards *int) (*restore.Plan, error) {
	plan, err := f.plan(cmd, nil)
	if plan == nil || err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("shards") && *shards != len(plan.Orders) {
		return nil, fmt.Errorf("--shards is %d, but the backups have %d: leave it out", *shards, len(plan.Orders))
	}
	*shards = len(plan.Orders)
	cmd.PrintErrf("Restoring %d shards to %s.\n", *shards, wire.MomentOf(plan.At))
	return plan, nil
}

// checkedRestoreFlags are for a restore on other machines, which this command could not undo. It first reads all the files.
type checkedRestoreFlags struct {
	restoreFlags
	unchecked bool
}

func (f *checkedRestoreFlags) add(cmd *cobra.Command) {
	f.restoreFlags.add(cmd)
	// On, a large restore begins sooner, by the time that one machine takes to read it all. It is off since a damaged file
	// would then leave a cluster that lacks a shard. Turn it on if "backup verify" has passed lately (journal/decisions/backups.md).
	cmd.Flags().BoolVar(&f.unchecked, "restore-unchecked", false, "don't first read all the files to restore; a damaged one then stops only its own shard")
}

func (f *checkedRestoreFlags) planCluster(cmd *cobra.Command, shards *int) (*restore.Plan, error) {
	plan, err := f.restoreFlags.planCluster(cmd, shards)
	if plan == nil || err != nil || f.unchecked {
		return plan, err
	}
	var checked atomic.Int64
	defer showProgress(cmd, func(context.Context) string {
		return fmt.Sprintf("the files of %d of %d shards are checked; --restore-unchecked skips this", checked.Load(), len(plan.Orders))
	})()
	return plan, plan.Check(cmd.Context(), &checked)
}

// needs refuses any of some flags, when the one that they belong to is empty.
func needs(cmd *cobra.Command, main string, others ...string) error {
	if cmd.Flags().Changed(main) {
		return fmt.Errorf("--%s is empty: name a folder or a URL", main)
	}
	for _, flag := range others {
		if cmd.Flags().Changed(flag) {
			return fmt.Errorf("--%s needs --%s", flag, main)
		}
	}
	return nil
}
