package serve

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/node/serve/levels"
	"zoneproof/internal/wire"
)

// leveling keeps a request's draws from interleaved sequences beyond the levels that it brings, and
// finds those that it reaches. Each sequence catches up before the first step that names it, and is read after the last.
type leveling struct {
	// left counts the steps that have yet to name each sequence.
	left    map[string]int
	lifted  []string
	reached []wire.Level
	// asked has an entry for each call that has yet to answer, which finds the parts in its answer. Known learns of them.
	asked []func(answer []byte) []schema.Part
	known *levels.Parts
}

// knownParts is nil unless the catalog has been steady since before the transaction's snapshot.
func (j *job) knownParts() *levels.Parts {
	if proof := j.steady(); proof != nil && proof == j.steadyAtStart {
		return proof.parts
	}
	return nil
}

func (j *job) queueLeveling(call schema.Call, parse func([]byte) []schema.Part) {
	j.leveling.asked = append(j.leveling.asked, parse)
	j.queueOwn(levelPart, j.backend.OwnPortal(), call)
}

// catchUp comes once a step's portal is bound. Its tables are then locked before their sequences, as DDL locks them.
func (j *job) catchUp(step *wire.Step) {
	j.reachLevels(step)
	if step.Flags&(wire.Recalls|wire.ShowsSQL) != 0 && (j.draws.forLevels != nil || step.Flags&wire.Outdrawn != 0) {
		j.queueLeveling(j.key.OutdateDraws(j.draws.forLevels), noParts)
	}
}

func noParts([]byte) []schema.Part { return nil }

func (j *job) reachLevels(step *wire.Step) {
	var owed []wire.Level
	for _, level := range j.Levels {
		name := level.Sequence
		if slices.Contains(j.leveling.lifted, name) || j.onReplica() {
			continue
		}
		names := func(s wire.Step) bool { return slices.Contains(s.Sequences, name) }
		if names(*step) || step.Flags&wire.DrawsUnnamed != 0 || step.MaySetSequence() && !slices.ContainsFunc(j.Steps, names) {
			j.leveling.lifted, owed = append(j.leveling.lifted, name), append(owed, level)
		}
	}
	if owed == nil {
		return
	}
	calls := j.knownParts().CatchUp(*j.key, owed)
	if calls == nil || j.mayRecall() && j.catchUpAside(owed) {
		return
	}
	for _, level := range owed {
		if !slices.Contains(j.draws.forLevels, level.Sequence) {
			j.draws.forLevels = append(j.draws.forLevels, level.Sequence)
		}
	}
	for _, call := range calls {
		j.queueLeveling(call, noParts)
	}
}

// mayRecall reports whether the transaction is likely to call currval or lastval.
func (j *job) mayRecall() bool {
	code, _ := j.server.codeOf(j.Catalog)
	return flagsOf(j.Steps)&(wire.Recalls|wire.DrawsUnnamed) != 0 || code.Has(inert.Recalls) && j.End == wire.Stay
}

// catchUpAside uses values up on one of the node's own backends, so that currval and lastval don't give them.
// It can't while DDL has a sequence locked, or after this transaction's own, which no other backend sees.
func (j *job) catchUpAside(owed []wire.Level) bool {
	_, ok := j.reachAside(owed)
	return ok
}

func (j *job) reachAside(owed []wire.Level) (reached []schema.Part, ok bool) {
	if j.changedDDL || len(owed) == 0 {
		return nil, false
	}
	busy, err := withOwn(j.server.own, j.duty, func(ctx context.Context, conn *pgconn.PgConn) (busy bool, err error) {
		reached, busy, err = j.key.CatchUpAll(ctx, conn, owed)
		return busy, err
	})
	return reached, err == nil && !busy
}

// readLevelsAside is for a statement that has paused, whose own backend can't be asked.
func (j *job) readLevelsAside() []wire.Level {
	var asked []wire.Level
	for i := range j.Steps {
		for _, name := range j.Steps[i].Sequences {
			asked = append(asked, wire.NoLevel(name))
		}
	}
	reached, _ := j.reachAside(asked)
	return schema.LevelsOf(reached)
}

// readLevels follows a step that has run a portal.
func (j *job) readLevels(step *wire.Step) {
	if j.onReplica() || !j.ok() {
		return
	}
	if step.Flags&wire.DrawsUnnamed != 0 && step.Runs() {
		j.queueLeveling(j.key.ReadUsedParts(), schema.ParseUsedParts)
	}
	if len(step.Sequences) == 0 {
		return
	}
	if j.leveling.left == nil {
		j.leveling.left = map[string]int{}
		for i := range j.Steps {
			for _, name := range j.Steps[i].Sequences {
				j.leveling.left[name]++
			}
		}
	}
	var last []schema.Part
	j.leveling.known = j.knownParts()
	for _, name := range step.Sequences {
		if j.leveling.left[name]--; j.leveling.left[name] == 0 {
			last = append(last, j.leveling.known.Of(name))
		}
	}
	if last != nil {
		j.queueLeveling(j.key.ReadParts(last), func(answer []byte) []schema.Part { return schema.ParseParts(last, answer) })
	}
}

func (l *leveling) take(value []byte) {
	parts := l.asked[0](value)
	l.known.Learn(parts)
	l.asked, l.reached = l.asked[1:], append(l.reached, schema.LevelsOf(parts)...)
}

// catchUp answers once the values that it has used up stay so through a failover.
func (s *Server) catchUp(ctx context.Context, d *duty.Duty, to []wire.Level) (wire.Answer, error) {
	if !s.migrated(d) {
		return wire.Answer{Unavailable: true}, nil
	}
	key, err := s.loadKey(d)
	if err != nil {
		return wire.Answer{}, err
	}
	answer, err := withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (wire.Answer, error) {
		proof := s.steady.proof.Load()
		reached, busy, err := key.CatchUpAll(ctx, conn, to)
		if proof != nil && proof.primary == d.Primary {
			proof.parts.Learn(reached)
		}
		return wire.Answer{Levels: schema.LevelsOf(reached), Unavailable: busy}, err
	})
	if err == nil {
		answer.Durable, err = vet(ctx, d)
	}
	return answer, err
}

// inheritLevels takes over what an earlier primary may have left unspread.
func (s *Server) inheritLevels(d *duty.Duty, legacy *levels.Legacy) {
	s.unspread.AddOverdue(legacy.Next(d.Primary, func(after uint32, most int) (names []string, last uint32, err error) {
		if !d.Status.Admitting || !s.migrated(d) {
			return nil, 0, duty.ErrEnded
		}
		last, err = withOwn(s.own, d, func(ctx context.Context, conn *pgconn.PgConn) (last uint32, err error) {
			names, last, err = schema.ListInterleaved(ctx, conn, after, most)
			return last, err
		})
		return names, last, err
	}))
}

// remind tells one router of the levels that none is spreading. Routers take turns, so a deaf one costs one turn.
func (s *Server) remind(d *duty.Duty, turn int) {
	overdue := s.unspread.Overdue(d.Primary != nil)
	if overdue == nil {
		return
	}
	routers := s.peersWhere(func(p *peer) bool {
		return strings.HasPrefix(p.name, "router:") && chans.Closed(p.ready)
	})
	if len(routers) > 0 {
		slices.SortFunc(routers, func(a, b *peer) int { return cmp.Compare(a.hello.Run, b.hello.Run) })
		routers[(s.config.Shard+turn)%len(routers)].conn.Send(wire.KindReminder, wire.Reminder{Shard: s.config.Shard, Sequences: overdue})
	}
}
