package consumer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// AllShards is the Shard of a Config that follows every one.
const AllShards = -1

// saveInterval bounds what a consumer that is killed will print again.
const saveInterval = 200 * time.Millisecond

// Config says what Print prints.
type Config struct {
	URLs  []string
	Shard int
	// After is where a shard starts if the state has no position for it: a
	// position, calls.Snapshot, or empty for the oldest change retained.
	After string
	// StatePath, if set, names the file that keeps the positions.
	StatePath string
	Log       *slog.Logger
}

// Print writes lines to out until ctx ends, which is no error.
func Print(ctx context.Context, config Config, out io.Writer) error {
	routers, err := Find(ctx, config.URLs, config.Log)
	if err != nil {
		return err
	}
	p := &printer{out: out}
	if config.StatePath != "" {
		if p.state, err = openState(config.StatePath, routers.Cluster); err != nil {
			return err
		}
		defer p.state.close()
	}
	first, end := config.Shard, config.Shard+1
	if config.Shard == AllShards {
		first, end = 0, routers.Shards
	}
	group, running := errgroup.WithContext(ctx)
	for shard := first; shard < end; shard++ {
		after := p.state.start(shard, config.After)
		group.Go(func() error {
			return routers.Follow(running, shard, after, func(lines []byte, resume string) error { return p.print(shard, lines, resume) })
		})
	}
	group.Go(func() error { return p.keepSaving(running) })
	if err = group.Wait(); ctx.Err() != nil && errors.Is(err, ctx.Err()) || errors.Is(err, p.unsynced) {
		err = nil // the last save reports a failed sync
	}
	return errors.Join(err, p.save())
}

// printer keeps the shards' batches apart, and the state behind the output.
type printer struct {
	mu    sync.Mutex // guards out
	out   io.Writer
	state *state
	// unsynced is the first failure to sync the output. Linux reports one only once,
	// and then drops those pages, so a later sync that succeeds proves nothing.
	unsynced error
}

func (p *printer) print(shard int, lines []byte, resume string) error {
	if len(lines) > 0 {
		p.mu.Lock()
		defer p.mu.Unlock()
		if _, err := p.out.Write(lines); err != nil {
			return fmt.Errorf("write changes: %w", err)
		}
	}
	p.state.advance(shard, resume)
	return nil
}

func (p *printer) keepSaving(ctx context.Context) error {
	ticker := time.NewTicker(saveInterval)
	defer ticker.Stop()
	for p.state != nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if err := p.save(); err != nil {
			return err
		}
	}
	return nil
}

func (p *printer) save() error {
	return p.state.save(func() error {
		if p.unsynced == nil {
			p.unsynced = p.syncOutput()
		}
		return p.unsynced
	})
}

// syncedFile is what syncOutput needs of an os.File.
type syncedFile interface {
	Stat() (os.FileInfo, error)
	Sync() error
}

// syncOutput makes what was printed durable, if it went to a file.
func (p *printer) syncOutput() error {
	file, ok := p.out.(syncedFile)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
