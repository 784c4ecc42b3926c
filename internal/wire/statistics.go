package wire

// Statistics asks a node for what its PostgreSQL has counted. The answer is a JSON
// array of rows, and has not passed the gate.
type Statistics struct{ Topic Topic }

// Topic is a kind of statistics.
type Topic string

// Topics that are not named after one of PostgreSQL's views.
const (
	// Backends has a row for each backend that a session is using.
	Backends Topic = "backends"
	// Sizes has a row for each table and index, and one for the database.
	Sizes Topic = "sizes"
	// ResetStatements empties pg_stat_statements, and has no rows.
	ResetStatements Topic = "reset statements"
)

// Topics that are. Their rows have the view's columns, and names in the place of OIDs.
const (
	Locks      Topic = "pg_locks"
	Statements Topic = "pg_stat_statements"
	Estimates  Topic = "pg_class"
	Database   Topic = "pg_stat_database"
	TableUse   Topic = "pg_stat_user_tables"
	IndexUse   Topic = "pg_stat_user_indexes"
	TableReads Topic = "pg_statio_user_tables"
	IndexReads Topic = "pg_statio_user_indexes"
)
