package plan

import "zoneproof/internal/sql/sqlerr"

var (
	errKeysApart = sqlerr.Unsupported("this statement on keys of several shards",
		"Send one statement for each key; a transaction may span shards. "+
			"What calls a user function, or locks rows under ORDER BY or LIMIT, runs on one shard.")
	errKeyAwayFromHome = sqlerr.Unsupported("using a key of another shard together with unsharded data",
		"Unsharded tables, sequences and advisory locks live on shard 0. Use them in a statement of their own.")
	errUnreadableKey = sqlerr.Unsupported("routing by a key of this type or spelling",
		"Give the key in its column's own type: an integer, a uuid, or text with no length or padding.")
	errTemporary = sqlerr.Unsupported("a temporary object, or UNLOGGED in this place,",
		"It would not survive a failover. Use an ordinary table.")
	errSetConfig = sqlerr.Unsupported("this change of a setting inside a query or function",
		"Give the setting's name, and whether the change is local, as literals. Use RESET as a statement of its own.")
	errSeed           = sqlerr.Unsupported("seeding random()", "Make repeatable random numbers in the application.")
	errPrepare        = sqlerr.Unsupported("PREPARE, EXECUTE or DEALLOCATE inside a function", "Send it as a statement of its own.")
	errTableFromQuery = sqlerr.Unsupported("making a table from a query inside another statement",
		"Send CREATE TABLE AS as a statement of its own.")
	errNotify = sqlerr.Unsupported("LISTEN, UNLISTEN or NOTIFY inside a function or a DO block",
		"Call pg_notify, or create a function of PL/pgSQL again. Send the others as statements of their own.")
	errCompiledNotify = sqlerr.Unsupported("a trigger of the extension tcn, which no listener would hear,",
		"Replace it with one of PL/pgSQL that calls pg_notify.")
	errConcurrently = sqlerr.Unsupported("CONCURRENTLY in this statement", "Run the statement without it.")
	errDatabase     = sqlerr.Unsupported("managing databases, tablespaces or the server",
		"A cluster has one database, whose servers it configures itself. Use schemas, and SET.")
)
