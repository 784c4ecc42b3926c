package reference

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/owners"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/snapshot"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/terse"
	"zoneproof/internal/wire"
)

var (
	errCopiesDiffer = pgmsg.Unsupported("this write would leave the copies of a reference table different",
		"The role must be able to see and write the changed rows itself, and one statement's triggers may not change a row that it has yet to finish.")
	errRowByRow = pgmsg.Unsupported("changing several rows of a reference table at once is not supported where a sharded table's trigger or foreign key would see it half done",
		"Change one row in each statement, or make the foreign key DEFERRABLE INITIALLY DEFERRED.")
	errCheckOfCopies = pgmsg.Unsupported("a check of a reference table gives different answers on different shards",
		"A check may use only its own row. To compare it with other tables, use a trigger.")
	errPrivilegeOfCopies = pgmsg.Unsupported("the role cannot repeat this write of a reference table on the other shards",
		"It must be able to read and write all of the table's columns itself, also where a function or a foreign key does the write.")
	errSkipOfCopies = pgmsg.Unsupported("SKIP LOCKED cannot skip a row of a reference table that a foreign key has locked on another shard",
		"Use FOR NO KEY UPDATE SKIP LOCKED.")
	errHandlerOfCopies = pgmsg.Unsupported("an exception handler cannot catch an error that a write or lock of a reference table meets on another shard",
		"Send the write or the lock as a statement of its own, under a savepoint, and handle its error in the client.")
)

var (
	takeEdits         = wire.Step{Op: wire.Query, SQL: "SELECT zoneproof.take_edits()", Flags: wire.TakesEdits}
	takeOwnersEdits   = wire.Step{Op: wire.Query, SQL: takeEdits.SQL + ", zoneproof.has_crossed_owners()", Flags: wire.TakesEdits}
	listLocks         = wire.Step{Op: wire.Query, SQL: "SELECT zoneproof.list_locks()"}
	listDefinersLocks = wire.Step{Op: wire.Query, SQL: "SELECT CASE WHEN zoneproof.may_list_definers_locks() THEN zoneproof.list_locks() END"}
)

// Update follows a statement that shard 0 has run. The other shards repeat what it did
// to reference tables, and must each report that they did exactly that (rule 22).
func Update(s *executor.Env, p *plan.Plan) (err error) {
	if s.View.Map().Shards() == 1 || !s.Tx.IsOpen(0) {
		return nil
	}
	if p.Has(effect.RepeatsEdits) {
		err = passOn(s, takeOwnersEdits, func(answer [][]byte) error {
			return repeatEdits(s, p, answer[0], string(answer[1]) != "f")
		})
	}
	if err == nil && MayLock(s, p) {
		list := terse.Choose(mayLockAsAnother(s, p), listDefinersLocks, listLocks)
		err = passOn(s, list, func(answer [][]byte) error { return repeatLocks(s, p, answer[0]) })
	}
	if txn.IsStale(err) { // the statement can't start over
		return txn.ErrSchemaChanged
	}
	if p.Has(effect.CatchesCopies) {
		return PastHandler(err, errHandlerOfCopies)
	}
	return err
}

// PastHandler takes the outcome of repeating on other shards what code did. It gives a refusal in place of an error that the code might have caught.
func PastHandler(err error, refusal *pgconn.PgError) error {
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && isCatchable(cause) {
		return refusalFor(refusal, cause)
	}
	return err
}

// isCatchable is false of errors that come from the cluster's state, from a cancel or from a refusal, which keep their codes.
func isCatchable(e *pgconn.PgError) bool {
	return !slices.ContainsFunc([]string{"08", "0A", "40", "53", "54", "57", "58", "XX"}, func(class string) bool {
		return strings.HasPrefix(e.Code, class)
	})
}

func refusalFor(refusal, cause *pgconn.PgError) error {
	explained := *refusal
	explained.Detail = cause.Message
	return &explained
}

// MayLock also counts what the router can't read, dynamic SQL and cursors, if the locks would outlast it.
func MayLock(s *executor.Env, p *plan.Plan) bool {
	if s.View.Map().Shards() == 1 {
		return false
	}
	unread := p.HasAny(effect.Dynamic, effect.Fetches) || p.Kind == plan.Fetch || p == executor.CursorPlan
	return p.CopyLocks().Taken || unread && !s.LastStatement() &&
		slices.ContainsFunc(s.Catalog().Relations, func(r catalog.Relation) bool { return r.Reference })
}

// passOn asks shard 0 for a row that begins with some edits, and has them repeated if there are any.
func passOn(s *executor.Env, question wire.Step, repeat func(answer [][]byte) error) error {
	var taken pgmsg.Answers
	if err := s.RunOn(0, txn.Request{Steps: []wire.Step{question}, Sink: &taken}); err != nil || len(taken.First()) == 0 {
		return err
	}
	return repeat(taken.Rows()[0])
}

// copiesPortal leaves the unnamed one to the client.
const copiesPortal = "zoneproof copies"

// edit has the table, the old row and the new.
type edit [3]*string

