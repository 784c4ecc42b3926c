// Package effect names what a statement may do, and holds any number of those facts as one [Set].
//
// To add an effect, add one constant to one of the three blocks below. Merging, the search for a fixed point in
// recursive code, and the proof that a plan is plain all take it from there. If in doubt, choose the first block.
package effect

// Effect is one fact about a statement, or about code that it runs.
type Effect uint8

// These pass from code to its caller, and SQL that is unknown is taken to have them all.
const (
	// Dynamic is for SQL that is unknown. The shard must refuse it if it has touched a sharded table.
	Dynamic Effect = iota
	// NeedsHome is for what only shard 0 can run.
	NeedsHome
	// WrappedClock calls now() in code or in a view, where that goes by the setting in which a router shares the time. A plan that has it has [HiddenClock] too.
	WrappedClock
	// AsksPID calls pg_backend_pid.
	AsksPID
	// TransactionLock uses an advisory lock of the transaction's.
	TransactionLock
	// Irregular is a command that not every shard could run as DDL. It may lock a table.
	Irregular

	endOfAssumed
)

// These pass from code to its caller too, but count only where they were seen. For unknown SQL,
// either the shard checks as it runs, or [Dynamic] is itself handled at least as strictly.
const (
	// Sharded is for code that uses a sharded table at all.
	Sharded = endOfAssumed + iota
	// PrefersHome says that shard 0 is the best of all that would do.
	PrefersHome
	// OneShard is anything that rules out running on several shards.
	OneShard
	// NamesLock joins [TransactionLock] where a router has seen the call.
	NamesLock
	// Defines is DDL in code, which the shard refuses unless the whole statement runs as DDL, or as [Dynamic] SQL.
	Defines
	// ChangesSchema joins it for all but TRUNCATE, which needs neither on an unsharded table.
	ChangesSchema
	// CodeWrites is for code that writes or locks rows.
	CodeWrites
	// Notifies calls pg_notify.
	Notifies
	// ReachesVolatile calls a user's function that is declared so, at any depth.
	ReachesVolatile
	// Varies calls random or its like, or compiled code that is volatile, at any depth. No finished plan has it, nor [OpensCursor].
	Varies
	// OpensCursor is for code whose cursor may stay open on its shard.
	OpensCursor
	// NeedsPrimary is for code, which could catch the error, that calls a function that a replica refuses.
	NeedsPrimary
	// SharesSnapshot is for code, such as a policy or a STABLE function, that reads a table with the statement's snapshot.
	SharesSnapshot
	// Fetches uses a cursor that the code has not opened.
	Fetches
	// SetsConstraints is SET CONSTRAINTS in code, of which no other shard would hear.
	SetsConstraints
	// Undeclarable joins [Dynamic] for any unknown SQL but that of a plain EXECUTE, the only kind that a node can tell from static SQL.
	Undeclarable
	// SeesWatch may read a setting by which a node sees dynamic SQL, in a way that no shard can wrap.
	SeesWatch

	// AsksFacts calls a built-in whose value is in the request's context, and ReadsQueryText calls current_query.
	AsksFacts
	ReadsQueryText
	// GivesOwnNumber may show or store an OID as a number, which only shard 0 may.
	GivesOwnNumber
	// ReadsRowVersion reads xmin or xmax, which has the id of one shard's transaction.
	ReadsRowVersion

	// Draws takes a value from any sequence, by nextval or by a default.
	Draws
	// DrawsUnnamed may draw from an interleaved sequence that its plan doesn't list.
	DrawsUnnamed
	// DrawsAtHome calls nextval of a sequence that may live on shard 0 alone.
	DrawsAtHome
	// UsesHomeSequence may draw from such a one in any way, or set it. SetsHomeSequence may set it. Both are noted only if a sequence feeds some key.
	UsesHomeSequence
	SetsHomeSequence
	// CallsSetval may set any sequence, which no rollback undoes.
	CallsSetval
	// Advances inserts or calls nextval.
	Advances
	// Recalls calls currval or lastval.
	Recalls
	// Ticks reads the running clock, as uuidv7 does, or calls compiled code that may.
	Ticks
	// MakesIDs calls nextval or uuidv7.
	MakesIDs
	// ListsSequences reads pg_sequences.
	ListsSequences

	// SharedClock fires a trigger that takes the time from the setting in which a router shares it.
	SharedClock
	// HiddenClock asks when the transaction began, in a text that no router can rewrite.
	HiddenClock
	// ZonedWord is for code with a string such as 'today FOO', which is a time in a zone of that name. NamesZone may make up such a name.
	ZonedWord
	NamesZone
	// ChecksClock meets a constraint that asks when the statement began.
	ChecksClock
	// StatementClock joins it for a function that asks that.
	StatementClock
	// AsksStart calls statement_timestamp anywhere that a router can see.
	AsksStart
	// DefersStart fires a trigger that may call it as late as the commit.
	DefersStart
	// WallClock calls clock_timestamp or its like, and so may learn a time that now() must not be later than.
	WallClock
	// CastsToTime casts a column, a variable or an expression to a time type.
	CastsToTime

	// Defers fires a trigger that may run as late as the commit.
	Defers

	// Obliges may write a row whose constraint spans shards (rule 37), and CodeObliges says that code may.
	Obliges
	CodeObliges
	// Refers and CodeRefers join them for a foreign key, and RemovesParents for the table that it refers to.
	Refers
	CodeRefers
	RemovesParents
	// Forgives joins it for a write that an exception handler surrounds, or whose ON CONFLICT is not the statement's own.
	Forgives
	// StoresKeys joins it for a unique index. FreesKeys may take such a key from a row, and MendsKeys may make such a foreign key hold.
	StoresKeys
	FreesKeys
	MendsKeys
	// KeysInTurn says that code or a cascade may do any of these, so that PostgreSQL would check one write before the next.
	KeysInTurn
	// FiresAfterRows fires an AFTER trigger.
	FiresAfterRows
	// EditsAsAnother calls a function that takes another role than its caller's, and may write a reference table.
	EditsAsAnother

	// Unsharded uses an unsharded table. It is the first of [BeyondKeys].
	Unsharded
	// AnyKey is for code that stores a row under a key that it computes.
	AnyKey
	// Declared is for dynamic SQL that is declared to keep to its caller's shard. The node sees to it that it does.
	Declared
	// ReadsCopies reads a reference table.
	ReadsCopies
	// WritesCopies writes one.
	WritesCopies
	// WatchesCopies reads one, in the code of sharded rows to which such a write cascades.
	WatchesCopies
	// LocksCopies is FOR UPDATE on one.
	LocksCopies
	// LocksCopiesAtOnce adds NOWAIT or SKIP LOCKED.
	LocksCopiesAtOnce
	// SkipsLockedCopies adds SKIP LOCKED.
	SkipsLockedCopies
	// CatchesCopies writes or locks one in code that has an exception handler.
	CatchesCopies
	// ForeignKeyAcross adds a foreign key that a row on another shard might have satisfied. CatchesViolation joins it for a block that may catch a shard's error.
	ForeignKeyAcross
	CatchesViolation
	// AltersSpanning is a block's DDL that PostgreSQL may refuse while a foreign key that spans shards has deferred checks.
	AltersSpanning
	// CascadesToCode runs any code of sharded rows to which a write of one cascades.
	CascadesToCode
	// CascadesToHome is for such code that is right only while all those rows are on shard 0.
	CascadesToHome
	// LeavesTies has a subquery that could show the order of a reference table's rows, but not with a longer ORDER BY.
	LeavesTies
	// HookUsesTables fires a trigger, a check or the like that uses tables.
	HookUsesTables
	// UsesTablesAfterRows is for one that runs once all rows are changed.
	UsesTablesAfterRows
	// ReadsTables is for code that reads, locks or changes rows of a sharded or a reference table. An insert does none of that.
	ReadsTables
	// ReadsAfterRows fires an AFTER trigger that does.
	ReadsAfterRows
	// CascadesToTables is for one that a foreign key's action runs.
	CascadesToTables

	endOfInherited
)

