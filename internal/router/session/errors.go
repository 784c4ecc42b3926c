package session

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// The SQLSTATEs that a session raises itself.
const (
	codeRetry              = "40001"
	codeUnknownOutcome     = "08007"
	codeCanceled           = "57014"
	codeUnsupported        = "0A000"
	codeLimit              = "54000"
	codeProtocol           = "08P01"
	codeCannotConnect      = "57P03"
	codeActiveTransaction  = "25001"
	codeNoTransaction      = "25P01"
	codeFailedTransaction  = "25P02"
	codeNoStatement        = "26000"
	codeNoPortal           = "34000"
	codeNoSavepoint        = "3B001"
	codeDuplicatePortal    = "42P03"
	codeDuplicateStatement = "42P05"
	codePortalState        = "55000"
)

// These are shared, and never changed.
var (
	errCanceled = newError(codeCanceled, "canceling statement due to user request")
	errFailed   = newError(codeFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")

	errUnknownOutcome = &pgconn.PgError{
		Code:    codeUnknownOutcome,
		Message: "the commit was interrupted, and may have been applied",
		Hint:    "It is applied once at most. Retry it only under a unique key.",
	}
	errResultLost = &pgconn.PgError{
		Code:    codeUnknownOutcome,
		Message: "the transaction committed, but its result was lost in a failover",
		Hint:    errUnknownOutcome.Hint,
	}
)

func newError(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Code: code, Message: fmt.Sprintf(format, args...)}
}

func unsupported(message, hint string) *pgconn.PgError {
	return &pgconn.PgError{Code: codeUnsupported, Message: message, Hint: hint}
}

func pastLimit(what string, limit int, hint string) *pgconn.PgError {
	return &pgconn.PgError{Code: codeLimit, Message: fmt.Sprintf("past the limit of %d %s", limit, what), Hint: hint}
}

// asPgError gives an error its SQLSTATE. Any that has none yet is a reason why
// the transaction was not applied, since one that may have been is 08007.
func asPgError(err error) *pgconn.PgError {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e
	}
	return &pgconn.PgError{
		Code:    codeRetry,
		Message: "the transaction was not applied: " + err.Error(),
		Hint:    "Retry the transaction.",
	}
}

// shifted moves an error's position from a statement to the query that holds it.
func shifted(err error, offset int) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Position == 0 || offset == 0 {
		return err
	}
	moved := *e
	moved.Position += int32(offset)
	return &moved
}

func decodeError(m message) error {
	var r pgproto3.ErrorResponse
	if err := r.Decode(m.body()); err != nil {
		return err
	}
	return pgconn.ErrorResponseToPgError(&r)
}

func response(e *pgconn.PgError, severity string) *pgproto3.ErrorResponse {
	severity = cmp.Or(e.Severity, severity)
	return &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: e.Code,
		Message: e.Message, Detail: e.Detail, Hint: e.Hint,
		Position: e.Position, InternalPosition: e.InternalPosition, InternalQuery: e.InternalQuery, Where: e.Where,
		SchemaName: e.SchemaName, TableName: e.TableName, ColumnName: e.ColumnName,
		DataTypeName: e.DataTypeName, ConstraintName: e.ConstraintName,
		File: e.File, Line: e.Line, Routine: e.Routine,
	}
}