// repeatEdits refuses what could tell that the other shards change one row at a time.
func repeatEdits(s *executor.Env, p *plan.Plan, edits []byte, crossedOwners bool) error {
	var rows []edit
	if err := json.Unmarshal(edits, &rows); err != nil {
		return err
	}
	if len(rows) > 1 && p.Cascade().Watches {
		return errRowByRow
	}
	marked, err := markRoles(s, p, edits, crossedOwners)
	if err != nil {
		return err
	}
	steps := callOnEdits("SELECT zoneproof.repeat_edits($1)", marked)
	if p.Cascade().Code {
		steps = slices.Concat([]wire.Step{countChanges}, steps, []wire.Step{countChanges})
	}
	outputs, err := onCopies(s, p, append(steps, takeEdits))
	if err != nil {
		return blameRepeat(s, p, err, rows)
	}
	sum := sha256.Sum256(edits)
	for _, output := range outputs {
		if err := followCascade(s, p.Cascade(), output); err != nil {
			return err
		}
		if rows := output.Rows(); string(rows[len(rows)-1][0]) != hex.EncodeToString(sum[:]) {
			return errCopiesDiffer
		}
	}
	if p.CopyLocks().Taken { // shard 0 no longer shows the lock of a row that has since been changed
		return repeatLocks(s, p, marked)
	}
	return nil
}

// blameRepeat makes a refusal of an error that one PostgreSQL might not have given.
func blameRepeat(s *executor.Env, p *plan.Plan, err error, rows []edit) error {
	const foreignKeyViolation, checkViolation, noPrivilege = "23503", "23514", "42501"
	cause, ok := errors.AsType[*pgconn.PgError](err)
	switch {
	case !ok:
		return err
	case cause.Code == foreignKeyViolation && slices.ContainsFunc(rows[1:], func(row edit) bool { return row[2] != nil }):
		return refusalFor(errRowByRow, cause) // a later row may have been about to take over the value that a sharded row refers to
	case cause.Code == noPrivilege:
		return refusalFor(errPrivilegeOfCopies, cause)
	case cause.Code == checkViolation && slices.ContainsFunc(s.Catalog().Relations, func(r catalog.Relation) bool {
		return r.Reference && r.Schema == cause.SchemaName && r.Name == cause.TableName || cause.DataTypeName != ""
	}):
		return refusalFor(errCheckOfCopies, cause) // shard 0 has accepted the row
	case p.Cascade().NeedsHome && isCatchable(cause) && cause.TableName == "": // a constraint's error stands
		return refusalFor(errCascadeOffHome, cause)
	}
	return err
}

func repeatLocks(s *executor.Env, p *plan.Plan, rows []byte) error {
	const lockNotAvailable = "55P03"
	locks := p.CopyLocks()
	_, err := onCopies(s, p, callOnEdits("SELECT zoneproof.repeat_locks($1, "+strconv.FormatBool(locks.AtOnce)+")", rows))
	if cause, ok := errors.AsType[*pgconn.PgError](err); ok && locks.Skips && cause.Code == lockNotAvailable {
		return errSkipOfCopies
	}
	return err
}

// callOnEdits returns the steps of a query whose parameter is some edits.
func callOnEdits(sql string, edits []byte) []wire.Step {
	return []wire.Step{
		{Op: wire.Bind, SQL: sql, Portal: copiesPortal, Values: pgmsg.BindValues([][]byte{edits}, nil), Flags: wire.Writes},
		{Op: wire.Execute, Portal: copiesPortal, Flags: wire.Writes},
		executor.CloseStep(copiesPortal),
	}
}

var errIsolated = pgmsg.Unsupported("writing or locking a reference table above READ COMMITTED is not supported", "Use a transaction of its own, at READ COMMITTED.")

// onCopies runs steps on every shard but 0. The client may not be allowed to read the rows
// of the edits, so it gets none of the output, and none of an error's context, which can quote them.
func onCopies(s *executor.Env, p *plan.Plan, steps []wire.Step) ([]pgmsg.Answers, error) {
	all := txn.Place{Shards: s.AllShards(), Scope: wire.ManyShards, Ties: true}
	all.Basis = owners.Basis{Map: s.View.Map(), Rows: owners.Rows{Use: owners.Whichever}}
	all.Reach = snapshot.ReachOf(p, &plan.Route{Footprint: footprint.Everything})
	if p.Kind != plan.DDL {
		if s.Isolated() && len(all.Shards) > 1 {
			return nil, errIsolated
		}
		if err := s.CheckIsolation(p, &all); err != nil {
			return nil, err
		}
		s.Tx.Use(&all)
	}
	// A foreign key may cascade to sharded rows, and fire their triggers.
	var shares plan.Plan
	shares.Effects.AddIf(p.Has(effect.SharedClock), effect.SharedClock)
	if _, err := s.Co.OnOneClock(&shares, all.Site(), ""); err != nil {
		return nil, err
	}
	outputs := make([]pgmsg.Answers, len(all.Shards))
	err := s.Co.Run(txn.Fan{Shards: all.Shards[1:], Request: func(shard int) txn.Request {
		return txn.Request{Steps: steps, Sink: &outputs[shard], Scope: wire.ManyShards, Footprint: &footprint.Everything, Basis: &all.Basis, NeverIdle: s.LastStatement()}
	}})
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && (failure.Where != "" || failure.InternalQuery != "") {
		failure.Where, failure.InternalQuery, failure.InternalPosition = "", "", 0
	}
	return outputs[1:], err
}
