// Package catalog describes what a router must know of the database to route
// statements and admit clients. Every shard records the same catalog.
package catalog

// Catalog is one version of that knowledge. It is never changed once shared.
type Catalog struct {
	// Version rises with every committed change of schema or roles.
	Version  uint64 `json:"version"`
	Database string `json:"database"`
	// Statement counts those of a transaction's own DDL that it has beyond that version.
	Statement int `json:"-"`
	// Revision is that of the shard's own SQL. A later one may say more of the same
	// Version.
	Revision int `json:"revision,omitempty"`
	// Shards counts those that have joined, once any has been added (rule 36).
	Shards int `json:"shards,omitempty"`
	// StoresPID says that some default, check or trigger's condition calls pg_backend_pid.
	StoresPID bool `json:"stores_pid,omitempty"`
	// StoredCalls is nil if a node of release 0.2.0 has read the catalog.
	StoredCalls *StoredCalls `json:"stored_calls,omitempty"`
	// NestsObjects says that some composite type has a regclass or the like in it.
	NestsObjects bool `json:"nests_objects,omitempty"`
	// OwnLanguages says that users have made a text search configuration, a dictionary or a collation.
	OwnLanguages bool `json:"own_languages,omitempty"`
	// ChecksTime says that some constraint reads the time.
	ChecksTime bool `json:"checks_time,omitempty"`
	// WrapsClock says that now() goes by the time that a router shares, and that no hook has it in place of another reading.
	// Only then are the forms of times listed.
	WrapsClock bool `json:"wraps_clock,omitempty"`
	// DefersKeys says that some foreign key may be checked at a commit.
	DefersKeys bool `json:"defers_keys,omitempty"`
	// TimeTypes has the names of the domains, ranges and rows that hold a time, and says whether a call can cast to one.
	TimeTypes map[string]bool `json:"time_types,omitempty"`
	// Schemas lists the users' schemas.
	Schemas []string `json:"schemas"`
	// Relations lists the users' tables, views and sequences.
	Relations []Relation `json:"relations"`
	// Functions lists the users' functions, procedures and aggregates, and
	// those of extensions. An operator, or a type with a check or a cast, is
	// listed under its own name as a function that calls the ones behind it.
	Functions []Function `json:"functions"`
	// Shadows lists the users' operators and types that could be taken for the
	// built-in ones by which keys are compared and cast.
	Shadows []Name `json:"shadows,omitempty"`
	Roles   []Role `json:"roles"`
	// RoleNames leaves out the roles that have always had one name.
	RoleNames []RoleName `json:"role_names,omitempty"`
	// Groups are in the order of their names.
	Groups []Group `json:"groups,omitempty"`
	// Settings are in the order in which they prevail.
	Settings []Setting `json:"settings,omitempty"`
}

// StoredCalls names the wrapped built-ins that stored expressions call, where routers don't read those.
type StoredCalls struct {
	// ByWrites are in defaults, tables' checks and triggers' conditions.
	ByWrites []string `json:"by_writes,omitempty"`
	// ByValues are in domains' checks and the defaults of arguments.
	ByValues []string `json:"by_values,omitempty"`
}

// Name is the name of an object in a schema.
type Name struct {
	Schema string `json:"schema"`
	Name   string `json:"name"`
}

// RelationKind is pg_class.relkind.
type RelationKind string

// The kinds of relation that a catalog lists.
const (
	Table            RelationKind = "r"
	PartitionedTable RelationKind = "p"
	View             RelationKind = "v"
	MaterializedView RelationKind = "m"
	Sequence         RelationKind = "S"
)

