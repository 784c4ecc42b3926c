package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/mover"
)

const (
	movePause = 200 * time.Millisecond
	// movedHashes is how many a move asks for. Its source owns only some of those.
	movedHashes = math.MaxUint64 / 4
)

// shuffle keeps rows moving between random shards.
type shuffle struct {
	urls   []string
	shards int
	random *rand.Rand
	// seen has the last that was heard of each move.
	seen map[string]mover.Status
}

// run returns once stop is closed, all the listed shards have joined, and every move is over.
func (s *shuffle) run(ctx context.Context, listed int, stop <-chan struct{}) error {
	for chans.SleepUnless(ctx, movePause, stop) && !chans.Closed(stop) {
		_ = s.join(ctx, listed) // which a fault may fail
		pair, first := s.random.Perm(s.shards), s.random.Uint64N(math.MaxUint64-movedHashes)
		if s.requireOver(ctx, fmt.Sprintf("moves(%d)", pair[0])) == nil {
			// A fault may fail this, and the source may have none of the hashes.
			_, _ = s.call(ctx, fmt.Sprintf("move_hashes(%d, %d, '%s')", pair[0], pair[1], owners.Range{First: first, Last: first + movedHashes}))
		}
	}
	err := settle(ctx, func() error { return errors.Join(s.join(ctx, listed), s.requireOver(ctx, "moves()")) })
	for _, move := range s.seen {
		if move.Over && !move.Complete() {
			return fmt.Errorf("a move has failed: %s", move)
		}
	}
	return err
}

func (s *shuffle) join(ctx context.Context, listed int) error {
	for ; s.shards < listed; s.shards++ {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		err := s.anyRouter().Join(ctx, s.shards, admin.Joining{MaxHold: "1s"})
		if cancel(); err != nil {
			return fmt.Errorf("shard %d does not join: %w", s.shards, err)
		}
	}
	return nil
}

func (s *shuffle) anyRouter() admin.Remote { return admin.Remote(s.urls[s.random.IntN(len(s.urls))]) }

// requireOver fails unless all the moves that a call lists are over.
func (s *shuffle) requireOver(ctx context.Context, call string) error {
	report, err := s.call(ctx, call)
	if err != nil {
		return err
	}
	for _, warning := range report.Warnings {
		err = fmt.Errorf("list the moves: %s", warning)
	}
	for _, move := range report.Moves {
		s.seen[move.ID] = move
		if !move.Over {
			err = fmt.Errorf("a move does not end: %s", move)
		}
	}
	return err
}

func (s *shuffle) call(ctx context.Context, call string) (*mover.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return s.anyRouter().Move(ctx, call)
}

func (s *shuffle) String() string {
	var steps, rows int64
	for _, move := range s.seen {
		steps, rows = steps+move.Steps, rows+move.Rows
	}
	return fmt.Sprintf("%d among %d shards, with %d steps and %d rows", len(s.seen), s.shards, steps, rows)
}
