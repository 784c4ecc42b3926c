package token

import (
	"slices"

	"zoneproof/internal/owners"
	"zoneproof/internal/terse"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

// sights has how far a session has seen into each shard's history, so that no replica shows it less (rule 4).
// They are no part of its token, which would otherwise change with each read.
type sights struct {
	all []sight
	// shards has those of all, in a form that is quick to search. A pooled session soon has a sight of most shards.
	shards []uint16
	// pruneAt is the length at which the settled ones are next dropped, and tenured says that any may have a tenure.
	pruneAt int
	tenured bool
}

// of returns a shard's, or nil.
func (ss *sights) of(shard int) *sight {
	if i := slices.Index(ss.shards, uint16(shard)); i >= 0 {
		return &ss.all[i]
	}
	return nil
}

// add drops settled sights only when the list has doubled, so that each costs the same however many there are.
func (ss *sights) add(s sight, isSettled func(sight) bool) {
	if len(ss.all) >= ss.pruneAt {
		for i, old := range ss.all {
			if isSettled(old) { // but no time is sure to be enough for a primary's backend
				ss.all[i] = sight{shard: old.shard, shown: old.shown}
			}
		}
		ss.all, ss.shards = slices.DeleteFunc(ss.all, func(s sight) bool { return s.position == 0 && s.shown == 0 }), ss.shards[:0]
		for _, kept := range ss.all {
			ss.shards = append(ss.shards, uint16(kept.shard))
		}
		ss.pruneAt = 2 * len(ss.all)
	}
	ss.all, ss.shards = append(ss.all, s), append(ss.shards, uint16(s.shard))
}

type sight struct {
	shard    int
	position wal.LSN
	// replica is the Source of the last answer, if a replica gave it. That one never goes back, so it need not wait.
	replica any
	// shown is the highest position that a replica may have given.
	shown wal.LSN
	// tenure is the shard's, as far as the session's last router knew.
	tenure owners.Tenure
}

func (t *Session) isSettled(s sight) bool {
	return s.position <= t.codec.settled(s.shard) && !t.sightsDoubt.lasts()
}

// AfterSights is how far a replica must have replayed for what the session has seen. Source names it.
func (t *Session) AfterSights(shard int, source any) wal.LSN {
	if s := t.sights.of(shard); s != nil && s.replica != source {
		return s.position
	}
	return 0
}

// ShownByReplicas is how far the primary must show the commits, since a replica may replay one first.
func (t *Session) ShownByReplicas(shard int) wal.LSN {
	if s := t.sights.of(shard); s != nil {
		return s.shown
	}
	return 0
}

// Unsettled lists the shards on which a fresh replica may lack something that the session has written or seen.
// Others says that it has met a commit whose shards are not all known.
func (t *Session) Unsettled() (shards []int, others bool) {
	shards = t.codec.Unsettled(&t.token)
	for _, s := range t.sights.all {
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
	for _, s := range t.sights.all {
		if !t.isSettled(s) {
			add(&demand.Positions, s.shard, s.position)
		}
	}
	return demand
}

// Sight notes the position of a shard's answer. Replica names the one that gave it, or is nil.
func (t *Session) Sight(shard int, position wal.LSN, replica any) {
	shown := terse.Choose(replica != nil, position, 0)
	if s := t.sights.of(shard); s != nil {
		s.position, s.replica, s.shown = max(s.position, position), replica, max(s.shown, shown)
		return
	}
	// Every fresh replica has what is settled.
	t.sights.add(sight{shard: shard, position: position, replica: replica, shown: shown}, t.isSettled)
}

// AdoptSight takes one from another router.
func (t *Session) AdoptSight(shard int, position wal.LSN, tenure owners.Tenure, vouch uint64) {
	if vouch > t.LatestVouch(shard) {
		t.sightsDoubt = newDoubt()
	}
	t.Sight(shard, position, nil)
	s := t.sights.of(shard)
	s.shown, s.tenure, t.sights.tenured = max(s.shown, position), tenure, t.sights.tenured || tenure != 0
}

// Outruns reports whether the session has written or seen something after a step that a map lacks (rule 32).
func (t *Session) Outruns(m *owners.Map) bool {
	return slices.ContainsFunc(t.token.entries, func(e entry) bool { return e.tenure != 0 && e.tenure > m.Tenure(e.shard) }) ||
		t.sights.tenured && slices.ContainsFunc(t.sights.all, func(s sight) bool { return s.tenure > m.Tenure(s.shard) })
}
