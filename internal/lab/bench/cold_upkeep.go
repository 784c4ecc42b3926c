package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zoneproof/internal/backup"
	"zoneproof/internal/lab/dev"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
	"zoneproof/internal/wire"
)

// splitShare is enough of a cold shard for dozens of steps.
const splitShare = 0.1

var (
	coldFailover = &row{name: "  longest at a switchover, ms", target: target{under, 300, false}, worst: true}
	coldAfter    = &row{name: "  p99 from then on, ms", worst: true}
	coldCopy     = &row{name: "  a copy, % of the disk's speed", target: target{atLeast, 50, false}}
	coldBackup   = &row{name: "  a backup, % of the disk's speed", target: target{atLeast, 50, false}}
	// At this rate, half of 47 GB of these rows move in 30 minutes.
	coldMove = &row{name: "  rows moved a second", target: target{atLeast, 28_000, false}}
)

func (c *coldShard) awaitScrubbed(ctx context.Context) error {
	return c.ours.AwaitShard(ctx, 0, func(s dev.Shard) bool {
		return s.Whole() && !slices.ContainsFunc(s, func(p dev.Process) bool { return p.Scrubbing })
	})
}

// failOver shows what a new primary's cold cache costs.
func (c *coldShard) failOver(ctx context.Context) error {
	s, err := c.serve(ctx, cmp.Or(c.Rate, coldRate), func(ctx context.Context) error { return c.switchover(ctx, "0") })
	if err != nil {
		return err
	}
	c.say("from a switchover on: %s", s.waits)
	c.note(coldFailover, s.waits.percentile(100))
	c.note(coldAfter, s.waits.percentile(99))
	return c.awaitScrubbed(ctx)
}

// refill times the copy of a replica that has lost its disk.
func (c *coldShard) refill(ctx context.Context) error {
	shard, err := c.ours.Shard(ctx, 0)
	if err != nil {
		return err
	}
	replica := slices.IndexFunc(shard, func(p dev.Process) bool { return p.Role == wire.Replica })
	if replica < 0 {
		return fmt.Errorf("the shard has no replica: %s", shard)
	}
	for _, action := range []dev.Action{dev.Kill, dev.Wipe} {
		if _, err := c.ours.apply(ctx, action, shard[replica].Name); err != nil {
			return err
		}
	}
	return c.raceDisk("a copy", coldCopy, func() error {
		if _, err := c.ours.apply(ctx, dev.Restart, shard[replica].Name); err != nil {
			return err
		}
		return inTurn(ctx, c.confine, c.ours.AwaitWhole)
	})
}

// backUp restarts the cluster with backups, which the peer lacked, and times the second full one.
func (c *coldShard) backUp(ctx context.Context) error {
	dir, options, place := c.ours.Dir(), c.ours.Options(), filepath.Join(c.dir, "backups")
	options.Backups = &backup.Settings{Place: place}
	if err := errors.Join(c.awaitScrubbed(ctx), os.Mkdir(place, 0o700), c.ours.close()); err != nil {
		return err
	}
	again, err := dev.Start(dir, c.binary, options, c.log)
	if err != nil {
		return err
	}
	c.ours.Supervisor = again
	if err := inTurn(ctx, again.Boot, c.confine, func(ctx context.Context) error { return again.AwaitRestorable(ctx, time.Now()) }); err != nil {
		return err
	}
	return c.raceDisk("a full backup", coldBackup, func() error {
		_, err := admin.Remote(c.ours.urls[0]).Backup(ctx, true)
		return err
	})
}

// raceDisk times some work on all the data, beside a plain write of a part of as much.
func (c *coldShard) raceDisk(what string, r *row, work func() error) error {
	disk, err := diskSpeed(c.dir, c.coldMemory())
	if err != nil {
		return err
	}
	began := time.Now()
	if err := work(); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	took := time.Since(began).Seconds()
	speed := float64(c.coldMB()) / took
	c.say("%s: %.1f s, or %.0f MB/s; the disk writes %.0f MB/s", what, took, speed, disk)
	c.note(r, 100*speed/disk)
	return nil
}

// diskSpeed is the megabytes a second at which a new file becomes durable.
func diskSpeed(dir string, bytes int64) (float64, error) {
	file, err := os.CreateTemp(dir, "speed")
	if err != nil {
		return 0, err
	}
	block, err := io.ReadAll(io.LimitReader(rand.Reader, 1<<20))
	began, blocks := time.Now(), 0
	for ; int64(blocks)<<20 < bytes && err == nil; blocks++ {
		_, err = file.Write(block)
	}
	err = errors.Join(err, file.Sync())
	return float64(blocks) / time.Since(began).Seconds(), errors.Join(err, file.Close(), os.Remove(file.Name()))
}

// split leaves out the time until the first step has ended, in which the source builds an index of all its rows.
func (c *coldShard) split(ctx context.Context) error {
	router := admin.Remote(c.ours.urls[0])
	began := time.Now()
	report, err := router.Move(ctx, fmt.Sprintf("split(0, 1, %g)", splitShare))
	if err != nil {
		return err
	}
	first, moving := mover.Status{}, began
	last, err := router.Follow(ctx, report.Moves[0], func(now mover.Status) {
		if first.Rows == 0 && !now.Over {
			first, moving = now, time.Now()
		}
	})
	if err != nil || !last.Complete() {
		return errors.Join(fmt.Errorf("the split is not complete: %s", last), err)
	}
	rate := float64(last.Rows-first.Rows) / time.Since(moving).Seconds()
	c.say("a split: its first step after %.1f s, then %.0f rows a second; %d rows in %d steps, %.0f bytes of WAL for each, longest hold %.0f ms",
		moving.Sub(began).Seconds(), rate, last.Rows, last.Steps, ratio(float64(last.WAL), float64(last.Rows)), millis(last.LongestHold))
	c.note(coldMove, rate)
	return nil
}
