// Package setting holds a session's settings, which the router keeps because
// the session has no backend of its own.
package setting

import (
	"slices"
	"strings"
	"time"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// Values is one state of a session's settings. It never changes, so a
// transaction or a savepoint remembers the settings by keeping the pointer.
type Values struct {
	// List holds PostgreSQL's settings that were given, with names in lower case.
	List []wire.Setting

	// RoleSince is the catalog version in which the role, if there is one, had that name.
	RoleSince uint64

	// Doubted names those that code may have changed unseen. A transaction can't commit with any.
	Doubted []string

	// Replica is zoneproof.read_from = 'replica'. On, reads load no primary and skip its round trip to a replica, which made a
	// median of 2.9 ms where stock PostgreSQL took 1.5 (journal/decisions/confirming.md). It is off since they may be 5 s stale, and see
	// a commit on only some shards (journal/decisions/replica-order.md). Turn it on for browsing.
	Replica bool
	// IdleLockTimeout is zoneproof.idle_lock_timeout.
	IdleLockTimeout time.Duration
	// Timeouts are read from List.
	Timeouts Timeouts
}

// Defaults are the settings of a session that gave none.
var Defaults = &Values{IdleLockTimeout: 2 * time.Second}

// PostgreSQL's settings that the router reads.
const (
	SearchPath        = "search_path"
	Role              = "role"
	RowSecurity       = "row_security"
	DefaultIsolation  = "default_transaction_isolation"
	DefaultReadOnly   = "default_transaction_read_only"
	DefaultDeferrable = "default_transaction_deferrable"
)

// NoRole is the value of Role that stands for the one that logged in.
const NoRole = "none"

// Get returns a setting of PostgreSQL's, or fallback if it was not given.
func (v *Values) Get(name, fallback string) string {
	if i := v.index(name); i >= 0 {
		return v.List[i].Value
	}
	return fallback
}

// Has reports whether a setting of PostgreSQL's was given.
func (v *Values) Has(name string) bool { return v.index(name) >= 0 }

// Agrees reports whether such a setting is the same in other.
func (v *Values) Agrees(name string, other *Values) bool {
	return v.Has(name) == other.Has(name) && v.Get(name, "") == other.Get(name, "") && (name != Role || !v.Has(name) || v.RoleSince == other.RoleSince)
}

// OtherNames pairs the settings that PostgreSQL also knows by an old name.
var OtherNames = map[string]string{
	"sort_mem": "work_mem", "work_mem": "sort_mem", "vacuum_mem": "maintenance_work_mem", "maintenance_work_mem": "vacuum_mem",
}

func named(name string) func(wire.Setting) bool {
	other := OtherNames[name]
	return func(s wire.Setting) bool { return s.Name == name || s.Name == other }
}

func (v *Values) index(name string) int {
	if len(v.List) == 0 {
		return -1
	}
	return slices.IndexFunc(v.List, named(name))
}

// With gives a setting a value. PostgreSQL must have accepted one of its own.
func (v *Values) With(name, value string) (*Values, error) {
	next := *v
	if IsOwn(name) {
		return &next, next.setOwn(name, value)
	}
	next.List = append(v.without(name), wire.Setting{Name: name, Value: value})
	next.noteTimeout(name)
	return &next, checkSize(next.List)
}

// WithRole is With for the role that has a name in a version of the catalog.
func (v *Values) WithRole(name string, since uint64) (*Values, error) {
	next, err := v.With(Role, name)
	next.RoleSince = since
	return next, err
}

// Like gives a setting the value that it has in other, or its default.
func (v *Values) Like(name string, other *Values) *Values {
	next := *v
	next.Doubted = slices.DeleteFunc(slices.Clone(v.Doubted), func(doubted string) bool { return doubted == name })
	switch name {
	case ReadFrom:
		next.Replica = other.Replica
	case IdleLockTimeout:
		next.IdleLockTimeout = other.IdleLockTimeout
	case Role:
		next.RoleSince = other.RoleSince
		fallthrough
	default:
		next.List = v.without(name)
		if i := other.index(name); i >= 0 {
			next.List = append(next.List, other.List[i])
		}
		next.noteTimeout(name)
	}
	return &next
}

// Doubting adds a name to Doubted, until Like gives it a value.
func (v *Values) Doubting(name string) *Values {
	next := v.Like(name, v)
	next.Doubted = append(next.Doubted, name)
	return next
}

func (v *Values) without(name string) []wire.Setting {
	return slices.DeleteFunc(slices.Clone(v.List), named(name))
}

// LocalSQL returns a statement that gives a setting its value in v until the
// end of the transaction.
func (v *Values) LocalSQL(name string) string {
	i := v.index(name)
	if i < 0 {
		return "SET LOCAL " + pgsql.Identifier(name) + " TO DEFAULT"
	}
	value := v.List[i].Value
	if name == SearchPath || name == "temp_tablespaces" {
		// SET would take the whole list for one name. Elsewhere SET is better,
		// since it takes no snapshot.
		return ConfigSQL(name, value)
	}
	return SetSQL(name, value)
}

// SetSQL returns a SET LOCAL with some items.
func SetSQL(name string, items ...string) string {
	literals := make([]string, len(items))
	for i, item := range items {
		literals[i] = literal(item)
	}
	return "SET LOCAL " + pgsql.Identifier(name) + " TO " + strings.Join(literals, ", ")
}

// ConfigSQL returns a query that sets a setting until the end of the
// transaction, and returns the value as PostgreSQL spells it.
func ConfigSQL(name, value string) string {
	return "SELECT pg_catalog.set_config(" + literal(name) + ", " + literal(value) + ", true)"
}

// CurrentSQL returns a query for a setting's value, which is NULL if it has none.
func CurrentSQL(name string) string {
	return "SELECT pg_catalog.current_setting(" + literal(name) + ", true)"
}

var escaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

func literal(text string) string { return "E'" + escaper.Replace(text) + "'" }

// Spelling are the settings that change how values are written as text.
var Spelling = []string{"bytea_output", "datestyle", "extra_float_digits", "intervalstyle", "lc_monetary", "timezone"}
