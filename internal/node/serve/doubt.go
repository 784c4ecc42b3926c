package serve

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/footprint"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wire"
)

var (
	// rowErrors are the classes of error that the contents of a row often cause.
	rowErrors = []string{"21", "22", "23", "44", "P0"}
	// signals ask for a retry, refuse, cancel or speak to the router, so they claim nothing of the rows.
	signals = []string{featureNotSupported, serializationFailure, deadlockDetected, queryCanceled, "57P", "ZP"}
	// stateErrors tell of the server, the transaction or a lock, unless code has raised them.
	stateErrors = []string{"08", "25", "53", "55P03", "58", "F0", "XX"}
)

// mayComeFromRows judges an error. If the statement's tables are not listed, it spares those of names and privileges outside code.
func mayComeFromRows(e *pgproto3.ErrorResponse, listed bool) bool {
	among := func(prefixes []string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(e.Code, prefix) })
	}
	if among(signals) || among(stateErrors) && e.Routine != "exec_stmt_raise" {
		return false
	}
	ofPolicy, inCode, inText := e.Routine == "ExecWithCheckOptions", e.Where != "", e.Position > 0
	return among(rowErrors) || ofPolicy || inCode || listed && !inText
}

// blameDoubt replaces a statement's error if it may have read a copy that a vouch has left behind.
// No check follows a statement that fails, and its locks are gone.
func (j blaming) blameDoubt() {
	s := j.server
	if j.refusal != nil || !mayComeFromRows(j.failure, !j.Footprint.Tables.Any()) || j.steady() != nil || !s.migration.migrated(j.duty) {
		return
	}
	marks, err := withOwn(s.own, j.duty, schema.DoubtedTables)
	doubted := footprint.Affected{Catalog: j.Catalog, Marks: marks}
	switch {
	case err != nil:
		j.refuse(wire.Aborted, "the shard's PostgreSQL does not answer")
	case len(marks) > 0 && doubted.Includes(&j.Footprint.Tables):
		cause := j.failure.Message
		j.failure = newError(featureNotSupported, "a vouch may have lost writes to a reference table, which may be why the statement failed",
			"Compare the copies of each that zoneproof status names, with zoneproof.reference_table.")
		j.failure.Detail = cause
	}
}
