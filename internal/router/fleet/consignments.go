package fleet

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"zoneproof/internal/chans"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

// This file carries word of consignments between the two shards of a step (rule 35).

// askMoved is Ask for a call about moves.
func (f *Fleet) askMoved(ctx context.Context, shard int, call wire.MoveCall) (*wire.Moved, error) {
	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	answer, err := f.Ask(ctx, shard, wire.Call{Move: &call})
	if err == nil && answer.Moved.Failure != "" {
		err = fmt.Errorf("shard %d %w: %s", shard, ErrRefused, answer.Moved.Failure)
	}
	return answer.Moved, err
}

// ledByEarlierRelease says that the primary knows nothing of consignments.
func (s *shard) ledByEarlierRelease() bool {
	v := s.view.Load()
	return v.primary != nil && v.primaryStatus().Nonce == 0
}

// lostSteps lists, in order, those that doubted shards lack and can repeat. It takes each shard's own map.
func (f *Fleet) lostSteps(ctx context.Context, own []*owners.Map, doubted []int) ([]wire.Consignment, error) {
	kept := make([][]wire.Consignment, len(own))
	err := inParallel(len(own), func(shard int) error {
		if own[shard].Tenure(shard) == 0 || f.shard(shard).ledByEarlierRelease() {
			return nil
		}
		answer, err := f.askMoved(ctx, shard, wire.MoveCall{Op: wire.ListConsignments})
		if err == nil {
			kept[shard] = answer.Consignments
		}
		return err
	})
	lost := slices.DeleteFunc(slices.Concat(kept...), func(c wire.Consignment) bool {
		return !slices.Contains(doubted, c.To) || c.Tenure <= own[c.To].Tenure(c.To)
	})
	slices.SortFunc(lost, func(a, b wire.Consignment) int { return cmp.Compare(a.Tenure, b.Tenure) })
	return lost, err
}

// stage brings a consignment's target the pieces that no router has yet.
func (f *Fleet) stage(ctx context.Context, c wire.Consignment) error {
	for put := (wire.MoveCall{Op: wire.StagePiece, Consignment: c}); f.shard(c.To).doubtsMap(); {
		staged, err := f.askMoved(ctx, c.To, put)
		if err != nil || staged.Piece == c.Pieces {
			return err
		}
		read, err := f.askMoved(ctx, c.From, wire.MoveCall{Op: wire.ReadPiece, Consignment: c, Piece: staged.Piece})
		if err != nil {
			return err
		}
		put.Piece, put.Data = staged.Piece, read.Data
	}
	return errOvertaken
}

// keepReleasing has each shard drop the consignments that it need not keep: soon after its steps, and then hourly while it has any.
func (f *Fleet) keepReleasing(ctx context.Context) {
	const soon = 5 * time.Second
	type visit struct {
		tenure owners.Tenure
		again  time.Time
	}
	var visits []visit
	for chans.Sleep(ctx, soon+rand.N(soon)) {
		known := f.Map()
		visits = append(visits, make([]visit, known.Shards()-len(visits))...)
		if !known.Moved() {
			continue
		}
		_ = inParallel(len(visits), func(shard int) error { // one that fails is still due
			last := &visits[shard]
			if last.tenure == known.Tenure(shard) && (last.again.IsZero() || time.Now().Before(last.again)) || f.shard(shard).ledByEarlierRelease() {
				return nil
			}
			kept, err := f.release(ctx, shard)
			if err == nil && kept.Awaited == nil {
				if *last = (visit{tenure: known.Tenure(shard)}); kept.Left > 0 {
					last.again = time.Now().Add(time.Hour)
				}
			}
			return nil
		})
	}
}

func (f *Fleet) release(ctx context.Context, source int) (*wire.Kept, error) {
	call := wire.MoveCall{Op: wire.ReleaseConsignments, BackedUp: map[int]owners.Tenure{}}
	answer, err := f.askMoved(ctx, source, call)
	if err != nil {
		return nil, err
	}
	for _, target := range answer.Kept.Awaited {
		if backedUp, err := f.askMoved(ctx, target, wire.MoveCall{Op: wire.AwaitBackups}); err == nil {
			call.BackedUp[target] = backedUp.Tenure
		}
	}
	if len(call.BackedUp) > 0 {
		if answer, err = f.askMoved(ctx, source, call); err != nil {
			return nil, err
		}
	}
	return answer.Kept, nil
}
