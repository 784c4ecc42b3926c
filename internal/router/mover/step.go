package mover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/chans"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/panics"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/stop"
	"zoneproof/internal/wire"
)

var (
	errWriters = errors.New("the transactions that write the next rows take longer than half of max_hold")
	errLayouts = errors.New("the two shards' tables differ")
	errAborted = errors.New("a step's commit was interrupted")
)

// step is one try at moving a slice.
type step struct {
	fleet *fleet.Fleet
	move  *wire.Move
	name  string
	// Begun is the source's.
	wire.Begun
	bytes, deleted, kept int64
	// wal is the source's and the target's.
	wal [2]int64
	// deleting is a part of held.
	held, deleting time.Duration
}

func newStep(f *fleet.Fleet, move *wire.Move) *step {
	return &step{fleet: f, move: move, name: rand.Text()}
}

// take does nothing if no slice is left, or the next is too large.
func (s *step) take(ctx context.Context, rows int) error {
	defer s.abandon(ctx)
	known, err := s.begin(ctx, rows)
	if err != nil || known == nil {
		return err
	}
	if _, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.HandOver, Holdings: known.Holdings(), Slice: *s.Slice}); err != nil {
		return err
	}
	if err := s.carry(ctx); err != nil {
		return err
	}
	stop.At(stop.AfterCopy)
	since, err := s.hold(ctx)
	if err != nil {
		return err
	}
	defer func() { s.held = time.Since(since) }()
	stop.At(stop.AfterHold)
	outlasted := time.Now()
	if _, err := s.tell(ctx, s.move.From, wire.MoveCall{Op: wire.DeleteRows}); err != nil {
		return err
	}
	if err := s.carry(ctx); err != nil {
		return err
	}
	s.deleting = time.Since(outlasted)
	if s.deleted != s.kept {
		return fmt.Errorf("shard %d would lose %d rows, and shard %d gain %d", s.move.From, s.deleted, s.move.To, s.kept)
	}
	stop.At(stop.AfterMend)
	return s.commit(ctx)
}

// begin opens both parts. It returns all that either shard knows, or nil if there is nothing to take.
func (s *step) begin(ctx context.Context, rows int) (*owners.Map, error) {
	answers, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.BeginPart, Move: s.move, Rows: rows})
	if err != nil {
		return nil, err
	}
	s.Begun = *answers[0].Begun
	if s.Slice == nil || s.TooLarge {
		return nil, nil
	}
	if s.Layout != answers[1].Begun.Layout {
		return nil, errLayouts
	}
	sources, badSource := owners.New(s.Holdings)
	targets, badTarget := owners.New(answers[1].Begun.Holdings)
	if err := errors.Join(badSource, badTarget); err != nil {
		return nil, err
	}
	return sources.Merge(targets)
}

// carry brings the target all that the source has to give, with the entries of those rows, and the levels of the sequences.
func (s *step) carry(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan []byte, 1)
	group.Go(panics.Guard(func() error { return s.levelSequences(ctx) }))
	group.Go(panics.Guard(func() error {
		defer close(chunks)
		for {
			taken, err := s.tell(ctx, s.move.From, wire.MoveCall{Op: wire.TakeRows})
			if err != nil {
				return err
			}
			s.bytes, s.deleted = s.bytes+int64(len(taken.Data)), taken.Rows
			if len(taken.Data) == 0 {
				return nil
			}
			select {
			case chunks <- taken.Data:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}))
	group.Go(panics.Guard(func() error {
		for data := range chunks {
			put, err := s.tell(ctx, s.move.To, wire.MoveCall{Op: wire.PutRows, Data: data})
			if err == nil && put.Entries != nil {
				err = s.fleet.AddEntries(ctx, s.move.To, put.Entries, fleet.Ticket{Arrived: time.Now()})
			}
			if err != nil {
				return err
			}
			s.kept = put.Rows
		}
		return nil
	}))
	return group.Wait()
}

// levelSequences keeps the serials of a key's new rows above those of its old ones.
func (s *step) levelSequences(ctx context.Context) error {
	var levels []wire.Level
	for _, name := range s.Sequences {
		levels = append(levels, wire.NoLevel(name))
	}
	for _, shard := range []int{s.move.From, s.move.To} {
		if levels == nil {
			break
		}
		answer, err := s.fleet.CallPrimary(ctx, shard, wire.Call{CatchUp: &wire.CatchUp{Levels: levels}})
		if err != nil || answer.Unavailable {
			return errors.Join(fmt.Errorf("shard %d: its sequences are busy", shard), err)
		}
		levels = answer.Levels
	}
	return nil
}

// hold returns when the holds began that have outlasted their writers. One that is held on
// one shard may be awaited on the other, so most tries are short, and a lift lets it through.
func (s *step) hold(ctx context.Context) (time.Time, error) {
	for _, share := range []time.Duration{4, 4, 4, 2, 2} {
		since, patience := time.Now(), s.move.MaxHold/share
		if _, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.HoldNewcomers, Patience: patience / 2}); err != nil {
			return since, err
		}
		answers, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.HoldSlice, Patience: patience / 2})
		if err != nil || answers[0].Outlasted && answers[1].Outlasted {
			return since, err
		}
		if _, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.LiftHold}); err != nil {
			return since, err
		}
		chans.Sleep(ctx, 2*time.Since(since))
	}
	return time.Time{}, errWriters
}

func (s *step) commit(ctx context.Context) error {
	tx := s.fleet.Across([]int{s.move.From, s.move.To}, &footprint.Everything)
	tx.GID = wire.WithSlice(tx.GID, *s.Slice)
	answers, err := s.tellBoth(ctx, wire.MoveCall{Op: wire.PreparePart, GID: tx.GID, Lost: s.Lost})
	if err != nil {
		tx.Abort(ctx)
		return err
	}
	tx.Stamp, s.wal = max(answers[0].Stamp, answers[1].Stamp), [2]int64{answers[0].WAL, answers[1].WAL}
	if fate, _ := tx.Commit(ctx, &fleet.Ticket{Arrived: time.Now()}); fate != wire.Applied {
		return errAborted // the next step finds out who owns the slice
	}
	return nil
}

// abandon ends the parts that are not prepared. They also end with their links, and with time.
func (s *step) abandon(ctx context.Context) {
	_, _ = s.tellBoth(ctx, wire.MoveCall{Op: wire.AbandonPart})
}

func (s *step) tell(ctx context.Context, shard int, call wire.MoveCall) (*wire.Moved, error) {
	call.Part = s.name
	return tell(ctx, s.fleet, shard, call)
}

// tellBoth returns the source's answer and the target's.
func (s *step) tellBoth(ctx context.Context, call wire.MoveCall) (answers [2]*wire.Moved, _ error) {
	var group errgroup.Group
	for i, shard := range []int{s.move.From, s.move.To} {
		group.Go(panics.Guard(func() (err error) {
			answers[i], err = s.tell(ctx, shard, call)
			return err
		}))
	}
	err := group.Wait()
	return answers, err
}
