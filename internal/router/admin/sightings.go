package admin

import (
	"context"
	"slices"

	"zoneproof/internal/health"
	"zoneproof/internal/router/question"
	"zoneproof/internal/wal"
)

// The operator's router may have been served by old disks. Only another then knows that the current one has confirmed writes (rule 10d).

// sightings are by shard.
const sightings question.Topic[struct{}, []sighting] = "sightings"

type sighting struct {
	Vouch uint64
	Seen  wal.Position
}

// AnswerSightings lets other routers ask.
func AnswerSightings(desk question.Desk, f Fleet) {
	sightings.Handle(desk, func(context.Context, struct{}) (all []sighting) {
		for i := range f.Topology().Shards {
			known := f.Shard(i)
			all = append(all, sighting{known.Vouch, known.Seen})
		}
		return all
	})
}

// gatherSightings asks nobody unless one of the shards is refuted.
func gatherSightings(ctx context.Context, f Fleet, shards []health.Shard) {
	if !slices.ContainsFunc(shards, func(s health.Shard) bool { return s.Refuted() }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, question.Patience)
	defer cancel()
	answers := sightings.AskAll(ctx, f, struct{}{})
	for i := range shards {
		shard, vouch := &shards[i], f.Shard(shards[i].Shard).Vouch
		for router, answer := range answers {
			switch {
			case !shard.Refuted():
			case answer == nil:
				shard.Elsewhere.Silent = shard.Elsewhere.Silent || !f.Topology().Retired(router)
			case shard.Shard < len(*answer) && (*answer)[shard.Shard].Vouch >= vouch:
				shard.Elsewhere.Seen = append(shard.Elsewhere.Seen, (*answer)[shard.Shard].Seen)
			}
		}
	}
}
