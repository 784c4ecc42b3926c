package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
)

func TestNoIndexIsBuiltWithOtherLettersThanItIsReadWith(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 1)
	pgtest.Query(t, s.node, "UPDATE pg_database SET datctype = 'C'")
	ctype := func() string { return pgtest.Value(t, s.node, "SELECT datctype FROM pg_database") }
	const index = ddl("CREATE INDEX by_name ON t USING gin (name gin_trgm_ops)")

	old := s.backend(t, owner)
	old.commit(ddl("CREATE EXTENSION pg_trgm"), ddl("CREATE TABLE t (name text)"), index)
	require.Equal(t, "C", ctype())
	old.commit(ddl("CREATE INDEX by_words ON t USING gin (to_tsvector('simple', name))"), ddl("DROP INDEX by_name"))
	require.Equal(t, "C", ctype())
	const change = ddl("SELECT zoneproof.use_all_alphabets()")
	requireState(t, "0A000", old.try(change))
	old.commit(ddl("DROP INDEX by_words"), ddl("CREATE ROLE clerk LOGIN"))
	require.Equal(t, "C", ctype(), "a stored tsvector would no longer match")
	requireState(t, "42501", s.backend(t, "clerk").try(change))
	requireState(t, "0A000", old.try(change, index))
	old.commit(change)
	require.Equal(t, "C.UTF-8", ctype())

	old.commit(ddl("CREATE INDEX ON t (lower(name))"))
	requireState(t, schema.WrongCatalog, old.try(index))
	fresh := s.backend(t, owner)
	fresh.commit(index)
	require.Equal(t, "1", fresh.value("SELECT similarity('Ελλάδα', 'Ελλάδα')"))
	require.Equal(t, "C.UTF-8", ctype())
}
