// Package merge answers a SELECT that no shard can answer alone, and whose result
// is more than the shards' rows one after another.
//
// It cuts the query into steps. Package plan must find each step fit to run on
// its shards, as if a client had sent it. The router only moves rows between the
// steps: PostgreSQL evaluates every expression, and combines the aggregates, of
// rows that it gets back as array parameters.
package merge

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// Shards runs SQL in the client's transaction, with the client's parameters.
type Shards interface {
	// Describe returns the columns of a query.
	Describe(sql string) ([]Field, error)
	// Objection returns the SQLSTATE with which PostgreSQL rejects a query, or "". The transaction goes on.
	Objection(sql string) (string, error)
	// Run returns up to so many rows of a statement, or all for zero, in a page for
	// each shard. With no shards, it picks one.
	Run(shards []int, st Statement, rows int) ([]Page, error)
	// Open is Run, but keeps the rest, and the backends meanwhile. It replaces the last statement that was opened.
	Open(shards []int, st Statement, rows int) ([]Page, error)
	// Fetch returns further rows of that statement.
	Fetch(shards []int, rows int) ([]Page, error)
	// Find returns the shards that may have a row with one of some indexed values.
	Find(values []wire.Value, async bool) ([]int, error)
	// Hold fails if the router can't spare so many bytes for rows that are kept.
	Hold(bytes int) error
	// Interrupted fails once the statement is canceled or has timed out, or its client has gone.
	Interrupted() error
}

// Field is a column of a query.
type Field struct {
	Name string
	Type uint32
	// Modifier is the type's, or -1.
	Modifier int32
}

// Statement is SQL to run on shards.
type Statement struct {
	SQL string
	// Params follow the client's, and are binary.
	Params [][]byte
	// Formats are those of its columns.
	Formats []int16
	// Final says that its first columns are those that the client gets.
	Final bool
}

// Page is some rows from one shard.
type Page struct {
	Shard int
	// Rows are the bodies of DataRow messages.
	Rows [][]byte
	// More says that the statement may have more.
	More bool
}

// Execution is one execution of a client's statement.
type Execution struct {
	Planner *plan.Planner
	Scope   plan.Scope
	Owners  *owners.Map
	Shards  Shards

	SQL    string
	Plan   *plan.Plan
	Params plan.Params
	// Fields are its columns, and Formats has the one that the client wants for each.
	Fields  []Field
	Formats []int16
	// LossyText says that the session prints floats, times or arrays in a way that may not read back.
	LossyText bool
	// NoArrayNulls is the one such way that lies in how it reads.
	NoArrayNulls bool
}

// Query is a statement cut into steps. It is shared, and holds for the same
// text, parameter types and scope.
type Query struct {
	root *step
	// explain is the EXPLAIN before the query, with its options, if it has one.
	explain string
	// once says that it rests on a check of privileges, which skips what the parameters' values make needless.
	once bool
	// hashed says that it keeps an input's values as text, which [Execution.LossyText] rules out.
	hashed bool
	// Bytes is about how much memory it takes.
	Bytes int
}

// LossyTextHint is for what is refused under [Execution.LossyText].
const LossyTextHint = "RESET DateStyle, extra_float_digits and array_nulls."

// MaxHeldBytes bounds the rows that one request to the shards may return.
const MaxHeldBytes = 128 << 20

// ErrTooLarge is for a query that can't be merged in bounded memory.
var ErrTooLarge = unsupported("this query would hold too many rows of several shards at once",
	"Filter or aggregate the rows first, give it a LIMIT, or group and join by the shard key.")

const codeUnsupported = "0A000"

func unsupported(message, hint string) *pgconn.PgError {
	return &pgconn.PgError{Code: codeUnsupported, Message: message, Hint: hint}
}

// cannotMerge refuses a feature. Its name completes "... across shards".
func cannotMerge(feature string) *pgconn.PgError {
	return unsupported(feature+" across shards is not supported", "Rewrite the query without it, or give it the keys of one shard.")
}

// ownError words an error of SQL that the client didn't write. PostgreSQL has
// accepted the client's, so one that it finds invalid can't be cut up this way.
func ownError(err error) error {
	const invalidSQL, denied = "42", "42501"
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return err
	}
	if strings.HasPrefix(e.Code, invalidSQL) && e.Code != denied || e.Code == codeUnsupported && e.Hint == "" {
		refusal := unsupported("this query cannot be divided among the shards",
			"Write each column with its table's name, in GROUP BY as elsewhere, or give the query the keys of one shard.")
		refusal.Detail = "One of its parts failed: " + e.Message + "."
		return refusal
	}
	if e.Position == 0 {
		return e // no copy, since the executor knows the router's own errors by identity
	}
	return Unplaced(err)
}

// Unplaced drops an error's position, which is not one in the client's text.
func Unplaced(err error) error {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return err
	}
	unplaced := *e
	unplaced.Position = 0
	return &unplaced
}
