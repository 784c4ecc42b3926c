package schema_test

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/postgres/pgtest"
)

// randomDDL has three paragraphs: a first schema, the forms of statements, and named choices. Braces hold a choice, or the name of one.
//
//go:embed testdata/random_ddl.sql
var randomDDL string

var innermostChoice = regexp.MustCompile(`\{[^{}]*\}`)

func drawDDL(random *rand.Rand) string {
	paragraphs := strings.Split(randomDDL, "\n\n")
	pick := func(list, separator string) string {
		items := strings.Split(list, separator)
		return items[random.IntN(len(items))]
	}
	sql := pick(paragraphs[1], "\n")
	for innermostChoice.MatchString(sql) {
		sql = innermostChoice.ReplaceAllStringFunc(sql, func(choice string) string {
			choice = strings.Trim(choice, "{}")
			if _, named, found := strings.Cut("\n"+paragraphs[2], "\n"+choice+" "); found {
				return "{" + named[:strings.IndexByte(named, '\n')] + "}"
			}
			return pick(choice, "|")
		})
	}
	return sql
}

// These let a client have everything checked, and see all that a shard derives from its schema.
const wholeSchemaSQL = `
	CREATE FUNCTION zoneproof.recheck() RETURNS void SECURITY DEFINER RETURN zoneproof.touch_everything();
	CREATE FUNCTION zoneproof.derived() RETURNS text SECURITY DEFINER RETURN (SELECT string_agg(fact, E'\n' ORDER BY fact) FROM (
		SELECT d::text FROM zoneproof.deparsed d
		UNION ALL SELECT p::text FROM zoneproof.placements p
		UNION ALL SELECT i::text FROM zoneproof.interleaved i
		UNION ALL SELECT g::text FROM zoneproof.global_indexes g
		UNION ALL SELECT (number, facts)::text FROM zoneproof.definitions WHERE superseded IS NULL
		UNION ALL SELECT (objid, nspname, names, marks, ARRAY(SELECT unnest(children || loose_indexes) ORDER BY 1))::text FROM zoneproof.objects
		UNION ALL SELECT (nspname, name, bytes)::text FROM zoneproof.listings WHERE bytes > 0
		UNION ALL SELECT catalog_bytes::text FROM zoneproof.ddl
		UNION ALL SELECT (pg_get_triggerdef(oid), tgenabled)::text FROM pg_trigger
		UNION ALL SELECT (oid, conname, md5(conbin))::text FROM pg_constraint WHERE contype = 'c'
		UNION ALL SELECT (s, pg_sequence_last_value(oid), relacl)::text FROM pg_sequence s JOIN pg_class ON oid = seqrelid) AS facts (fact))`

// FuzzDDLThatChecksWhatItTouches compares its results with those of checking and describing the whole schema.
func FuzzDDLThatChecksWhatItTouches(f *testing.F) {
	f.Add(uint64(0))
	f.Add(uint64(1))
	f.Fuzz(testRandomDDL)
}

func testRandomDDL(t *testing.T, seed uint64) {
	t.Parallel()
	b, random := startShard(t, int(seed%2), 2).backend(t, owner), rand.New(rand.NewPCG(seed, 0))
	pgtest.Query(t, b.node, wholeSchemaSQL)
	b.must("SET search_path = public, aside")
	for sql := range strings.Lines(strings.Split(randomDDL, "\n\n")[0]) {
		b.commit(ddl(sql))
	}
	committed, accepted, changes := b.catalog(), 0, 0
	for accepted < 80 {
		own := *committed
		own.Roles, own.RoleNames, own.Groups = nil, nil, nil
		b.must("BEGIN")
		for range 1 + random.IntN(16) {
			sql := drawDDL(random)
			if b.must("SAVEPOINT s"); b.run(ddl(sql)) != nil || random.IntN(10) == 0 {
				b.must("ROLLBACK TO s")
				continue
			}
			t.Log(sql)
			accepted++
			b.requireNothingLeft()
			own = *b.followOwnDDL(&own, committed.Version+1)
		}
		t.Log("COMMIT")
		b.must(b.seal(), "COMMIT")
		change, err := schema.ReadCatalogChange(t.Context(), b.node, committed.Version)
		require.NoError(t, err)
		whole := b.catalog()
		if change != nil {
			changes++
			require.Equal(t, whole, committed.With(change))
		}
		committed = whole
	}
	require.Positive(t, changes)
}

