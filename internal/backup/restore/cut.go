package restore

import (
	"slices"
	"time"

	"zoneproof/internal/wal"
)

// step is a record of a transaction in two phases.
type step struct {
	wal.Outcome
	// at is where the record before it ends. A cut has the step if it is past that.
	at wal.LSN
}

// excerpt is one shard's steps around the moment, in the order of its WAL. It opens with the
// Prepare of each transaction that was prepared when it began.
type excerpt struct {
	steps []step
	cut   wal.LSN
	// causes open with all that the shard had before the excerpt, and end is how far it was read.
	causes []cause
	end    wal.LSN
}

// retreat moves cuts back until none has a commit of a transaction whose Prepare another lacks.
// If the shards' clocks agree, it drops only what was written after the moment.
func retreat(shards []*excerpt) {
	for moved := true; moved; {
		moved = false
		unprepared := gather(shards, wal.Prepare, false)
		for _, shard := range shards {
			for _, s := range shard.steps {
				if s.at < shard.cut && s.Step == wal.Commit && unprepared[s.GID] {
					shard.cut, moved = s.at, true
				}
			}
		}
	}
}

// gather names the transactions that take a step on some shard, within its cut or beyond.
func gather(shards []*excerpt, taken wal.Step, within bool) map[string]bool {
	names := map[string]bool{}
	for _, shard := range shards {
		for _, s := range shard.steps {
			if s.Step == taken && (s.at < shard.cut) == within {
				names[s.GID] = true
			}
		}
	}
	return names
}

// prepared says when each transaction that the cut leaves prepared became so.
func (e *excerpt) prepared() map[string]time.Time {
	open := map[string]time.Time{}
	for _, s := range e.steps {
		switch {
		case s.at >= e.cut:
		case s.Step == wal.Prepare:
			open[s.GID] = s.Time
		default:
			delete(open, s.GID)
		}
	}
	return open
}

// settle makes the cuts consistent, and lists for each shard the prepared transactions that some
// cut has committed. The rest are to be rolled back. That is right for one that was prepared at
// doubt or later, provided that the excerpts reach back far enough before doubt, which may be zero.
func settle(shards []*excerpt) (commit [][]string, doubt time.Time) {
	retreat(shards)
	committed := gather(shards, wal.Commit, true)
	rolledBack, laterRolledBack := gather(shards, wal.Rollback, true), gather(shards, wal.Rollback, false)
	commit = make([][]string, len(shards))
	for i, shard := range shards {
		for gid, since := range shard.prepared() {
			switch {
			case committed[gid]:
				commit[i] = append(commit[i], gid)
			case !rolledBack[gid] && !laterRolledBack[gid] && (doubt.IsZero() || since.Before(doubt)):
				doubt = since
			}
		}
		slices.Sort(commit[i])
	}
	return commit, doubt
}
