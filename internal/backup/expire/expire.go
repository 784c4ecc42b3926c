// Package expire removes old backups. It is the only code that removes any, and it needs no key.
package expire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/wire"
)

const (
	// DefaultKeep is how far back a cluster can be restored, unless the command is told otherwise.
	DefaultKeep = 7 * 24 * time.Hour
	// keptHeads spares one that a reader may just have listed.
	keptHeads      = 2
	removalsAtOnce = 16
)

// Outcome is that of one shard.
type Outcome struct {
	Shard  int
	Oldest time.Time
	// Versions counts the old ones that a versioned bucket has lost. Refusal is why it may have kept them.
	Versions int
	Refusal  error
}

// Run removes what no moment of the last keep needs. It counts that back from its own clock or from the newest moment that a restore
// would find, whichever is earlier. So no one wrong clock removes too much, and a shard whose backups have stopped keeps the others'.
// A versioned bucket only hides a file, which a run frees once that is as long ago again. So a wrong run can still be undone.
// If it is interrupted, the next run finishes the work.
func Run(ctx context.Context, from backup.Source, keep time.Duration, done func(Outcome)) error {
	if keep <= 0 {
		return fmt.Errorf("backups cannot be kept for %s: give a duration such as 168h", keep)
	}
	s, founders, err := store.OpenCluster(ctx, from)
	if err != nil {
		return err
	}
	survey, err := restore.SurveyCluster(ctx, s, founders)
	if err != nil {
		return err
	}
	end := wire.MomentOf(time.Now())
	newest, flaw := survey.Newest()
	if newest != 0 {
		end = min(end, newest)
	} else if flaw != nil {
		return flaw
	}
	shards, err := s.Shards(ctx)
	for _, shard := range shards {
		oldest, failure := expireShard(ctx, s, shard, end, keep)
		outcome := Outcome{Shard: shard, Oldest: oldest}
		if failure == nil && flaw == nil { // or an old version may mend it
			outcome.Versions, failure = s.RemoveVersions(ctx, shard, end.Time().Add(-keep))
		}
		if errors.Is(failure, store.ErrKeepsVersions) {
			outcome.Refusal, failure = failure, nil
		}
		if failure == nil {
			done(outcome)
		}
		if err = errors.Join(err, failure); ctx.Err() != nil {
			break
		}
	}
	return errors.Join(flaw, err)
}

func expireShard(ctx context.Context, s *store.Store, shard int, end wire.Moment, keep time.Duration) (oldest time.Time, _ error) {
	heads, err := s.Heads(ctx, shard)
	if err != nil {
		return oldest, err
	}
	var own wire.Moment
	for _, head := range heads {
		own = max(own, head.Moments().To)
	}
	expired, err := s.Expired(ctx, shard)
	if err != nil && !store.IsBadFile(err) {
		return oldest, err
	}
	further, flaw := choose(ctx, s, heads, min(end, own).Time().Add(-keep))
	if further.Span != "" || err != nil {
		expired, err = further, s.PutExpired(ctx, shard, further)
	}
	if err != nil && !store.IsFull(err) {
		return oldest, err
	}
	oldest, unremoved := remove(ctx, s, shard, heads, expired)
	if err != nil { // a full storage has room only now
		err = s.PutExpired(ctx, shard, expired)
	}
	return oldest, errors.Join(flaw, unremoved, err)
}

func remove(ctx context.Context, s *store.Store, shard int, heads []store.Found, expired backup.Expired) (oldest time.Time, _ error) {
	spans, err := s.Spans(ctx, shard)
	for _, span := range spans {
		if err == nil && span < expired.Span {
			err = s.RemoveFolder(ctx, string(span))
		}
	}
	for _, found := range heads {
		head := found.Without(expired)
		if err == nil && found.Err == nil && len(head.Bases) > 0 {
			err = sweep(ctx, s, head)
		}
		if oldest.IsZero() {
			oldest, _ = head.Restorable()
		}
	}
	return oldest, err
}

// start is a base backup with which a shard's backups could begin, after those that it builds on.
type start struct {
	head  *backup.Head
	chain []backup.Base
}

// startsBy lists those that had finished by the horizon, as had all before them.
func startsBy(heads []store.Found, horizon time.Time) (starts []start) {
	for _, head := range heads {
		for i, base := range head.Bases {
			if !base.Finished.Add(backup.Margin + time.Millisecond).Before(horizon) {
				return starts
			}
			if chain := backup.Chain(head.Bases[:i+1]); len(chain) > 0 && base.Start >= head.Start {
				starts = append(starts, start{&head.Head, chain})
			}
		}
	}
	return starts
}

// choose takes the last of those that has its files, if any. The error names a file that a later one lacks.
func choose(ctx context.Context, s *store.Store, heads []store.Found, horizon time.Time) (none backup.Expired, flaw error) {
	for _, from := range slices.Backward(startsBy(heads, horizon)) {
		err := restore.RequireFiles(ctx, s, *from.head, from.chain)
		if base := from.chain[len(from.chain)-1]; err == nil {
			return backup.Expired{Span: from.head.Span, Base: from.chain[0].Name, Start: base.Start.SegmentStart(), Since: base.Finished}, flaw
		}
		if !store.IsBadFile(err) {
			return none, err
		}
		flaw = cmp.Or(flaw, fmt.Errorf("older backups are kept, since a later one is not whole: %w", err))
	}
	return none, flaw
}

// sweep removes the files of a span that its head doesn't name, and never will.
func sweep(ctx context.Context, s *store.Store, head backup.Head) error {
	names, err := s.Names(ctx, head.Span.Base())
	for _, name := range names {
		// A later one may be under way. An earlier one that is not listed has expired, or never finished.
		listed := slices.ContainsFunc(head.Bases, func(base backup.Base) bool { return base.Name == name })
		if err == nil && !listed && name < head.Bases[len(head.Bases)-1].Name {
			err = s.RemoveFolder(ctx, head.Span.Base(name))
		}
	}
	if err != nil {
		return err
	}
	var heads []string
	for name, err := range s.HeadFiles(ctx, head.Span) {
		if err != nil {
			return err
		}
		heads = append(heads, name)
	}
	if err := removeAll(ctx, s, heads[min(keptHeads, len(heads)):]); err != nil {
		return err
	}
	return sweepWAL(ctx, s, head)
}

// sweepWAL lists first and then removes, since a listing has a limit on its time.
func sweepWAL(ctx context.Context, s *store.Store, head backup.Head) error {
	var old []string
	for name, err := range s.List(ctx, head.Span.WAL("")) {
		if err != nil {
			return err
		}
		chunk, ours := backup.ParseChunk(name)
		if ours && chunk.From >= head.Start {
			break
		}
		if ours && chunk.To <= head.Start {
			old = append(old, head.Span.WAL(name))
		}
	}
	return removeAll(ctx, s, old)
}

func removeAll(ctx context.Context, s *store.Store, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(removalsAtOnce)
	for _, name := range names {
		group.Go(func() error { return s.Remove(ctx, name) })
	}
	return group.Wait()
}