func (b *backend) requireNothingLeft() {
	derived := b.value("SELECT zoneproof.derived()")
	b.must("SAVEPOINT whole", ddl("SELECT zoneproof.recheck(), zoneproof.repair_tables()"))
	require.Equal(b.t, b.value("SELECT zoneproof.derived()"), derived)
	b.must("ROLLBACK TO whole")
}

// followOwnDDL does as a router does in the transaction that makes a version.
func (b *backend) followOwnDDL(own *catalog.Catalog, version uint64) *catalog.Catalog {
	next, err := own.WithLayout([]byte(b.value(fmt.Sprintf("SELECT zoneproof.layout_since(%d, %d)", version, own.Statement))))
	require.NoError(b.t, err)
	whole := &catalog.Catalog{Statement: next.Statement}
	require.NoError(b.t, json.Unmarshal([]byte(b.value("SELECT zoneproof.layout()")), whole))
	require.Equal(b.t, whole, next)
	return next
}

func TestDDLTouchesOnlyItsNeighbours(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	b.commit(ddl("CREATE TYPE mood AS ENUM ()"), ddl("CREATE TABLE apart (n int)"), ddl("CREATE TABLE orders (k int PRIMARY KEY, m mood)"),
		ddl("CREATE TABLE lines (k int REFERENCES orders, n int)"), ddl("CREATE VIEW sold AS SELECT k FROM orders"), ddl("CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 1"))
	sent := func(sql string) (names []string) {
		b.commit(ddl(sql))
		change, err := schema.ReadCatalogChange(t.Context(), b.node, b.version(t)-1)
		require.NoError(t, err)
		require.NotNil(t, change, sql)
		for _, r := range change.Relations {
			names = append(names, r.Name)
		}
		return names
	}
	require.Equal(t, []string{"orders", "sold"}, sent("ALTER TABLE orders ADD note text"))
	require.Equal(t, []string{"orders", "sold"}, sent("ALTER TYPE mood ADD VALUE 'glad'"))
	require.Equal(t, []string{"fresh"}, sent("CREATE TABLE fresh ()"))
	require.Empty(t, sent("CREATE FUNCTION g() RETURNS int RETURN 1"))

	// No transaction of DDL sees these, so the next one must.
	b.must("CREATE INDEX CONCURRENTLY coded ON apart (f(n))", "RESET ALL")
	require.Equal(t, []string{"apart"}, sent("COMMENT ON TYPE mood IS 'new'"))
	b.must("DROP INDEX CONCURRENTLY coded")
	require.Equal(t, []string{"apart"}, sent("DROP TABLE fresh"))
	pgtest.Query(t, b.node, "ALTER TABLE public.apart REPLICA IDENTITY DEFAULT")
	requireRefusal(t, "REPLICA IDENTITY", b.try(ddl("CREATE TABLE fresh ()")))
}

// A relation's row type may hide a key's type, or take the name of an array, which PostgreSQL then renames.
func TestAChangeHasWhatARelationsNameDoesToTypes(t *testing.T) {
	t.Parallel()
	b := startShard(t, 0, 2).backend(t, owner)
	for _, sql := range []string{
		"CREATE SCHEMA aside", "CREATE TABLE text ()", "ALTER TABLE text RENAME TO uuid", "ALTER TABLE uuid SET SCHEMA aside",
		"CREATE VIEW uuid AS SELECT", "DROP TABLE aside.uuid",
		"CREATE FUNCTION f(int) RETURNS bool RETURN true", "CREATE DOMAIN coded AS int CHECK (f(VALUE))", "CREATE TABLE _coded ()",
	} {
		before := b.catalog()
		b.commit(ddl(sql))
		change, err := schema.ReadCatalogChange(t.Context(), b.node, before.Version)
		if require.NoError(t, err); change != nil {
			assert.Equal(t, b.catalog(), before.With(change), sql)
		}
	}
}
