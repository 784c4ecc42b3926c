package serve

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/dynamic"
	"zoneproof/internal/wire"
)

// beginWatch comes just before a step is planned or run.
func (j queuing) beginWatch(flags wire.StepFlags) {
	if flags&wire.ShowsSQL != 0 && j.watch == nil {
		keyed := flags&wire.Unkeyed == 0
		j.watch, j.snapshot = dynamic.NewWatch(j.ownsHash, keyed, j.foreignTime || keyed && j.clock != ""), true
		if !j.watch.Keyed() { // it may call any function, whose statements are shown only as they are planned
			j.queueOwn(ownPart, j.backend.OwnPortal(), schema.Call{SQL: "DISCARD PLANS"})
		}
		j.queueOwn(watchPart, j.backend.OwnPortal(), j.key.BeginWatch())
	}
}

// breaksWatch is true of a step that is not about the portal for which a watch has begun.
func (j queuing) breaksWatch(step *wire.Step) bool {
	runs := step.Op == wire.Execute || step.Op >= wire.Copy
	return step.Op != wire.DescribePortal && (!runs || (step.Flags|j.portals[step.Portal])&wire.ShowsSQL == 0)
}

// endWatch runs the pipeline so far, and has what PostgreSQL showed meanwhile judged. So a statement that
// is refused fails its transaction before any later step runs, and its end is taken back from the output.
func (j queuing) endWatch() {
	watch, b := j.watch, j.backend
	if watch == nil {
		return
	}
	if b.Pending() {
		j.exchange(stepPart)
	}
	j.watch = nil
	if watch.MaySetSequence() { // which its router can't know
		j.noteSetval(true)
		time.Sleep(wire.SetvalPause)
	}
	findings, verdicts := watch.Findings(), j.server.verdicts
	judged := findings == nil || !j.changedDDL && verdicts.Passed(j.Catalog, findings)
	switch {
	case !j.ok() && !judged:
		j.blaming().blameDynamic(findings)
	case j.ok():
		if !judged {
			j.queueOwn(watchPart, b.OwnPortal(), j.key.JudgeDynamic(j.Catalog, findings))
		}
		j.queueOwn(watchPart, b.OwnPortal(), j.key.EndWatch(watch.Former))
		if watch.SetsConstraints() {
			j.queueOwn(watchPart, b.OwnPortal(), schema.NoteSetConstraints())
		}
		if watch.AsksForLock() {
			j.queueOwn(watchPart, b.OwnPortal(), schema.NoteAskedForLock())
		}
		if j.exchange(stepPart); j.ok() && !judged && !j.changedDDL {
			verdicts.Pass(j.Catalog, findings)
		}
	}
	if j.ok() && watch.Keyed() && !j.auditOpen { // no other guard follows
		j.settled = len(j.output)
	}
	j.dynamic = j.dynamic || !j.ok() && !judged // it may have left anything in the backend
}

// blameDynamic replaces an error that could be due to what a statement should never have seen.
// Its failed transaction can no longer ask the judge.
func (j blaming) blameDynamic(findings []byte) {
	if j.failure == nil || j.refusal != nil {
		return
	}
	call := j.key.JudgeDynamic(j.Catalog, findings)
	objection, _ := withOwn(j.server.own, j.duty, func(ctx context.Context, conn *pgconn.PgConn) (*pgconn.PgError, error) {
		err := conn.ExecParams(ctx, call.SQL, call.Params, nil, []int16{pgtype.BinaryFormatCode}, nil).Read().Err
		if objection, ok := errors.AsType[*pgconn.PgError](err); ok && objection.Code == featureNotSupported {
			return objection, nil
		}
		return nil, err // the statement's own error stands
	})
	if objection != nil {
		j.output, j.failure = j.output[:j.settled], newError(objection.Code, objection.Message, objection.Hint)
	}
}
