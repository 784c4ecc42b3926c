package reference

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/txn"
)

var errCascadeOffHome = pgmsg.Unsupported("a reference table's foreign key cannot cascade to rows of other shards whose triggers must run in one place",
	"Those are statement-level triggers, AFTER triggers that read or update a table, and code that takes an advisory lock, locks a reference table's row, "+
		"uses unsharded data or dynamic SQL, or reads now() outside the trigger's own function, or that runs under a function's SET clause. "+
		"Change the referring rows first, by their keys.")

// countChanges gives a number that rises whenever the transaction changes a sharded row. Only such a table's guard has a column.
var countChanges = txn.OwnStep(`SELECT pg_catalog.sum(changes) FROM pg_catalog.pg_constraint, pg_catalog.unnest(ARRAY[
		pg_catalog.pg_stat_get_xact_tuples_inserted(conrelid), pg_catalog.pg_stat_get_xact_tuples_updated(conrelid),
		pg_catalog.pg_stat_get_xact_tuples_deleted(conrelid)]) AS changes
	WHERE conname OPERATOR(pg_catalog.=) 'zoneproof_guard' AND conkey[1] OPERATOR(pg_catalog.>) 0`)

// followCascade is given a shard's output for countChanges, the repeat of some edits, and countChanges again.
// If the repeat has changed no sharded row, the cascade's code has had none to run for.
func followCascade(s *executor.Env, cascade plan.Cascade, output pgmsg.Answers) error {
	if rows := output.Rows(); !cascade.Code || bytes.Equal(rows[0][0], rows[2][0]) {
		return nil
	}
	if cascade.NeedsHome {
		return errCascadeOffHome
	}
	for _, m := range output {
		// Only RAISE is passed on, and without its context: all else could quote the edits.
		var notice pgproto3.NoticeResponse
		if m.Kind() == pgmsg.Notice && notice.Decode(m.Body()) == nil && notice.Routine == "exec_stmt_raise" {
			notice.Where, notice.InternalQuery, notice.InternalPosition = "", "", 0
			s.Out.Send(&notice)
		}
	}
	return nil
}
