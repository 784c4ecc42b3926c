package schema

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/wire"
)

const (
	// WrongCatalog is the SQLSTATE with which a Call refuses a catalog version.
	// Believe it only from a Call, since users' code can raise any SQLSTATE.
	WrongCatalog = "ZP001"
	// TagPrefix is the prefix of the logical messages that Seal emits. Their
	// content is the tag's 16 bytes, then what the caller keeps with it.
	TagPrefix = "zoneproof.tag.1"
	// AnyVersion skips the check of the catalog version, for a request with no steps.
	AnyVersion uint64 = math.MaxUint64
)

// Call is one of the node's statements on a client's backend. It runs none of
// the users' code, whatever the backend's settings, and takes a snapshot.
//
// SQL is one of a few constants. Prepare it with no parameter types, and under
// no name where dynamic SQL may have run, which could replace a named statement.
// A client's settings can make PostgreSQL quote parameters, so drop a Call's
// notices and pass its errors through Redact.
type Call struct {
	SQL string
	// Params are all in the binary format.
	Params [][]byte
}

// Key proves to PostgreSQL that a Call comes from the node. It is the same on
// a shard's three seats, and only a migration changes it.
type Key struct{ secret []byte }

// LoadKey reads the shard's key, on a standby too, and checks the format of
// what is installed.
func LoadKey(ctx context.Context, conn *pgconn.PgConn) (Key, error) {
	row, err := queryRow(ctx, conn, "SELECT format, secret FROM zoneproof.installation")
	if err != nil {
		return Key{}, fmt.Errorf("load the shard's key: %w", err)
	}
	if format := string(row[0]); format != fmt.Sprint(Format) && format != fmt.Sprint(movedFormat) {
		return Key{}, fmt.Errorf("the database has format %s and this release reads up to format %d: run the release that wrote it", format, movedFormat)
	}
	return Key{secret: row[1]}, nil
}

// Check follows the steps of a request that leaves its transaction open. It
// fails with WrongCatalog unless version is the shard's, or was until this
// transaction's own DDL. Wrote reads its one value.
func Check(version uint64) Call {
	return Call{SQL: "SELECT zoneproof.check_request($1)", Params: [][]byte{versionParam(version)}}
}

// Seal takes the place of Check just before a commit or a PREPARE. It closes
// every cursor, so that a transaction which has not written by now never will.
//
// If the transaction has written, Seal refuses uncoordinated changes that event
// triggers don't see, and emits the tag and the output unless the tag is zero.
// If it has not, Seal also does the work of Reset, which stands if the
// transaction then commits.
func (k Key) Seal(version uint64, tag wire.Tag, output []byte) Call {
	var message []byte
	if tag != (wire.Tag{}) {
		message = slices.Concat(tag[:], output)
	}
	return Call{SQL: "SELECT zoneproof.seal($1, $2, $3)", Params: [][]byte{versionParam(version), k.secret, message}}
}

// Wrote reads the value that Check or Seal returned, in either format. It says
// whether the transaction has written or locked rows.
func Wrote(value []byte) bool {
	return len(value) != 1 || (value[0] != 0 && value[0] != 'f')
}

// BeginDDL comes just before each statement flagged wire.DDL, in the same
// transaction, and permits it. It waits for any other transaction that has done
// DDL on this shard, fails like Check, and raises the catalog version once for
// the transaction.
func (k Key) BeginDDL(version uint64) Call {
	return Call{SQL: "SELECT zoneproof.begin_ddl($1, $2)", Params: [][]byte{versionParam(version), k.secret}}
}

// EndDDL comes just after that statement, and withdraws the permit. Its error
// is the statement's.
func (k Key) EndDDL() Call {
	return Call{SQL: "SELECT zoneproof.end_ddl($1)", Params: [][]byte{k.secret}}
}

// ClaimEdits comes before a step flagged wire.TakesEdits, and lets it take them.
func (k Key) ClaimEdits() Call {
	return Call{SQL: "SELECT zoneproof.claim_edits($1)", Params: [][]byte{k.secret}}
}

// AttestClock lets triggers and checks believe one value of zoneproof.now and one of
// zoneproof.statement_start, until the transaction or its savepoint ends. Either may be empty.
func (k Key) AttestClock(moment, statementStart string) Call {
	return Call{SQL: "SELECT zoneproof.vouch_for_clock($1, $2, $3)", Params: [][]byte{k.secret, []byte(moment), []byte(statementStart)}}
}

