package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/backup"
	"zoneproof/internal/postgres"
)

// Scratch restores shards outside any cluster, and leaves nothing behind.
type Scratch struct {
	// Dir gets a folder for each shard.
	Dir string
	// Settings override PostgreSQL's.
	Settings map[string]string

	done atomic.Int64
	// last is the progress of the shard that began last.
	last atomic.Pointer[Progress]
}

// Progress may be called at any time.
func (s *Scratch) Progress(plan *Plan) string {
	text := fmt.Sprintf("%d of %d shards are done", s.done.Load(), len(plan.Orders))
	if last := s.last.Load(); last != nil && last.String() != "" {
		text += "; one is " + last.String()
	}
	return text
}

func (s *Scratch) with(use func(*postgres.Instance, *Progress) error) (err error) {
	dir, err := os.MkdirTemp(s.Dir, "zoneproof-scratch-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	instance, err := postgres.Open(postgres.Config{Dir: dir, Settings: s.Settings, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	progress := new(Progress)
	s.last.Store(progress)
	return errors.Join(use(instance, progress), instance.Close())
}

// Verify restores each shard as a new cluster would, and checks every page. It fails for any bad file that it meets, even if a restore could do without that.
func (s *Scratch) Verify(ctx context.Context, plan *Plan) error {
	if err := plan.Flaws(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), shardsAtOnce))
	for _, order := range plan.Orders {
		group.Go(func() error {
			defer s.done.Add(1)
			return s.with(func(instance *postgres.Instance, progress *Progress) error {
				err := Run(ctx, order, instance, progress, nil)
				if err == nil {
					err = instance.CheckPages(ctx)
				}
				if err != nil {
					return fmt.Errorf("restore %s: %w", order.Head.Span, err)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// Serve runs a server on a plan's one shard until ctx ends. It calls ready with a URL for the database's owner.
func (s *Scratch) Serve(ctx context.Context, plan *Plan, ready func(url string)) error {
	return plan.Try(ctx, 0, func(order backup.Order) error {
		return s.with(func(instance *postgres.Instance, progress *Progress) error {
			owner, err := open(ctx, order, instance, progress)
			if err != nil {
				return err
			}
			ready(instance.URL(owner))
			<-ctx.Done()
			return nil
		})
	})
}
