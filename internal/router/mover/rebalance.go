package mover

import (
	"cmp"
	"context"
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

func planRebalance(ctx context.Context, f *fleet.Fleet, args *arguments) (*Report, error) {
	tolerance := args.fraction("tolerance", DefaultTolerance)
	if args.err != nil {
		return nil, args.err
	}
	answers, failures := askAll(ctx, f, wire.WeighHashes)
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	weights := make([][]wire.Weight, len(answers))
	for shard, answer := range answers {
		weights[shard] = answer.Weights
	}
	return &Report{Moves: evenOut(weights, tolerance)}, nil
}

// evenOut plans moves that bring each shard's bytes to within a share of the mean, as far as its largest keys allow.
// Shards above the mean only give and those below it only take, so the moves may run in any order.
func evenOut(weights [][]wire.Weight, tolerance float64) []Status {
	var b balance
	for _, own := range weights {
		var size int64
		for _, w := range own {
			size += w.Bytes
		}
		b.excess, b.mean = append(b.excess, size), b.mean+size/int64(len(weights))
	}
	for shard := range b.excess {
		b.excess[shard] -= b.mean
	}
	moves := []Status{}
	b.slack = int64(tolerance * float64(b.mean))
	if slices.Max(b.excess) <= b.slack && slices.Min(b.excess) >= -b.slack {
		return moves
	}
	for source, excess := range b.excess {
		if excess <= 0 {
			b.takers = append(b.takers, source)
		}
	}
	for source := range weights {
		if b.takers != nil && !slices.Contains(b.takers, source) {
			moves = append(moves, b.relieve(source, weights[source])...)
		}
	}
	return moves
}

// balance has each shard's bytes above the mean, after the moves that are planned so far.
type balance struct {
	mean, slack int64
	excess      []int64
	takers      []int
}

// relieve gives away runs of a source's hashes, each to the emptiest shard until that is full.
func (b *balance) relieve(source int, weights []wire.Weight) (moves []Status) {
	var run owners.Range
	for i, w := range weights {
		hashes := owners.Range{Last: w.Last}
		if i > 0 {
			hashes.First = weights[i-1].Last + 1
		}
		// It must bring the source nearer to the mean, and the two shards nearer to each other.
		fits := func(target int) bool {
			return w.Bytes < 2*b.excess[source] && b.excess[target] < 0 && w.Bytes < b.excess[source]-b.excess[target]
		}
		if last := len(moves) - 1; last < 0 || run.Last+1 != hashes.First || !fits(moves[last].To) {
			emptiest := slices.MinFunc(b.takers, func(x, y int) int { return cmp.Compare(b.excess[x], b.excess[y]) })
			if !fits(emptiest) || b.excess[source] < b.slack/4 {
				continue
			}
			moves, run = append(moves, Status{From: source, To: emptiest, State: planned}), hashes
		}
		move := &moves[len(moves)-1]
		run = run.Hull(hashes)
		move.Hashes, move.Bytes = run.String(), move.Bytes+w.Bytes
		b.excess[source] -= w.Bytes
		b.excess[move.To] += w.Bytes
	}
	return moves
}