// These describe a statement's own text. They don't pass from a query in code to the statement that runs it.
const (
	// Writes certainly writes or locks.
	Writes = endOfInherited + iota
	// WritesIfAnalyzed is the EXPLAIN of a statement that does.
	WritesIfAnalyzed
	// RepeatsEdits may write reference tables: shard 0 runs it, and the others then repeat the edits.
	RepeatsEdits
	// SetsSequence moves every shard's part of a sequence.
	SetsSequence
	// BarsInserts is a LOCK of a sharded table, in a mode for which inserts wait.
	BarsInserts
	// CallsInternal calls a function of ours that only a router's own statements may.
	CallsInternal
	// NoSnapshot says that SET TRANSACTION may still follow.
	NoSnapshot
	// Opaque calls users' code that may write.
	Opaque
	// CallsPure calls a function that would be [Opaque] by its declaration, but only computes. No finished plan has it.
	CallsPure
	// CallsVolatile calls a user's function that is declared so.
	CallsVolatile
	// NamesTransaction asks for the transaction's id.
	NamesTransaction
	// Clock asks when the transaction began, in a text that a router can rewrite.
	Clock
	// GivenClock says that its only [HiddenClock] is a [WrappedClock].
	GivenClock
	// HidesStart meets a stored expression that routers don't read, in a database that names statement_timestamp.
	HidesStart
	// DefaultClock is for an INSERT whose defaults ask when the transaction began.
	DefaultClock
	// MayFill says that writing values out may find it a route, or one time.
	MayFill
	// UnknownRelation names a relation that the catalog lacks. That counts as unsharded, so the catalog had better be current.
	UnknownRelation
	// UserTypes says that its rows may hold users' types that no parameter gave.
	UserTypes
	// GivesObjects says that they may hold a regclass or the like.
	GivesObjects
	// TakesObjects uses sharded or reference tables, and may have a parameter of such a type.
	TakesObjects
	// KeyParams says that its route reads parameters, and so needs their OIDs.
	KeyParams
	// SessionLock takes or frees the session's advisory locks, and uses no table.
	SessionLock
	// LockUsesSchema is for such a statement that looks something up in the catalogs.
	LockUsesSchema
	// LockUsesRole is for one that asks for the current role.
	LockUsesRole
	// Configures only calls set_config, on its literals and parameters.
	Configures
	// AddressesRows uses ctid, or anything else that has meaning only within one shard.
	AddressesRows
	// SortsLocks has a query that waits for its rows' locks in an order, and has no LIMIT.
	SortsLocks
	// LeavesRounding has a subquery of reference tables whose value each copy might round or spell differently, unless an aggregate's inputs are sorted.
	LeavesRounding
	// AsksType calls pg_typeof.
	AsksType
	// ReadsStatistics reads a view of statistics.
	ReadsStatistics
	// AsksEachShard has zoneproof.shards() in its FROM.
	AsksEachShard
	// CopiesNumbers is a COPY TO of a sharded table's column of type oid.
	CopiesNumbers

	count
)

// BeyondKeys has the ways in which a statement may use more than the rows of the keys that it names.
var BeyondKeys = between(Unsharded, endOfInherited)

var (
	assumed   = between(0, endOfAssumed)
	inherited = between(0, endOfInherited)
)
