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
const splitShare = 0.02

var (
	coldFailover  = &row{name: "  longest at a switchover, ms", target: target{under, 300, false}, worst: true}
	coldAfter     = &row{name: "  p99 from then on, ms", worst: true}
	coldLoss      = &row{name: "  longest at a zone's loss, ms", target: target{under, 600, false}, worst: true}
	coldAfterLoss = &row{name: "  p99 with that zone down, ms", worst: true}
	coldCopy      = &row{name: "  a copy, % of the disk's speed", target: target{atLeast, 50, false}}
	coldBackup    = &row{name: "  a backup, % of the disk's speed", target: target{atLeast, 50, false}}
	// At this rate, half of 47 GB of these rows move in 30 minutes.
	coldMove = &row{name: "  rows moved a second", target: target{atLeast, 28_000, false}}
)

// patiently repeats a wait, whose own limit is meant for small shards, for as long as the data takes at 5 MB a second.
func (c *coldShard) patiently(wait func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		for deadline := time.Now().Add(time.Duration(c.coldMB()/5) * time.Second); ; {
			if err := wait(ctx); !errors.Is(err, dev.ErrNotReady) || time.Now().After(deadline) {
				return err
			}
		}
	}
}

func (c *coldShard) awaitScrubbed(ctx context.Context) error {
	return c.patiently(func(ctx context.Context) error {
		return c.ours.AwaitShard(ctx, 0, func(s dev.Shard) bool {
			return s.Whole() && !slices.ContainsFunc(s, func(p dev.Process) bool { return p.Scrubbing })
		})
	})(ctx)
}

// disturb serves steadily through a failover, and so shows what a new primary's cold cache costs too.
func (c *coldShard) disturb(ctx context.Context, what string, urls []string, longest, p99 *row, fault func(context.Context) error) error {
	s, err := c.serve(ctx, urls, cmp.Or(c.Rate, coldRate), fault)
	if err != nil {
		return err
	}
	c.say("from %s on: %s", what, s.waits)
	c.note(longest, s.waits.percentile(100))
	c.note(p99, s.waits.percentile(99))
	return nil
}

func (c *coldShard) failOver(ctx context.Context) error {
	err := c.disturb(ctx, "a switchover", c.ours.urls, coldFailover, coldAfter, func(ctx context.Context) error { return c.switchover(ctx, "0") })
	if err != nil {
		return err
	}
	return c.awaitScrubbed(ctx)
}

// loseZone cuts off the primary's. The clients are those of the other two.
func (c *coldShard) loseZone(ctx context.Context) error {
	primary, err := c.ours.AwaitPrimary(ctx, 0, 0)
	if err != nil {
		return err
	}
	act := func(action dev.Action) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := c.ours.apply(ctx, action, "zone:"+primary.Zone)
			return err
		}
	}
	lost := int(primary.Zone[0] - 'a')
	if err := c.disturb(ctx, "a zone's loss", slices.Delete(slices.Clone(c.ours.urls), lost, lost+1), coldLoss, coldAfterLoss, act(dev.Cut)); err != nil {
		return err
	}
	began := time.Now()
	if err := inTurn(ctx, act(dev.Heal), c.patiently(c.ours.AwaitWhole), c.awaitScrubbed); err != nil {
		return err
	}
	c.say("that zone is whole and scrubbed %.0f s after its return", time.Since(began).Seconds())
	return nil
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
		return inTurn(ctx, c.confine, c.patiently(c.ours.AwaitWhole))
	})
}

// backUp restarts the cluster with backups, which the peer lacked, and times all that until the first can be restored.
func (c *coldShard) backUp(ctx context.Context) error {
	dir, options, place := c.ours.Dir(), c.ours.Options(), filepath.Join(c.dir, "backups")
	options.Backups = &backup.Settings{Place: place}
	if err := errors.Join(c.awaitScrubbed(ctx), os.Mkdir(place, 0o700), c.ours.close()); err != nil {
		return err
	}
	return c.raceDisk("a full backup", coldBackup, func() error {
		again, err := dev.Start(dir, c.binary, options, c.log)
		if err != nil {
			return err
		}
		c.ours.Supervisor = again
		began, booted := time.Now(), make(chan error, 1)
		go func() { booted <- again.Boot(ctx) }() // which waits for that backup, though not for long
		err = inTurn(ctx, again.AwaitWhole, c.confine, c.patiently(func(ctx context.Context) error { return again.AwaitRestorable(ctx, began) }))
		if unready := <-booted; !errors.Is(unready, dev.ErrNotReady) {
			err = errors.Join(err, unready)
		}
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