// Relation is a table, view or sequence.
type Relation struct {
	Schema string       `json:"schema"`
	Name   string       `json:"name"`
	Kind   RelationKind `json:"kind"`
	// Columns are in the order that an INSERT with no column list fills them.
	Columns []string `json:"columns"`
	// Key is the column that places a sharded table's rows, and those of its
	// partitions. It is empty for a relation that lives on shard 0.
	Key     string  `json:"key,omitempty"`
	KeyType KeyType `json:"key_type,omitempty"`
	// KeyCuts says that the key is a varchar with a length, which cuts the trailing spaces of a longer value.
	KeyCuts bool `json:"key_cuts,omitempty"`
	// KeyPlace is the key's place in the primary key, counted from one, if it has one.
	KeyPlace int `json:"key_place,omitempty"`
	// Cascading lists the columns on whose update a foreign key acts, unless one is generated, or a built-in trigger may set it. A reference table has none.
	Cascading []string `json:"cascading,omitempty"`
	// Suppresses says that the table or a partition has suppress_redundant_updates_trigger, which is built in, and so is no hook.
	Suppresses bool `json:"suppresses,omitempty"`
	// Reference marks a table of which every shard has a copy. It has no Key.
	Reference bool `json:"reference,omitempty"`
	// Unique lists such a table's columns that a foreign key could refer to. TriggersFirst says that
	// it has a trigger before each row's update or delete, for which PostgreSQL locks the row.
	Unique        []string `json:"unique,omitempty"`
	TriggersFirst bool     `json:"triggers_first,omitempty"`
	// PrimaryKey is such a table's, unless it is deferrable. Floats lists its columns whose sums depend on the order of the rows.
	PrimaryKey []string `json:"primary_key,omitempty"`
	Floats     []string `json:"floats,omitempty"`
	// Sortable lists those of its columns that surely have an order in which only values that are alike tie.
	Sortable []string `json:"sortable,omitempty"`
	// UserTypes says that a column has a type that PostgreSQL doesn't ship.
	UserTypes bool `json:"user_types,omitempty"`
	// Objects lists the columns of a type such as regclass, whose values are OIDs that are written as names.
	Objects []string `json:"objects,omitempty"`
	// Integers lists a sharded table's columns of type integer or bigint, to which one of those is cast by assignment.
	Integers []string `json:"integers,omitempty"`
	// Times has the form of each column that holds a time: see [PlainTime].
	Times map[string]string `json:"times,omitempty"`
	// Numbers lists those of type oid, or an array of that.
	Numbers []string `json:"numbers,omitempty"`
	// ReadsSharded marks a view that depends, at any depth, on a sharded or a reference table.
	ReadsSharded bool `json:"reads_sharded,omitempty"`
	// Definition is the query of such a view, and Owner the role that owns it.
	Definition string `json:"definition,omitempty"`
	Owner      string `json:"owner,omitempty"`
	Hooks      []Hook `json:"hooks,omitempty"`
	// Defaults are those of the key, and those that read the time. A sharded table also has those
	// that call a volatile function or a user's, unless that is just one nextval in the column's own default.
	Defaults []Default `json:"defaults,omitempty"`
	// Numbered lists the columns whose default draws from a sequence.
	Numbered []string `json:"numbered,omitempty"`
	// Ticking lists those whose default may read a running clock, where no hook shows that.
	Ticking []string `json:"ticking,omitempty"`
	// Sequences are the interleaved ones that its defaults name.
	Sequences []SequenceUse `json:"sequences,omitempty"`
	// Called has the columns of a sharded table whose default calls users' functions, each with a query that calls the same.
	Called map[string]string `json:"called,omitempty"`
	// Stride is the increment of a sequence whose values are dealt out among the shards.
	Stride int64 `json:"stride,omitempty"`
	// Indexes are the global ones.
	Indexes []Index `json:"indexes,omitempty"`
	// Uniques are its unique indexes that lack the Key.
	Uniques []Unique `json:"uniques,omitempty"`
	// ForeignKeys has the ids of its own that span shards, by name.
	ForeignKeys map[string]uint32 `json:"foreign_keys,omitempty"`
}

// Unique is a unique index that spans shards, or several that compare the same.
type Unique struct {
	ID uint32 `json:"id"`
	// Columns are sorted.
	Columns     []string `json:"columns"`
	Constraints []string `json:"constraints"`
	Partial     bool     `json:"partial,omitempty"`
}

// SequenceUse is a sequence that a column's default names.
type SequenceUse struct {
	Column string `json:"column"`
	Schema string `json:"schema"`
	Name   string `json:"name"`
}

// Index is a global index.
type Index struct {
	ID     uint32  `json:"id"`
	Column string  `json:"column"`
	Type   KeyType `json:"type"`
	// Ready is not set while it is being built. Writes keep it then, but no query can use it.
	Ready bool `json:"ready,omitempty"`
	// Async says that its entries follow their commits (rule 21a). It is then Filled in place of Ready, so that no earlier release uses it.
	Async  bool `json:"async,omitempty"`
	Filled bool `json:"filled,omitempty"`
}

// Default is the expression that a column gets if an INSERT gives it none.
type Default struct {
	Column string `json:"column"`
	SQL    string `json:"sql"`
	// Type is the column's, as SQL spells it.
	Type string `json:"type"`
	// Clock says that it may ask when the transaction began.
	Clock bool `json:"clock,omitempty"`
}

