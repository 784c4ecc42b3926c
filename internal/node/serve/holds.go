package serve

import (
	"cmp"
	"context"
	"regexp"
	"slices"

	"zoneproof/internal/chans"
	"zoneproof/internal/node/duty"
	"zoneproof/internal/node/serve/holds"
	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

// writtenHashes returns those whose rows a primary's request may write or lock.
func (j arrival) writtenHashes() (_ owners.Range, writes bool) {
	flags := flagsOf(j.Steps)
	switch {
	case !j.ok() || len(j.Steps) == 0 || j.duty.Primary == nil || j.onReplica() || j.peer == nil,
		flags&wire.Maintenance != 0 || j.commits.LocksSession(j.Request),
		flags&wire.Writes == 0 && j.Routing.Use&owners.Locking == 0 && (j.OnlyReads || j.server.judges.allSteps(j.Request, (*inert.Judge).Inert)):
		return owners.Range{}, false
	case j.Routing.Use&owners.Whichever != 0 || j.mayComputeKeys():
		return owners.All, true
	}
	return j.Routing.Hashes, j.Routing.Use&owners.Named != 0
}

// mayComputeKeys is true if the request may run code that writes other keys of this shard than it names.
func (j arrival) mayComputeKeys() bool {
	if j.server.judges.isTame(j.Request) {
		return false
	}
	statements := *j.Request // but a SAVEPOINT and its like
	statements.Steps = slices.DeleteFunc(slices.Clone(j.Steps), func(step wire.Step) bool { return step.Flags&wire.NoSnapshot != 0 })
	return !j.server.judges.isTame(&statements)
}

// awaitHold only spares a held request a backend. It leaves a cancel or a timeout to passHold.
func (j arrival) awaitHold() {
	rows := &j.server.moves.Rows
	if j.onReplica() || j.open.Joins || rows.Ahead(owners.All) == nil {
		return
	}
	if hashes, writes := j.writtenHashes(); writes {
		j.sitOut(func() <-chan struct{} { return rows.Ahead(hashes) }, wire.LongestHold)
	}
}

// passHold lets a request write only where no step is past its copy, and keeps steps from there until the stream ends (rule 30).
func (j arrival) passHold() {
	hashes, writes := j.writtenHashes()
	if writes && !j.commits.Joined() {
		j.refuse(wire.Aborted, "its first request failed before it could begin")
		return
	}
	rows := &j.server.moves.Rows
	j.writer.Midway, j.writer.Waits = !j.first || j.open.Joins, false
	if !writes || rows.Enter(&j.writer, hashes) == nil && j.commits.StepAhead(hashes) == nil {
		return
	}
	j.writer.Waits = j.waitsForRows()
	enter := func() <-chan struct{} { return rows.Enter(&j.writer, hashes) }
	j.sitOut(enter, wire.LongestHold)
	j.outlast(func() <-chan struct{} {
		return cmp.Or(enter(), j.commits.StepAhead(hashes)) // which is there before its hold is lifted
	}, j.first)
}

var plainInsert, lockingClause = regexp.MustCompile(`(?i)^\s*insert\b`), regexp.MustCompile(`(?i)\b(select|table|skip|nowait)\b`)

// waitsForRows is true only of inserts that run no query and no code, and so can't skip a locked row, or fail for one.
func (j arrival) waitsForRows() bool {
	maySkip := func(step wire.Step) bool {
		return step.SQL != "" && step.Flags&wire.NoSnapshot == 0 && (!plainInsert.MatchString(step.SQL) || lockingClause.MatchString(step.SQL))
	}
	return j.first && !slices.ContainsFunc(j.Steps, maySkip) && !j.mayComputeKeys()
}

// EndForStep is for a move that may end its slice's writers.
func (st *stream) EndForStep() {
	st.abort("its rows are moving to another shard, and could not wait for it")
}

// answerPastHold answers a call about entries, whose routing is checked only after its wait.
func (k *keeper) answerPastHold(ctx context.Context, d *duty.Duty, call *wire.Call) (wire.Answer, error) {
	if d.Primary != nil {
		var writer holds.Writer
		defer k.server.moves.Entries.Leave(&writer)
		if err := k.passEntriesHold(ctx, d, call, &writer); err != nil {
			return wire.Answer{}, err
		}
	}
	return k.answerRouted(d, call, func() (wire.Answer, error) { return k.answerIndexCall(ctx, d, call) })
}

// passEntriesHold is passHold for such a call. A search waits only for a prepared part.
func (k *keeper) passEntriesHold(ctx context.Context, d *duty.Duty, call *wire.Call, writer *holds.Writer) error {
	order, err := k.server.orderOf(d)
	if err != nil {
		return err
	}
	for hashes := entryHashes(call); ; {
		var next <-chan struct{}
		if call.FindEntries == nil {
			next = k.server.moves.Entries.Enter(writer, hashes...)
		}
		if next == nil {
			next = order.StepAhead(hashes...)
		}
		if next == nil || !chans.Await(ctx, next) {
			return ctx.Err()
		}
	}
}

func entryHashes(call *wire.Call) (hashes []owners.Range) {
	if call.PruneEntries != nil {
		hashes = append(hashes, call.PruneEntries.Range)
	}
	for hash := range call.Hashes {
		hashes = append(hashes, owners.Only(hash))
	}
	return hashes
}
