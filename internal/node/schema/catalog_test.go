package schema_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestReadCatalog(t *testing.T) {
	t.Parallel()
	b := withTables(t, 0)
	b.commit(
		ddl("ALTER TABLE venues DROP name"),
		ddl("CREATE SCHEMA app"),
		ddl("CREATE TABLE app.users (name varchar) PARTITION BY HASH (name)"), shardTable("app.users", "name"),
		ddl("CREATE TABLE app.part PARTITION OF app.users FOR VALUES WITH (MODULUS 1, REMAINDER 0)"),
		ddl("CREATE VIEW near AS SELECT id FROM seats"), ddl("CREATE VIEW far AS TABLE near"), ddl("CREATE VIEW plain AS TABLE venues"),
		ddl("CREATE FUNCTION pure(int, int) RETURNS int IMMUTABLE RETURN 1"),
		ddl("CREATE PROCEDURE work() LANGUAGE sql AS ''"),
		ddl("CREATE AGGREGATE total(int) (SFUNC = pure, STYPE = int)"),
		ddl("CREATE ROLE admins IN ROLE zoneproof_operator"), ddl("CREATE ROLE no_password LOGIN"),
		ddl("CREATE ROLE ann LOGIN IN ROLE admins PASSWORD '"+verifier+"'"), ddl("CREATE ROLE bob LOGIN PASSWORD '"+verifier+"'"))

	got, err := schema.ReadCatalog(t.Context(), b.node)
	require.NoError(t, err)
	id, name := []string{"id"}, []string{"name"}
	integer := catalog.Param{Mode: "i", KeyType: catalog.IntegerKey}
	require.Equal(t, &catalog.Catalog{
		Version: 4, Revision: schema.Revision, Database: postgres.Database, Schemas: []string{"app", "public"}, StoredCalls: &catalog.StoredCalls{}, WrapsClock: true,
		RoleNames: []catalog.RoleName{
			{Name: "admins", Since: 4, Now: "admins"}, {Name: "ann", Since: 4, Now: "ann"},
			{Name: "bob", Since: 4, Now: "bob"}, {Name: "no_password", Since: 4, Now: "no_password"},
		},
		Relations: []catalog.Relation{
			{Schema: "app", Name: "part", Kind: catalog.Table, Columns: name, Key: "name", KeyType: catalog.TextKey},
			{Schema: "app", Name: "users", Kind: catalog.PartitionedTable, Columns: name, Key: "name", KeyType: catalog.TextKey},
			{Schema: "public", Name: "far", Kind: catalog.View, Columns: id, ReadsSharded: true, Definition: " SELECT id\n   FROM public.near;", Owner: `Own"er's`},
			{Schema: "public", Name: "near", Kind: catalog.View, Columns: id, ReadsSharded: true, Definition: " SELECT id\n   FROM public.seats;", Owner: `Own"er's`},
			{Schema: "public", Name: "plain", Kind: catalog.View, Columns: id, Hooks: []catalog.Hook{{On: "siud", SQL: " SELECT id\n   FROM public.venues;"}}},
			{Schema: "public", Name: "seats", Kind: catalog.Table, Columns: []string{"event", "id", "state"}, Key: "event", KeyType: catalog.IntegerKey, KeyPlace: 1, Integers: []string{"event", "id"}},
			{Schema: "public", Name: "venues", Kind: catalog.Table, Columns: id},
		},
		Functions: []catalog.Function{
			{Schema: "public", Name: "pure", GivesInteger: true, Language: "sql", Body: "RETURN 1", Params: []catalog.Param{integer, integer}},
			{Schema: "public", Name: "total", GivesInteger: true, Aggregate: true, Language: "sql", Body: "SELECT public.pure()"},
			{Schema: "public", Name: "work", Opaque: true, Volatile: true, Procedure: true, Language: "sql"},
		},
		Roles: []catalog.Role{
			{Name: owner, Verifier: verifier, Operator: true, Consumer: true},
			{Name: "ann", Verifier: verifier, PasswordSince: 4, Operator: true},
			{Name: "bob", Verifier: verifier, PasswordSince: 4},
		},
		Groups: []catalog.Group{
			{Name: "admins", Members: []string{"ann"}, Operator: true},
			{Name: "pg_database_owner", Members: []string{owner}},
			{Name: "pg_read_all_settings", Members: []string{"pg_monitor"}},
			{Name: "pg_read_all_stats", Members: []string{"pg_monitor"}},
			{Name: "pg_stat_scan_tables", Members: []string{"pg_monitor"}},
			{Name: "zoneproof_consumer", Members: []string{owner}, Consumer: true},
			{Name: "zoneproof_operator", Members: []string{owner, "admins"}, Operator: true},
		},
	}, got)
}

func TestLayoutShowsTheTransactionsOwnDDL(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	b.must("BEGIN", ddl("CREATE TABLE t (k uuid)"), shardTable("t", "k"))
	var got catalog.Catalog
	require.NoError(t, json.Unmarshal([]byte(b.value("SELECT zoneproof.layout()")), &got))
	require.Empty(t, got.Roles)
	require.Equal(t, catalog.UUIDKey, got.Relations[0].KeyType)
	b.must(schema.Check(got.Version), b.key.BeginDDL(got.Version))
}

func TestAStandbyServesTheCatalogAndTheCalls(t *testing.T) {
	t.Parallel()
	b := withTables(t, 1)
	version := b.version(t)
	require.NoError(t, b.Server.Stop(t.Context()))
	upstream, err := b.ListenUpstream()
	require.NoError(t, err)
	defer func() { _ = upstream.Close() }()
	server, err := b.Start(t.Context())
	require.NoError(t, err)
	require.NoError(t, server.Ready(t.Context()))

	b.node = b.Conn(t, postgres.Superuser)
	require.Equal(t, "t", pgtest.Value(t, b.node, "SELECT pg_is_in_recovery()"))
	got, err := schema.ReadCatalog(t.Context(), b.node)
	require.NoError(t, err)
	require.Equal(t, version, got.Version)
	key, err := schema.LoadKey(t.Context(), b.node)
	require.NoError(t, err)
	require.Equal(t, b.key, key)

	reader := b.backend(t, owner)
	reader.commit(schema.CheckUnkeyed(), "TABLE seats", schema.Check(version))
	requireState(t, schema.WrongCatalog, reader.try("TABLE seats", "TABLE venues", schema.Check(version-1)))
	reader.must(schema.Reset())
}

func TestAnotherFormatIsRefused(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 1)
	pgtest.Query(t, s.node, "UPDATE zoneproof.installation SET format = 3")
	_, err := schema.LoadKey(t.Context(), s.node)
	require.ErrorContains(t, err, "has format 3")
}

func TestInstallRefusesBadInput(t *testing.T) {
	t.Parallel()
	s := startShard(t, 0, 1)
	for words, founding := range map[string]schema.Founding{
		"no shard 1":     {Shard: 1, Owner: owner, Verifier: verifier},
		"no name":        {Verifier: verifier},
		"not a SCRAM":    {Owner: owner, Verifier: "password"},
		"already exists": {Owner: owner, Verifier: verifier},
	} {
		founding.Topology = s.topology
		require.ErrorContains(t, schema.Install(t.Context(), s.node, founding), words)
	}
	require.EqualValues(t, 1, s.version(t))
}
