// Package catalog describes what a router must know of the database to route
// statements and admit clients. Every shard records the same catalog.
package catalog

// Catalog is one version of that knowledge. It is never changed once shared.
type Catalog struct {
	// Version rises with every committed change of schema or roles.
	Version  uint64 `json:"version"`
	Database string `json:"database"`
	// Schemas lists the users' schemas.
	Schemas []string `json:"schemas"`
	// Relations lists the users' tables, views and sequences.
	Relations []Relation `json:"relations"`
	// Functions lists the users' functions, procedures and aggregates, and
	// those of extensions.
	Functions []Function `json:"functions"`
	Roles     []Role     `json:"roles"`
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
	// ReadsSharded marks a view that depends, at any depth, on a sharded table.
	ReadsSharded bool `json:"reads_sharded,omitempty"`
}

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
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// Aggregate marks aggregates and window functions.
	Aggregate bool `json:"aggregate,omitempty"`
	// Opaque marks one whose body may read or write tables: any that is
	// neither IMMUTABLE nor written in C.
	Opaque bool `json:"opaque,omitempty"`
}

// Role is a role that may log in. Superusers are never listed.
type Role struct {
	Name string `json:"name"`
	// Verifier is the SCRAM-SHA-256 secret as pg_authid stores it.
	Verifier string `json:"verifier"`
	// Operator lets the role run status, switchover and vouch.
	Operator bool `json:"operator,omitempty"`
}
