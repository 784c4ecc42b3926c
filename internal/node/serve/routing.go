package serve

import (
	"context"
	"time"

	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/tenure"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
	"zoneproof/internal/wire"
)

const (
	reasonMoved    = "its rows have moved to another shard"
	reasonEarly    = "its rows are moving to another shard"
	reasonOutdated = "its rows have moved between shards since it took its snapshot"
	reasonDoubted  = "its shard was vouched for, and must hear from every other shard's primary which rows it owns"
	reasonSilent   = "the shard's PostgreSQL does not answer"
)

// routed is how a job stands with the shard's steps (rule 31).
type routed struct {
	// history is from before its steps ran. It is nil if they use no sharded rows.
	history *owners.History
	// shown, if told, is the latest tenure that a replica's backend may have shown them.
	shown owners.Tenure
	told  bool
	// misrouted says that none of it has run, and that its stream stays open.
	misrouted bool
}

// finishAndFollow answers the call Finish, whose part may be a step's.
func (f *finisher) finishAndFollow(ctx context.Context, d *duty.Duty, decision wire.Decision) (durable wal.LSN, err error) {
	slice, isStep := wire.SliceOf(decision.GID)
	if !isStep || !decision.Commit {
		return f.finish(ctx, d, decision)
	}
	err = f.server.tenures.Commit(d, decision.GID, slice, func() (err error) {
		durable, err = f.finish(ctx, d, decision)
		return err
	})
	return durable, err
}

// checkRouting comes after all of a request's waits, and just before it runs.
func (j routing) checkRouting() {
	if !j.ok() {
		return
	}
	r, tenures := &j.Routing, j.server.tenures
	history := tenures.Known(j.duty)
	var err error
	if r.Use != 0 && (history == nil || !j.onReplica() || !tenures.HasFollowed(j.duty)) {
		history, err = tenures.Current(j.duty, &r.Rows)
	}
	if history != nil && !j.snapshot {
		j.tenureAtStart = history.Tenure()
	}
	if r.Use == 0 {
		return
	}
	for tries := 0; err == nil; tries++ {
		verdict := tenure.Judge(history, r, j.tenureAtStart, !j.onReplica())
		if verdict != tenure.Early || !j.awaitStep(tries) {
			j.history = history
			j.heed(verdict)
			return
		}
		if history, err = tenures.Current(j.duty, &r.Rows); err == nil && !j.snapshot {
			j.tenureAtStart = history.Tenure()
		}
	}
	j.refuse(wire.Aborted, reasonSilent)
}

// awaitStep reports whether it is worth looking again for a step that a router has heard of first.
func (j routing) awaitStep(tries int) bool {
	const pause = 2 * time.Millisecond
	if tries > 0 && (j.peer == nil || time.Duration(tries)*pause > replayPatience) {
		return false
	}
	time.Sleep(time.Duration(min(tries, 1)) * pause)
	return true
}

func (j routing) heed(verdict tenure.Verdict) {
	switch {
	case verdict == tenure.Sound && !j.opensForStranger():
	case verdict == tenure.Doubted && flagsOf(j.Steps)&wire.DDL != 0: // which may be what lets the shard delete its rows
	case verdict == tenure.Doubted && j.onReplica():
		j.refuse(wire.NeedsPrimary, reasonDoubted)
	case verdict == tenure.Doubted:
		j.refuse(wire.WrongMap, reasonDoubted)
	case verdict == tenure.Outdated:
		j.refuse(wire.Aborted, reasonOutdated)
	case verdict == tenure.Early && j.onReplica():
		j.refuse(wire.NeedsPrimary, "the replica is behind the router's map")
	case !j.first:
		j.misrouted = true
	case verdict == tenure.Early:
		j.refuse(wire.WrongMap, reasonEarly)
	default:
		j.refuse(wire.WrongMap, reasonMoved)
	}
}

// opensForStranger is true if one key has chosen this shard, which doesn't own it. No right map does that.
func (j routing) opensForStranger() bool {
	key := j.open.Key
	byKey := j.Routing.Hashes == owners.Only(key)
	return j.first && j.open.Scope == wire.OneKey && j.Routing.Use&owners.Named != 0 && byKey && !j.history.Owns(key)
}

// askingTenure has a check on a replica also say which tenure the steps before it may have seen.
func (j *job) askingTenure(check schema.Call) schema.Call {
	if j.history == nil || !j.onReplica() {
		return check
	}
	return check.WithTenure(j.history.Tenure())
}

// recheckRouting follows a request's steps, whose snapshots a step may have overtaken. None overtakes a write (rule 30).
func (j routing) recheckRouting() {
	before := j.history
	if before == nil || j.refusal != nil || j.mayEnd && !j.onReplica() && (j.wrote || !j.ended) || j.told && j.ok() && j.shown <= before.Tenure() {
		return
	}
	rows := &j.Routing.Rows
	if flagsOf(j.Steps)&(wire.ShowsSQL|wire.Unkeyed) == wire.ShowsSQL { // its keys were judged by the earlier ranges
		rows = &owners.EveryRow
	}
	switch after, err := j.server.tenures.Current(j.duty, rows); {
	case err != nil:
		j.refuse(wire.Aborted, reasonSilent)
	case !after.Moved(rows, before.Tenure()) && !after.Outgrew(&j.Routing):
		return
	default:
		j.refuse(wire.WrongMap, reasonMoved)
	}
	j.mayEnd = false
}

// metStep reports whether the shard's tenure was, or has become, another than the job's router knew.
func (j routing) metStep() bool {
	return j.history != nil && (j.history.Tenure() != j.Routing.Tenure || j.history != j.server.tenures.Known(j.duty))
}

// ownsHash is for the watch of dynamic SQL. A request that claims no sharded rows owns none.
func (j *job) ownsHash(hash uint64) bool { return j.history != nil && j.history.Owns(hash) }

// answerRouted surrounds a call about the entries that the shard keeps.
func (k *keeper) answerRouted(d *duty.Duty, call *wire.Call, answer func() (wire.Answer, error)) (wire.Answer, error) {
	if endOf(d) == nil || !k.server.migration.migrated(d) {
		return wire.Answer{}, duty.ErrEnded
	}
	r, misrouted := call.Routing(), wire.Answer{Misrouted: true, Error: "the shard's entries have moved"}
	before := k.server.tenures.Known(d)
	var err error
	if before == nil || d.Primary != nil || r.Tenure > before.Tenure() || !k.server.tenures.HasFollowed(d) {
		if before, err = k.server.tenures.Current(d, &r.Rows); err != nil {
			return wire.Answer{}, err
		}
	}
	if tenure.Judge(before, &r, 0, d.Primary != nil) != tenure.Sound {
		return misrouted, nil
	}
	given, err := answer()
	if err != nil || given.Found != nil && given.Found.Shown <= before.Tenure() {
		return given, err
	}
	after, err := k.server.tenures.Current(d, &r.Rows)
	if err == nil && after.Moved(&r.Rows, before.Tenure()) {
		return misrouted, nil
	}
	return given, err
}
