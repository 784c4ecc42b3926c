package pgmsg

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// The SQLSTATEs that a session raises itself.
const (
	CodeRetry              = "40001"
	CodeUnknownOutcome     = "08007"
	CodeLockTimeout        = "55P03"
	CodeCanceled           = "57014"
	CodeUnsupported        = "0A000"
	CodeLimit              = "54000"
	CodeProtocol           = "08P01"
	CodeCannotConnect      = "57P03"
	CodeActiveTransaction  = "25001"
	CodeNoTransaction      = "25P01"
	CodeFailedTransaction  = "25P02"
	CodeNoStatement        = "26000"
	CodeNoPortal           = "34000"
	CodeNoSavepoint        = "3B001"
	CodeDuplicatePortal    = "42P03"
	CodeDuplicateStatement = "42P05"
	CodePortalState        = "55000"
)

// These are shared, and never changed.
var (
	ErrCanceled = NewError(CodeCanceled, "canceling statement due to user request")
	// ErrStatementTimeout ends a statement that has outlasted statement_timeout.
	ErrStatementTimeout = NewError(CodeCanceled, "canceling statement due to statement timeout")
	ErrFailed           = NewError(CodeFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")

	ErrUnknownOutcome = &pgconn.PgError{
		Code:    CodeUnknownOutcome,
		Message: "the commit was interrupted, and may have been applied",
		Hint:    "It is applied once at most. Retry it only under a unique key.",
	}
	ErrResultLost = &pgconn.PgError{
		Code:    CodeUnknownOutcome,
		Message: "the transaction committed, but its result was lost in a failover",
		Hint:    ErrUnknownOutcome.Hint,
	}
)

// NewError returns an error with a SQLSTATE.
func NewError(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Unsupported returns a refusal, with a hint at what works.
func Unsupported(message, hint string) *pgconn.PgError {
	return &pgconn.PgError{Code: CodeUnsupported, Message: message, Hint: hint}
}

// PastLimit returns the error for too many of something.
func PastLimit(what string, limit int, hint string) *pgconn.PgError {
	return &pgconn.PgError{Code: CodeLimit, Message: fmt.Sprintf("past the limit of %d %s", limit, what), Hint: hint}
}

// AsPgError gives an error its SQLSTATE. Any that has none yet is a reason why
// the transaction was not applied, since one that may have been is 08007.
func AsPgError(err error) *pgconn.PgError {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e
	}
	return &pgconn.PgError{
		Code:    CodeRetry,
		Message: "the transaction was not applied: " + err.Error(),
		Hint:    "Retry the transaction.",
	}
}

// Shifted moves an error's position from a statement to the query that holds it.
func Shifted(err error, offset int) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Position == 0 || offset == 0 {
		return err
	}
	moved := *e
	moved.Position += int32(offset)
	return &moved
}

// DecodeError reads an ErrorResponse.
func DecodeError(m Message) error {
	var r pgproto3.ErrorResponse
	if err := r.Decode(m.Body()); err != nil {
		return err
	}
	return pgconn.ErrorResponseToPgError(&r)
}

// Response is the message for an error, with a severity unless the error has its own.
func Response(e *pgconn.PgError, severity string) *pgproto3.ErrorResponse {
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

// NeedsBlock is the error for a statement outside a transaction block.
func NeedsBlock(statement string) error {
	return NewError(CodeNoTransaction, "%s can only be used in transaction blocks", statement)
}
