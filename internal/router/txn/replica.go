package txn

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/wire"
)

// ErrReplicaLost ends a block that can't go on elsewhere. A replica never holds up its replay, so
// it ends a block whose snapshot is in the way. On a busy table that takes only milliseconds.
var ErrReplicaLost = &pgconn.PgError{
	Code:    pgmsg.CodeRetry,
	Message: "the transaction was not applied: its replica removed rows that it might need, or is no longer current",
	Hint:    "Retry the transaction. This router will send it to the primary.",
}

// leaveReplica deals with a later request of a block that its replica has ended.
// It reports whether the request is ready to open the block again on the primary.
func (x *exchange) leaveReplica(reason error) (again bool, err error) {
	co, p := x.co, x.part
	own := x.request.Steps[x.owed:]
	switch {
	case p.wrote || co.Tx.part(p.shard) != p || errors.Is(reason, ErrSchemaChanged):
		return false, reason
	case len(own) == 0 && x.request.End != wire.Stay:
		return false, nil // each of its answers was sound when it was given
	case p.tied || x.standing != nil && x.standing.Paused || !co.mayStartAnew(own) || !x.restart():
		co.fleet.Shun(p.shard)
		return false, ErrReplicaLost
	}
	p.portals.lose()
	p.replica, p.open.Settings = false, co.Config.ForBackend(co.Config.Committed())
	x.opens, x.reopens, x.owed, x.request.Steps = true, true, len(co.Tx.setup), slices.Concat(co.Tx.setup, own)
	return true, reason
}

// mayStartAnew reports whether the next steps would see no difference on another
// backend. Under READ COMMITTED each statement takes a snapshot of its own.
func (co *Coordinator) mayStartAnew(next []wire.Step) bool {
	if co.modes().Isolation == repeatableRead {
		return false
	}
	if len(next) > 0 && (next[0].Op == wire.Execute || next[0].Op == wire.DescribePortal) {
		return false
	}
	return co.portals.Movable(next)
}

// ReadsReplicas reports whether new parts may open on replicas. Lone says that their statement is all of its transaction.
func (s *State) ReadsReplicas(lone bool) bool {
	return !s.Tx.leftReplicas && s.replicasWouldDo(lone)
}

// replicasWouldDo reports whether a statement is promised only what replicas give, wherever it reads.
func (s *State) replicasWouldDo(lone bool) bool {
	if s.needsPrimaries() || s.modes().Isolation == serializable {
		return false
	}
	return lone && !s.Tx.mayWrite || s.readOnlyForGood()
}

// needsPrimaries is true while the session holds a lock too, since it must see what the last holder wrote.
func (s *State) needsPrimaries() bool {
	return !s.Settings().Replica || s.Tx.onPrimaries || s.Locks.Held()
}

// readOnlyForGood reports whether the transaction is READ ONLY, and no savepoint's end can undo that.
func (s *State) readOnlyForGood() bool {
	return s.modes().ReadOnly == "on" && (len(s.Tx.savepoints) == 0 || s.withDefaults(s.Tx.savepoints[0].modes).ReadOnly == "on")
}

// Expect notes what a statement may do, before any of it is sent. A replica's refusal
// is no proof that one must go to the primary, since code can catch that.
func (tx *transaction) Expect(p *plan.Plan) {
	tx.Clock.Begin()
	tx.mayWrite, tx.onPrimaries = tx.mayWrite || p.MayWrite(), tx.onPrimaries || p.NeedsPrimary()
	tx.onlyReads = !tx.mayWrite
	if p.Kind == plan.DDL || p.Has(effect.SetsSequence) {
		tx.levels.MaySet()
	}
}

// UseCursor comes before a step that names a cursor in SQL, which no other backend would have.
func (tx *transaction) UseCursor(shard int) {
	if p := tx.part(shard); p != nil {
		p.tied = true
	}
}
