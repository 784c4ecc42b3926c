package session

import (
	"bytes"
	"encoding/binary"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// The cache of descriptions holds no more than the product of these.
const (
	maxDescriptions     = 1 << 13
	maxDescriptionBytes = 16 << 10
)

// statement is a prepared statement. No backend belongs to it: a node prepares
// the text again wherever it runs.
type statement struct {
	sql string
	// types are those that the client gave, or that an earlier description fixed.
	types []uint32
	// scope is what plan and description hold for.
	scope plan.Scope
	plan  *plan.Plan
	// description is nil until it is needed.
	description *description
	// fixed says that the client may rely on the description.
	fixed bool
	// filled marks one that the router wrote in the place of the client's.
	filled bool
	// timeStrings are its literals that would read the clock if they had a time type.
	timeStrings []plan.Span
	// bytes is what it held when it was prepared.
	bytes int
}

func (st *statement) size() int { return st.bytes }

// weigh counts a plan or a description only if it may be too large for the shared caches.
func (st *statement) weigh() {
	const overhead = 128
	st.bytes = overhead + len(st.sql) + 4*len(st.types)
	own := st.plan.Size()
	if d := st.description; d != nil {
		own += len(d.row) + 4*len(d.params)
	}
	if own > maxDescriptionBytes {
		st.bytes += own
	}
}

// description is a statement's types, with the OIDs of shard 0. It is shared.
type description struct {
	params []uint32
	// row is a RowDescription or NoData.
	row message
	// embeds says that a column's binary form may have OIDs in it.
	embeds bool
}

type descriptionKey struct {
	version                      uint64
	role, searchPath, sql, types string
}

type descriptionCache = lru.Cache[descriptionKey, *description]

func newCache[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, err := lru.New[K, V](size)
	if err != nil {
		panic(err) // the size is a positive constant
	}
	return cache
}

// refresh plans a statement again if its names may have changed their meaning.
func (s *session) refresh(st *statement) error {
	scope := s.scope()
	if scope == st.scope {
		return s.admit(st.plan, nil)
	}
	p, err := s.planner.Prepare(scope, st.sql)
	if err = s.admit(p, err); err != nil {
		return err
	}
	next := statement{sql: st.sql, types: st.types, scope: scope, plan: p, fixed: st.fixed, filled: st.filled, bytes: st.bytes}
	next.timeStrings = plan.TimeStrings(st.sql)
	if old := st.description; old != nil && st.fixed {
		next.types = pinned(st.types, old.params)
		if err := s.describeStatement(&next); err != nil {
			return err
		}
		if p.Kind != plan.Fetch && p.Kind != plan.Execute && !sameShape(old.row, next.description.row) {
			changed := unsupported("cached plan must not change result type", "Prepare the statement again.")
			changed.Routine = "RevalidateCachedQuery" // drivers look for it, and then do so
			return changed
		}
	}
	*st = next
	return nil
}

// pinned keeps the types that PostgreSQL chose for parameters, as PostgreSQL does
// when the schema changes. A user's type may have been dropped since.
func pinned(given, described []uint32) []uint32 {
	types := make([]uint32, len(described))
	copy(types, given)
	for i, oid := range described {
		if oid < firstUserOID {
			types[i] = oid
		}
	}
	return types
}

func sameShape(a, b message) bool {
	shape := func(row message) (shape []byte) {
		for name, c := range columns(row) {
			shape = slices.Concat(shape, name, []byte{0}, c.shape())
		}
		return shape
	}
	return bytes.Equal(shape(a), shape(b))
}

// describeStatement makes sure that a refreshed statement has its description.
func (s *session) describeStatement(st *statement) (err error) {
	p := st.plan
	switch {
	case p.Kind == plan.Execute:
		err = s.describeExecute(st)
	case p.Kind == plan.Fetch && s.spooled(p.Name) != nil:
		st.description = s.spooled(p.Name).describeFetch(st)
	case p.Kind == plan.Fetch: // its rows are those of whichever cursor has the name now
		st.description, err = s.askDescription(st)
	case st.description != nil:
	case p.Kind == plan.Changes:
		st.description = &description{params: p.ParamTypes(st.types), row: changesRow}
	case !runsOnShards(p):
		st.description = &description{params: st.types, row: appendMessage(nil, msgNoData)}
		if name := ownColumn(p); name != "" {
			st.description.row = textColumns(name)
		}
	case s.tx.ddl:
		st.description, err = s.askDescription(st)
	default:
		st.description, err = s.cachedDescription(st)
	}
	return err
}

func (st *statement) key() descriptionKey {
	types, _ := binary.Append(nil, binary.BigEndian, st.types) // numbers always encode
	return descriptionKey{
		version: st.scope.Catalog.Version, role: st.scope.Role, searchPath: st.scope.SearchPath,
		sql: st.sql, types: string(types),
	}
}

func (s *session) cachedDescription(st *statement) (*description, error) {
	key := st.key()
	if d, ok := s.descriptions.Get(key); ok {
		return d, nil
	}
	defer s.waiting.end(s.waiting.begin())
	if len(s.tx.parts) == 0 { // or it would ask its own shard, and may hold locks
		defer s.askers.wait(s.interrupt.ctx, key)()
		if d, ok := s.descriptions.Get(key); ok {
			return d, nil
		}
	}
	d, err := s.askDescription(st)
	if err == nil && len(key.sql)+len(key.searchPath)+len(d.row)+8*len(d.params) <= maxDescriptionBytes && !d.guessed() {
		s.descriptions.Add(key, d)
	}
	return d, err
}

func (s *session) askDescription(st *statement) (*description, error) {
	p, err := s.informant(st.plan)
	if err != nil {
		return nil, err
	}
	step := wire.Step{Op: wire.Describe, SQL: st.sql, Flags: stepFlags(st.plan) & wire.NoSnapshot}
	if step.ParamTypes, err = s.typesFor(p.shard, st.types); err != nil {
		return nil, err
	}
	output, err := s.ask(p, st.scope.Catalog.Version, step)
	if err != nil {
		return nil, err
	}
	d := &description{row: appendMessage(nil, msgNoData)}
	for _, m := range output {
		switch m.kind() {
		case msgParameterDescription:
			d.params = (&fields{rest: m.body()}).oids()
		case msgRowDescription:
			d.row = bytes.Clone(m)
		}
	}
	for _, c := range columns(d.row) {
		d.embeds = d.embeds || mayEmbedOIDs(binary.BigEndian.Uint32(c.typeOID()))
	}
	return d, nil
}
