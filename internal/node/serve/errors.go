package serve

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/node/serve/backend"
	"zoneproof/internal/wire"
)

// The SQLSTATEs that a node looks for or raises.
const (
	featureNotSupported  = "0A000"
	readOnlyTransaction  = "25006"
	failedTransaction    = "25P02"
	undefinedStatement   = "26000"
	invalidAuthorization = "28000"
	invalidTermination   = "2D000"
	serializationFailure = "40001"
	deadlockDetected     = "40P01"
	noPrivilege          = "42501"
	outOfMemory          = "53200"
	tooManyConnections   = "53300"
	programLimitExceeded = "54000"
	wrongState           = "55000"
	queryCanceled        = "57014"
	internalError        = "XX000"
)

var (
	canceledError          = newError(queryCanceled, "canceling statement due to user request", "")
	failedTransactionError = newError(failedTransaction, "current transaction is aborted, commands ignored until end of transaction block", "")
	copyError              = newError(featureNotSupported, "COPY FROM STDIN is not supported here", "Send it as a statement of its own.")
)

func newError(code, message, hint string) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: message, Hint: hint}
}

// decodeError reads an error or a notice, which have the same fields.
func decodeError(message backend.Message) *pgproto3.ErrorResponse {
	e := new(pgproto3.ErrorResponse)
	if err := e.Decode(message.Body()); err != nil {
		return newError(internalError, "PostgreSQL sent a malformed error", "")
	}
	return e
}

func appendError(data []byte, e *pgproto3.ErrorResponse) []byte {
	encoded, err := e.Encode(data)
	if err != nil {
		panic(err) // it fails only past a gigabyte, and none is read past wire.MaxMessageBytes
	}
	return encoded
}

func isShutdown(code string) bool { return strings.HasPrefix(code, "57P") }

// isPromoted recognizes an ordinary error that ends its backend only because code has turned exit_on_error on.
// A fault, or a timeout of the session, has one of a few classes.
func isPromoted(e *pgproto3.ErrorResponse) bool {
	ofFault := slices.ContainsFunc([]string{"08", "25P03", "25P04", serializationFailure, "53", "57P", "58", "F0", "XX"},
		func(class string) bool { return strings.HasPrefix(e.Code, class) })
	return e.SeverityUnlocalized == "FATAL" && (!ofFault || e.Routine == "exec_stmt_raise")
}

// dependsOnSchema says whether a statement could fail so on the wrong shard, or
// under another version of the schema.
func dependsOnSchema(code string) bool {
	switch code[:min(len(code), 2)] {
	case "0A", "22", "23", "28", "3F", "42":
		return true
	}
	return false
}

// takeError decides whose fault an error is.
func (j answers) takeError(message backend.Message) {
	e, label := decodeError(message), message.Label
	fatal := e.SeverityUnlocalized != "ERROR"
	if label < endPart && isPromoted(e) {
		e.Severity, e.SeverityUnlocalized, fatal, j.exited = "ERROR", "ERROR", false, true
	}
	// PostgreSQL answers in order, and an ERROR from a commit means a rollback.
	if label < endPart || (label == endPart && !fatal) {
		j.mayEnd = false
	}
	if j.discards {
		j.mixPlans()
	}
	misread := j.server.config.Postgres.NoteError(e.Code, e.File, e.Routine, e.Message)
	switch {
	case j.ended:
		j.retire = true
	case e.SeverityUnlocalized == "PANIC": // lose follows, and finds that it has crashed
	case fatal: // lose follows, when the backend has gone
		j.backend.Ending = true
		j.retry = label == ownPart || label == beginPart || j.inert
		if j.abortReason() == "" && !isShutdown(e.Code) && !j.mayEnd && j.failure != copyError {
			j.refuse(wire.Aborted, "the shard's PostgreSQL ended the transaction")
		}
	case e.Code == undefinedStatement && j.backend.Mentions(e.Message):
		j.server.roles.distrust(j.open.Role)
		j.replaceBackend("a function dropped the node's prepared statements")
	case message.Cached && e.Code == featureNotSupported && e.Routine == "RevalidateCachedQuery":
		if j.Catalog < j.server.version.Load() {
			j.refuseCatalog()
		}
		j.replaceBackend("the columns of a prepared statement have changed")
	case e.Code == schema.WrongCatalog && (label == checkPart || label == readPart || label == guardPart || label == watchPart):
		j.refuseCatalog()
	case e.Code == outOfMemory && label == endPart && j.End == wire.Prepare:
		j.refuse(wire.Aborted, reasonNoPlace)
	case e.Code == noPrivilege && label == readPart:
		j.server.config.Log.Error("a read that was judged inert has written; please report this", "role", j.open.Role)
		j.replaceBackend("a read turned out to write")
	case misread && j.onReplica():
		j.refuse(wire.NeedsPrimary, "the replica cannot read its disk")
	case j.onReplica() && j.dueToRecovery(e):
		j.refuse(wire.NeedsPrimary, "the statement writes, or the replica's replay removed rows that it needed")
	default:
		j.fail(j.explain(e, label))
	}
}

func (j *job) replaceBackend(reason string) {
	j.retire, j.retry = true, true
	j.refuse(wire.Aborted, reason)
}

// dueToRecovery errs towards the primary, which gives the true answer, as long
// as the router can still go there unseen. Later the transaction is a READ ONLY
// block, in which a primary would refuse a write too.
func (j answers) dueToRecovery(e *pgproto3.ErrorResponse) bool {
	switch e.Code {
	case serializationFailure, deadlockDetected:
		return true
	case readOnlyTransaction, wrongState, featureNotSupported, internalError:
		return j.first || j.open.Begin == "" || strings.Contains(e.Message, "recovery") || strings.Contains(e.Message, "hot standby")
	}
	return false
}

// explain returns the application's error as the client should see it.
func (j answers) explain(e *pgproto3.ErrorResponse, label backend.Label) *pgproto3.ErrorResponse {
	schema.Unmask(e)
	e.Message = j.backend.Unname(e.Message)
	switch label {
	case guardPart, watchPart:
		j.output = j.output[:j.settled]
		schema.Redact(e)
	case ownPart, checkPart, readPart, levelPart, valuePart:
		schema.Redact(e)
	default:
		schema.Explain(j.server.config.Shard, e)
	}
	// In a block of the client's own, PostgreSQL would refuse it too.
	if e.Code == invalidTermination && j.open.Begin == "" {
		return newError(featureNotSupported, "a procedure or DO block cannot commit or roll back",
			"Remove COMMIT and ROLLBACK from its body, and send each transaction from the client.")
	}
	return e
}