// GiveContext puts a request's context where the wrappers of built-ins read it, until the transaction or its savepoint ends.
func (k Key) GiveContext(text string) Call {
	return Call{SQL: "SELECT zoneproof.give_context($1, $2)", Params: [][]byte{k.secret, append([]byte{}, text...)}}
}

// WatchUnkeyed comes before a statement flagged wire.Unkeyed is planned.
func WatchUnkeyed() Call { return Call{SQL: "SELECT zoneproof.watch_unkeyed()"} }

// CheckUnkeyed follows a statement flagged wire.Unkeyed. It fails with 0A000 if
// the transaction has touched a sharded table and there are other shards.
func CheckUnkeyed() Call { return Call{SQL: "SELECT zoneproof.check_unkeyed()"} }

// Reset clears what a client left on a backend, and keeps prepared statements.
// Run it in a transaction of its own after any that Seal did not reset.
func Reset() Call { return Key{}.Seal(AnyVersion, wire.Tag{}, nil) }

// Scrub follows Reset where dynamic SQL may have run. It drops what PREPARE made, and the seed of random().
func Scrub() Call { return Call{SQL: "SELECT zoneproof.scrub()"} }

// Set applies one setting until the next reset. Those that choose how a
// transaction starts take effect only in the next one.
func Set(setting wire.Setting) Call {
	if setting.Default {
		return Call{SQL: "SELECT pg_catalog.set_config($1, NULL, false)", Params: [][]byte{[]byte(setting.Name)}}
	}
	return Call{
		SQL:    "SELECT pg_catalog.set_config($1, $2, false)",
		Params: [][]byte{[]byte(setting.Name), []byte(setting.Value)},
	}
}

// Redact removes from a Call's error the fields that can quote its parameters.
func Redact(e *pgproto3.ErrorResponse) {
	e.Where, e.InternalQuery, e.InternalPosition, e.Position = "", "", 0, 0
}

// withheld has a hint for each denial of something that PostgreSQL gives to every role.
var withheld = map[string]string{
	"permission denied for view pg_settings":               "Use SET or set_config.",
	"permission denied for function pg_prepared_statement": "A session's prepared statements are kept by its router, and no view lists them.",
}

// Unmask gives 0A000 to a refusal that was raised so as to pass users' exception handlers, to their code's
// lack of a value that the session may have drawn on another backend, to the use of what is withheld,
// and to a time word that a router's domain has caught.
func Unmask(e *pgproto3.ErrorResponse) {
	const assertFailure, wrongState, denied = "P0004", "55000", "42501"
	switch {
	case e.Code == denied && e.Routine == "aclcheck_error" && withheld[e.Message] != "":
		e.Code, e.Hint = refused, withheld[e.Message]
	case e.Code == refused && e.Routine == "PrepareTransaction" && strings.Contains(e.Message, "temporary"):
		e.Hint = "Run REFRESH MATERIALIZED VIEW without CONCURRENTLY, or else in a transaction that has no DDL, no write to another shard and no session's advisory lock."
	case e.DataTypeName == "timeless" && e.SchemaName == "zoneproof":
		*e = pgproto3.ErrorResponse{
			Severity: e.Severity, SeverityUnlocalized: e.SeverityUnlocalized, Code: refused, File: e.File,
			Message: "casting the text now, today, tomorrow or yesterday to a time is not supported on several shards, or on a transaction's second",
			Hint:    "Each shard would read its own clock. Use CASE to put now() or current_date in its place.",
		}
	case e.Code == assertFailure && e.SchemaName == "zoneproof":
		e.Code, e.SchemaName = refused, ""
	case e.Code == wrongState && e.Where != "" && (e.Routine == "currval_oid" || e.Routine == "lastval"):
		e.Code, e.Hint = refused, "Use NEW in a trigger, or else the result of nextval, or INSERT ... RETURNING."
	}
}

// Explain turns the error of a client's statement into 0A000 if it comes from
// the one guard that cannot raise that itself: a sequence that lives on shard 0
// is kept exhausted on the other shards.
func Explain(shard int, e *pgproto3.ErrorResponse) {
	const sequenceExhausted = "2200H"
	if shard == 0 || e.Code != sequenceExhausted {
		return
	}
	e.Code, e.Detail = refused, e.Message
	e.Message = fmt.Sprintf("the sequence has no value for shard %d", shard)
	e.Hint = "A sequence lives on shard 0, unless it is the default of a sharded table's column. Call nextval in a statement of its own."
}

func versionParam(version uint64) []byte {
	if version == AnyVersion {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, version)
}