// Events is a set of things that a statement does to a relation, a letter for each.
type Events string

// The events.
const (
	Select   Events = "s"
	Insert   Events = "i"
	Update   Events = "u"
	Delete   Events = "d"
	Truncate Events = "t"
)

// Hook is users' code that a statement runs without naming it. It has one of
// Trigger, SQL, Relation and Spans.
type Hook struct {
	On Events `json:"on"`
	// Trigger is a trigger's function.
	Trigger      Name `json:"trigger,omitzero"`
	PerStatement bool `json:"per_statement,omitempty"`
	Deferrable   bool `json:"deferrable,omitempty"`
	// Columns are those of UPDATE OF, unless one is generated, and so may change with any other.
	Columns []string `json:"columns,omitempty"`
	// After marks an AFTER trigger or a cascade, which runs once the statement has changed all its rows.
	After bool `json:"after,omitempty"`
	// SQL is a query that stands for a policy, default, check or view.
	SQL string `json:"sql,omitempty"`
	// Rows are the table names under which the code sees the rows at hand.
	Rows []string `json:"rows,omitempty"`
	// Relation is one that the event passes to: a partition or child, a table
	// under a view, or one whose foreign key cascades.
	Relation Name `json:"relation,omitzero"`
	// Spans stands for a constraint that spans shards.
	Spans SpanRole `json:"spans,omitempty"`
}

// SpanRole is what an event may do to such a constraint.
type SpanRole string

// A unique index's keys are stored and freed. A foreign key's are referred to and removed, and the opposite of either may mend it.
const (
	Stores  SpanRole = "stores"
	Frees   SpanRole = "frees"
	Refers  SpanRole = "refers"
	Removes SpanRole = "removes"
	Mends   SpanRole = "mends"
)

// KeyType says how a key becomes its canonical bytes.
type KeyType string

// The types that a key can have.
const (
	IntegerKey KeyType = "integer"
	UUIDKey    KeyType = "uuid"
	TextKey    KeyType = "text"
)

// Function is a function, procedure or aggregate that PostgreSQL doesn't ship.
type Function struct {
	// Gives is the form of the OIDs in its result, and GivesInteger says that PostgreSQL would cast one to that.
	Gives        OIDForm `json:"gives,omitempty"`
	GivesInteger bool    `json:"gives_integer,omitempty"`
	Schema       string  `json:"schema"`
	Name         string  `json:"name"`
	// Time is the form of the time in the result of every function of this name, and Converts that of the type to which its RETURN converts a value.
	Time     string `json:"time,omitempty"`
	Converts string `json:"converts,omitempty"`
	// Aggregate marks aggregates and window functions.
	Aggregate bool `json:"aggregate,omitempty"`
	// Opaque marks one whose body may read or write tables: any that is
	// neither IMMUTABLE nor written in C.
	Opaque     bool `json:"opaque,omitempty"`
	Volatile   bool `json:"volatile,omitempty"`
	Procedure  bool `json:"procedure,omitempty"`
	ReturnsSet bool `json:"returns_set,omitempty"`

	// Language is empty for compiled code, which has no Body.
	Language string  `json:"language,omitempty"`
	Body     string  `json:"body,omitempty"`
	Params   []Param `json:"params,omitempty"`
	// Settings are its SET clauses, as name=value.
	Settings []string `json:"settings,omitempty"`
	// Definer is the role that it runs as, if not the caller's.
	Definer string `json:"definer,omitempty"`
}

// Param is a function's parameter.
type Param struct {
	Name string `json:"name,omitempty"`
	// Mode is as in pg_proc.proargmodes.
	Mode string `json:"mode"`
	// KeyType is set if a key can have its type, or that of its elements.
	KeyType KeyType `json:"key_type,omitempty"`
	Array   bool    `json:"array,omitempty"`
	Holds   OIDForm `json:"holds,omitempty"`
	// Time is the form of its type, if that may hold a time.
	Time string `json:"time,omitempty"`
}

// PlainTime is the form of a time, and of an array, range or domain of one. A row that holds one has its type's name
// for its form, as do its arrays. A polymorphic type has "any".
const PlainTime = "time"

// LeastRevision is that of the oldest catalog on disk that a router can use.
const LeastRevision = 3

// OIDForm says how a type holds OIDs. It is empty if it holds none, and "row" for one with such a field.
type OIDForm string

// The forms of oid, and of regclass and the like.
const (
	AsNumber OIDForm = "number"
	AsObject OIDForm = "object"
)
