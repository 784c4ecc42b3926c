// Package consumer reads the change stream through routers, with nothing but
// their SQL functions. It is the command zoneproof changes.
package consumer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/calls"
)

// startLimit is how long no router may answer before the URLs count as wrong.
const startLimit = 5 * time.Second

// ErrNotRouter says that a URL leads to some other server.
var ErrNotRouter = errors.New("the server is not a zoneproof router: check --url")

// Routers are the ways into one cluster, the preferred first.
type Routers struct {
	calls.Streams
	configs []*pgconn.Config
	log     *slog.Logger
	// joined is the most shards that any has told of.
	joined *atomic.Int64
}

// Find asks the first router that answers which cluster it serves.
func Find(ctx context.Context, urls []string, log *slog.Logger) (*Routers, error) {
	r := &Routers{log: log, joined: new(atomic.Int64)}
	for _, url := range urls {
		config, err := pgconn.ParseConfig(url)
		if err != nil {
			return nil, fmt.Errorf("--url: %w", err)
		}
		r.configs = append(r.configs, config)
	}
	if len(urls) == 0 {
		return nil, errors.New("no router to ask: give --url")
	}
	c := r.newClient()
	defer c.hangUp()
	for start := time.Now(); ; {
		streams, err := c.askStreams(ctx)
		if err == nil {
			r.Streams = streams
			r.joined.Store(int64(streams.Shards))
			return r, nil
		}
		if c.failures >= len(urls)-1 && time.Since(start) > startLimit && !final(err) {
			return nil, fmt.Errorf("no router answers; check --url, and that the cluster is up: %w", err)
		}
		if err := c.moveOn(ctx, err); err != nil {
			return nil, err
		}
	}
}

// Rotated returns the same routers, with another one first.
func (r *Routers) Rotated(by int) *Routers {
	rotated, first := *r, by%len(r.configs)
	rotated.configs = slices.Concat(r.configs[first:], r.configs[:first])
	return &rotated
}

// Deliver takes whole lines, or none, and the position to resume after once they
// are handled. Inside a snapshot that is calls.Snapshot.
type Deliver func(lines []byte, resume string) error

// Follow delivers what follows a position, through any failure that another
// router or a later try can mend. An interrupted snapshot starts again.
func (r *Routers) Follow(ctx context.Context, shard int, after string, deliver Deliver) error {
	return r.follow(ctx, shard, after, func(b batch) error { return deliver(b.lines, b.resume) })
}

func (r *Routers) follow(ctx context.Context, shard int, after string, take func(batch) error) error {
	c := r.newClient()
	defer c.hangUp()
	c.log = r.log.With("shard", shard)
	for resume, oldest := after, after == ""; ; {
		b, err := c.fetch(ctx, shard, after)
		if plain := unnamed(after, shard); Code(err) == calls.CodeSnapshotLost && plain != after {
			after, resume = plain, plain // for a router of an earlier release
			continue
		}
		if err != nil {
			if resume != after {
				c.log.Warn("the snapshot starts again", "err", err)
				after = resume
				if Code(err) == calls.CodeSnapshotLost {
					continue
				}
			}
			if err := c.moveOn(ctx, err); err != nil {
				return err
			}
			continue
		}
		if after = b.resume; !inSnapshot(after) {
			resume = after
		}
		// The log may begin inside a step. Only its lines tell of that, so nobody may save the place or judge the tenure before them.
		if oldest = oldest && len(b.lines) == 0; oldest && isLine(after) {
			continue
		}
		b.resume = resume
		if err := take(b); err != nil {
			return err
		}
	}
}

func inSnapshot(after string) bool {
	position, err := changes.ParsePosition(after)
	return err == nil && position.InSnapshot()
}

func isLine(after string) bool {
	position, err := changes.ParsePosition(after)
	return err == nil && position.IsLine()
}

// unnamed takes its own shard out of a position.
func unnamed(after string, shard int) string {
	if position, err := changes.ParsePosition(after); err == nil {
		if plain, err := position.On(shard); err == nil {
			return plain.String()
		}
	}
	return after
}
