package finding

import (
	"cmp"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/footprint"
	"zoneproof/internal/router/plan/confine"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

// Effects is what a piece of code needs of the statement that runs it.
type Effects struct {
	effect.Set
	Keys []KeyUse
	// Tables has the marks of the relations that it uses.
	Tables []uint32
	// WrittenTables has those that it may change.
	WrittenTables []uint32
	// SnapshotTables has those that it reads with the calling statement's snapshot.
	SnapshotTables []uint32
	Settings       []SettingChange
	// Sequences are the interleaved ones that it may draw from, as [wire.Level] names them.
	Sequences []string
	// Ungathered names statistics that it would read from one shard alone.
	Ungathered string
	// Refusal holds if the cluster has several shards, and err in any.
	Refusal, Err error
}

// KeyUse is a key of a table. One from a parameter is the call's argument.
type KeyUse struct {
	Table *catalog.Relation
	Value confine.Constant
}

// UseKey adds one.
func (e *Effects) UseKey(use KeyUse) {
	if !slices.ContainsFunc(e.Keys, func(u KeyUse) bool { return u.Table.KeyType == use.Table.KeyType && u.Value.Equal(use.Value) }) {
		e.Keys = append(e.Keys, use)
	}
}

// Include takes on all of another's effects but its keys.
func (e *Effects) Include(other *Effects) {
	e.Inherit(other.Set)
	e.UseTables(other.Tables...)
	e.UseSequences(other.Sequences...)
	e.SnapshotTables, e.WrittenTables = WithTables(e.SnapshotTables, other.SnapshotTables...), WithTables(e.WrittenTables, other.WrittenTables...)
	e.Ungathered = cmp.Or(e.Ungathered, other.Ungathered)
	e.Refusal, e.Err = cmp.Or(e.Refusal, other.Refusal), cmp.Or(e.Err, other.Err)
	for _, change := range other.Settings {
		e.AddSetting(change)
	}
}

// AddSetting adds a change.
func (e *Effects) AddSetting(c SettingChange) {
	switch i := slices.IndexFunc(e.Settings, func(known SettingChange) bool { return known.Name == c.Name }); {
	case i < 0:
		e.Settings = append(e.Settings, c)
	case e.Settings[i].Local != c.Local:
		e.Err = sqlerr.Unsupported("changing "+c.Name+" both locally and for the session in one statement", "Do one or the other.")
	default:
		known := &e.Settings[i]
		known.MayReset, known.Dynamic, known.Late = known.MayReset || c.MayReset, known.Dynamic || c.Dynamic, known.Late || c.Late
	}
}

// Size rises whenever effects are added.
func (e *Effects) Size() int {
	size := len(e.Keys) + len(e.Tables) + len(e.SnapshotTables) + len(e.WrittenTables) + len(e.Settings) + len(e.Sequences) + e.Len()
	for _, change := range e.Settings {
		size += terse.Choose(change.MayReset, 1, 0) + terse.Choose(change.Dynamic, 1, 0) + terse.Choose(change.Late, 1, 0)
	}
	for _, set := range []bool{e.Refusal != nil, e.Err != nil, e.Ungathered != ""} {
		size += terse.Choose(set, 1, 0)
	}
	return size
}

// UseTables adds the marks of some.
func (e *Effects) UseTables(marks ...uint32) { e.Tables = WithTables(e.Tables, marks...) }

// WithTables stops adding once there are too many for a footprint.
func WithTables(tables []uint32, marks ...uint32) []uint32 {
	for _, mark := range marks {
		if len(tables) <= footprint.MaxTables && !slices.Contains(tables, mark) {
			tables = append(tables, mark)
		}
	}
	return tables
}

// UseSequences adds the names of some.
func (e *Effects) UseSequences(names ...string) {
	for _, name := range names {
		if !slices.Contains(e.Sequences, name) {
			e.Sequences = append(e.Sequences, name)
		}
	}
}

// SettingChange names a setting, in lower case.
type SettingChange struct {
	Name  string
	Local bool
	// MayReset is set if set_config may get a null value for it, and Dynamic if a SET that is dynamic SQL may give it DEFAULT.
	MayReset, Dynamic bool
	// Late is set if the query of a cursor may make it, when that is fetched.
	Late bool
}
