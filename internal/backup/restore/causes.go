package restore

import (
	"math"

	"zoneproof/internal/backup"
	"zoneproof/internal/wal"
)

// unarchived stands for a place in a later epoch than a span has.
const unarchived = wal.LSN(math.MaxUint64)

// cause is a record that names positions on other shards.
type cause struct {
	wal.Causes
	// at is as in a step. It is zero for those before an excerpt.
	at wal.LSN
}

// placeIn gives the place in a span's WAL of a position that was durable. A vouch may have lost that, and then it gives the end of what was kept.
func placeIn(head *backup.Head, p wal.Position) (place wal.LSN) {
	switch {
	case p.Epoch > head.Epoch:
		return unarchived
	case p.Epoch == head.Epoch:
		return p.LSN
	}
	for _, end := range head.History {
		if end.Epoch < p.Epoch {
			place = end.LSN
		} else if end.Epoch == p.Epoch {
			place = min(end.LSN, p.LSN)
		}
	}
	return place
}

// locator gives a position's place in a shard's WAL.
type locator func(shard int, p wal.Position) wal.LSN

// preparedBy takes a place on each shard. It gives, by shard, a place that is past each prepare of a transaction with a commit before any of those.
func preparedBy(shards []*excerpt, commits map[int]wal.LSN, locate locator) map[int]wal.LSN {
	causesOf := func(places map[int]wal.LSN) map[int]wal.LSN {
		all := wal.Causes{}
		for i, shard := range shards {
			for _, c := range shard.causes {
				if c.at == 0 || c.at < places[i] {
					all.Add(c.Causes)
				}
			}
		}
		found := map[int]wal.LSN{}
		for i, position := range all {
			found[i] = locate(i, position)
		}
		return found
	}
	decisions := causesOf(commits)
	prepares := causesOf(decisions)
	for i, place := range decisions { // a deciding shard's own commit follows the decision, which follows its own prepare
		prepares[i] = max(prepares[i], place)
	}
	return prepares
}

// reach gives, by shard, how far the WAL must have been read for every prepare of the settled cuts' commits.
func reach(shards []*excerpt, locate locator) map[int]wal.LSN {
	lastCommits := map[int]wal.LSN{}
	for i, shard := range shards {
		for _, s := range shard.steps {
			if s.Step == wal.Commit && s.at < shard.cut {
				lastCommits[i] = s.at
			}
		}
	}
	return preparedBy(shards, lastCommits, locate)
}

// isWhole proves, with no use of a clock, that settled cuts tear no transaction. If it can't, the excerpts may be too short.
func isWhole(shards []*excerpt, locate locator) bool {
	for i, place := range reach(shards, locate) {
		if i >= len(shards) || place > shards[i].end {
			return false
		}
	}
	// A part that was prepared before one of these may have had a commit before an excerpt.
	early := preparedBy(shards, nil, locate)
	committed := gather(shards, wal.Commit, true)
	rolledBack, laterRolledBack := gather(shards, wal.Rollback, true), gather(shards, wal.Rollback, false)
	for i, shard := range shards {
		for _, s := range shard.steps {
			known := committed[s.GID] || rolledBack[s.GID] || laterRolledBack[s.GID]
			if s.Step == wal.Prepare && s.at < early[i] && !known {
				return false
			}
		}
	}
	return true
}
