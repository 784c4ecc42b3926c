package plan

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// SQLSTATEs.
const (
	codeUnsupported  = "0A000"
	codeBadEncoding  = "22021"
	codeBadParameter = "22023"
	codeRetry        = "40001"
	codeSyntax       = "42601"
	codeTooLarge     = "54000"
	codeTooComplex   = "54001"
)

func newError(code, message, hint string) *pgconn.PgError {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: message, Hint: hint}
}

// unsupported refuses a feature. Its name completes "... is not supported".
func unsupported(feature, hint string) error {
	return newError(codeUnsupported, feature+" is not supported", hint)
}

var (
	errBadEncoding = newError(codeBadEncoding, `invalid byte sequence for encoding "UTF8"`, "")
	errTooLong     = newError(codeTooLarge, fmt.Sprintf("SQL text is longer than %d bytes", MaxBytes),
		"Send large values as parameters, or split the text.")
	errTooManyTokens = newError(codeTooLarge, fmt.Sprintf("SQL text has more than %d tokens", MaxTokens),
		"Send long lists as array parameters, or split the text.")
	errTooDeep = newError(codeTooComplex, fmt.Sprintf("statement is nested more than %d levels deep", MaxDepth),
		"Use fewer nested parentheses, and shorter chains of operators, joins and set operations.")
	errTooComplex = newError(codeTooComplex, "statement is too complex to route",
		"Use fewer tables and columns in one statement.")
	errDenseComments = newError(codeTooComplex, "SQL text opens too many comments with nothing between them",
		"Remove the comments, or put spaces between them.")
	errSeveralCommands = newError(codeSyntax, "cannot insert multiple commands into a prepared statement", "")

	errKeysApart = unsupported("this statement on keys of several shards",
		"Send one statement for each key; a transaction may span shards. "+
			"What calls a user function, or locks rows under ORDER BY or LIMIT, runs on one shard.")
	errKeyAwayFromHome = unsupported("using a key of another shard together with unsharded data",
		"Unsharded tables, sequences and advisory locks live on shard 0. Use them in a statement of their own.")
	errUnreadableKey = unsupported("routing by a key of this type or spelling",
		"Give the key in its column's own type: an integer, a uuid, or text with no length or padding.")
	errTemporary = unsupported("a temporary or unlogged object",
		"It would not survive a failover. Use an ordinary table.")
	errSetConfig = unsupported("this change of a setting inside a query or function",
		"Give the setting's name, and whether the change is local, as literals. Use RESET as a statement of its own.")
	errSeed           = unsupported("seeding random()", "Make repeatable random numbers in the application.")
	errPrepare        = unsupported("PREPARE, EXECUTE or DEALLOCATE inside a function", "Send it as a statement of its own.")
	errTableFromQuery = unsupported("creating a table or materialized view from a query",
		"Use CREATE TABLE, then INSERT ... SELECT.")
	errNotify       = unsupported("LISTEN or NOTIFY", "Poll a table, or read the change stream.")
	errConcurrently = unsupported("CONCURRENTLY in this statement", "Run the statement without it.")
	errDatabase     = unsupported("managing databases, tablespaces or the server",
		"A cluster has one database, whose servers it configures itself. Use schemas, and SET.")
)
