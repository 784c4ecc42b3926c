package token

import (
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// sights has how far a session has seen into each shard's history, so that no replica shows it less (rule 4).
// They are no part of its token, which would otherwise change with each read.
type sights []sight

type sight struct {
	shard    int
	position wal.LSN
	// replica is the Source of the last answer, if a replica gave it. That one never goes back, so it need not wait.
	replica any
	// tenure is the shard's, as far as the session's last router knew.
	tenure owners.Tenure
}

func (t *Session) isSettled(s sight) bool {
	return s.position <= t.codec.settled(s.shard) && !t.sightsDoubt.lasts()
}

// AfterSights is how far a replica must have replayed for what the session has seen. Source names it.
func (t *Session) AfterSights(shard int, source any) wal.LSN {
	for _, s := range t.sights {
		if s.shard == shard && s.replica != source {
			return s.position
		}
	}
	return 0
}

// Unsettled lists the shards on which a fresh replica may lack something that the session has written or seen.
// Others says that it has met a commit whose shards are not all known.
func (t *Session) Unsettled() (shards []int, others bool) {
	shards = t.codec.Unsettled(&t.token)
	for _, s := range t.sights {
		if !t.isSettled(s) && !slices.Contains(shards, s.shard) {
			shards = append(shards, s.shard)
		}
	}
	return shards, t.codec.MetElsewhere(&t.token, -1)
}

// Demand has the same with positions, for a lookup in an asynchronous index (rule 21a).
func (t *Session) Demand() *wire.Demand {
	demand := &wire.Demand{Everything: t.token.doubt.lasts() || t.sightsDoubt.lasts()}
	add := func(to *[]wire.ShardPosition, shard int, position wal.LSN) {
		*to = append(*to, wire.ShardPosition{Shard: shard, Vouch: t.LatestVouch(shard), Position: position})
	}
	for _, e := range t.token.entries {
		if !t.codec.isSettled(&t.token, e) {
			if add(&demand.Positions, e.shard, e.position); e.met {
				add(&demand.Met, e.shard, e.position)
			}
		}
	}
	for _, s := range t.sights {
		if !t.isSettled(s) {
			add(&demand.Positions, s.shard, s.position)
		}
	}
	return demand
}

// Sight notes the position of a shard's answer. Replica names the one that gave it, or is nil.
func (t *Session) Sight(shard int, position wal.LSN, replica any) {
	now := sight{shard: shard, position: position, replica: replica}
	if i := slices.IndexFunc(t.sights, func(s sight) bool { return s.shard == shard }); i >= 0 {
		now.position, now.tenure = max(now.position, t.sights[i].position), t.sights[i].tenure
		t.sights[i] = now
		return
	}
	// Every fresh replica has what is settled.
	t.sights = append(slices.DeleteFunc(t.sights, t.isSettled), now)
}

// AdoptSight takes one from another router.
func (t *Session) AdoptSight(shard int, position wal.LSN, tenure owners.Tenure, vouch uint64) {
	if vouch > t.LatestVouch(shard) {
		t.sightsDoubt = newDoubt()
	}
	t.Sight(shard, position, nil)
	t.sights[slices.IndexFunc(t.sights, func(s sight) bool { return s.shard == shard })].tenure = tenure
}

// Outruns reports whether the session has written or seen something after a step that a map lacks (rule 32).
func (t *Session) Outruns(m *owners.Map) bool {
	return slices.ContainsFunc(t.token.entries, func(e entry) bool { return e.tenure > m.Tenure(e.shard) }) ||
		slices.ContainsFunc(t.sights, func(s sight) bool { return s.tenure > m.Tenure(s.shard) })
}
