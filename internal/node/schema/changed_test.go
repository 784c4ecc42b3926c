package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

func TestDDLIsHeldToAccountForTablesThatItDoesNotName(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1, 2)
	b := s.backend(t, owner)
	b.commit(ddl(`CREATE COLLATION plain FROM "C"`), ddl("CREATE TABLE collated (k text COLLATE plain, n int)"),
		ddl("CREATE TYPE pair AS (k int, n int)"), ddl("CREATE TABLE typed OF pair"),
		ddl("CREATE SCHEMA aside"), ddl("CREATE TYPE aside.mood AS ENUM ('sad')"),
		ddl("CREATE TABLE moody (m aside.mood[] DEFAULT '{sad}')"),
		ddl("SELECT zoneproof.shard_table('collated', 'k')"), ddl("SELECT zoneproof.shard_table('typed', 'k')"))

	t.Run("it checks only the tables that it has locked", func(t *testing.T) {
		require.Equal(t, "0", pgtest.Value(t, s.node, "SELECT count(*) FROM zoneproof.changed_tables"))
	})
	t.Run("it cannot take a key away", func(t *testing.T) {
		b := s.backend(t, owner)
		requireRefusal(t, "must keep its constraint", b.try(ddl("DROP COLLATION plain CASCADE")))
		requireRefusal(t, "must keep its constraint", b.try(ddl("ALTER TYPE pair DROP ATTRIBUTE k CASCADE")))
		requireRefusal(t, "cannot be a shard key", b.try(ddl("ALTER TYPE pair ALTER ATTRIBUTE k TYPE numeric CASCADE")))
	})
	t.Run("the change stream learns of it", func(t *testing.T) {
		b := s.backend(t, owner)
		b.commit(ddl("ALTER SCHEMA aside RENAME TO apart"), ddl("ALTER TYPE apart.mood RENAME VALUE 'sad' TO 'blue'"))
		const facts = " FROM zoneproof.definitions WHERE relid = 'public.moody'::regclass AND superseded IS NULL"
		require.Equal(t, "'{blue}'::apart.mood[]", pgtest.Value(t, s.node, "SELECT facts #>> '{columns,0,default}'"+facts))
		require.Equal(t, `["blue"]`, pgtest.Value(t, s.node, "SELECT jsonb_path_query_array(facts, '$.shapes.*.labels.*')"+facts))
	})
}
