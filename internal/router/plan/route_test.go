package plan

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/catalog"
	"zoneproof/internal/owners"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/topology"
)

func sharded(name, key string, keyType catalog.KeyType, columns ...string) catalog.Relation {
	return catalog.Relation{Schema: "public", Name: name, Kind: catalog.Table, Columns: columns, Key: key, KeyType: keyType}
}

var testScope = Scope{SearchPath: `"$user", public`, Role: "app", Catalog: &catalog.Catalog{
	Relations: []catalog.Relation{
		sharded("t", "k", catalog.IntegerKey, "k", "id", "v"),
		sharded("u", "k", catalog.IntegerKey, "id", "k", "w"),
		sharded("words", "word", catalog.TextKey, "word", "n"),
		sharded("things", "thing", catalog.UUIDKey, "thing", "n"),
		{Schema: "public", Name: "plain", Kind: catalog.Table, Columns: []string{"k", "v"}},
		{Schema: "public", Name: "over_t", Kind: catalog.View, Columns: []string{"k"}, ReadsSharded: true},
		{Schema: "other", Name: "t", Kind: catalog.Table, Columns: []string{"k"}},
	},
	Functions: []catalog.Function{
		{Schema: "public", Name: "opaque", Opaque: true},
		{Schema: "public", Name: "median", Aggregate: true},
		{Schema: "public", Name: "pure"},
	},
}}

func shards(n int) *owners.Map {
	t := &topology.Topology{Shards: make([]topology.Shard, n)}
	for i := range n {
		t.Shards[i].Start = topology.EvenStart(i, n)
	}
	return owners.Founding(t)
}

var four = shards(4)

// keyOn returns the smallest key above after that is on a shard of four.
func keyOn(shard int, after int64) int64 {
	for key := after + 1; ; key++ {
		if four.ShardOf(topology.HashInteger(key)) == shard {
			return key
		}
	}
}

// withKeys puts a key of shard n for each Kn, and another of shard 1 for L1.
var withKeys = strings.NewReplacer(
	"K0", fmt.Sprint(keyOn(0, 0)), "K1", fmt.Sprint(keyOn(1, 0)), "K2", fmt.Sprint(keyOn(2, 0)),
	"L1", fmt.Sprint(keyOn(1, keyOn(1, 0))),
).Replace

func codeOf(err error) string {
	if reported, ok := errors.AsType[*pgconn.PgError](err); ok && (reported.Code != sqlerr.CodeUnsupported || reported.Hint != "") {
		return reported.Code
	}
	return fmt.Sprint(err)
}

func describe(route Route, err error) string {
	if err != nil {
		return codeOf(err)
	}
	return map[Target]string{
		OneShard: strconv.Itoa(route.Shard), AnyShard: "any", CurrentShard: "current",
		SomeShards: fmt.Sprint(route.Shards), AllShards: "all",
	}[route.Target]
}

func routeSimple(p *Planner, scope Scope, m *owners.Map, sql string) (Route, error) {
	statements, err := p.Split(nil, sql)
	if err != nil || len(statements) == 0 {
		return Route{}, err
	}
	plan, err := p.Plan(scope, &statements[0])
	if err != nil {
		return Route{}, err
	}
	return statements[0].Route(plan, m)
}

func routeExtended(p *Planner, sql string, params Params) (Route, error) {
	plan, err := p.Prepare(testScope, sql)
	if err != nil {
		return Route{}, err
	}
	return plan.Route(four, params)
}

var routes = map[string]string{
	"1": `
		SELECT * FROM t WHERE k = K1
		SELECT count(*) FROM public.t WHERE v > 0 AND K1 = public.t.k ORDER BY 1 LIMIT 1
		SELECT * FROM t WHERE k = '  K1 ' FOR UPDATE
		SELECT * FROM t WHERE k OPERATOR(pg_catalog.=) CAST('K1' AS int)::bigint
		SELECT * FROM t WHERE k = K1.00
		SELECT * FROM t WHERE k = -(-K1)
		SELECT * FROM t WHERE k = - /* c */ - K1
		SELECT * FROM t WHERE k = $$K1$$
		SELECT sum(v) FROM t WHERE k IN (K1, L1, NULL)
		SELECT sum(v) FROM t WHERE k = ANY (ARRAY[K1, L1]::int[]) AND k = ANY ('{K1,K2}')
		SELECT sum(v) FROM t WHERE k IN (K1, K2) AND k = K1
		SELECT sum(v) FROM t WHERE (k = K1 AND id = 1) OR (id = 2 AND k = L1)
		SELECT sum(v) FROM t WHERE (id, k) IN ((1, K1), (2, L1))
		SELECT * FROM t x(a, k) WHERE a = K1 AND k = K2
		SELECT * FROM t JOIN u USING (k) WHERE k = K1 ORDER BY v
		SELECT * FROM t NATURAL JOIN u WHERE k = K1 ORDER BY v
		SELECT * FROM t LEFT JOIN u ON u.k = t.k WHERE t.k = K1 ORDER BY v
		SELECT * FROM t, u WHERE t.k = u.k AND u.k = K1 ORDER BY v
		SELECT * FROM generate_series(1, 2), t WHERE t.k = K1 ORDER BY v
		SELECT (SELECT max(w) FROM u WHERE u.k = t.k) FROM t WHERE k = K1 ORDER BY 1
		SELECT * FROM t WHERE k IN (SELECT k FROM u WHERE k = K1 LIMIT 1) ORDER BY v
		SELECT * FROM (SELECT k, count(*) FROM t GROUP BY k) s WHERE k = K1
		WITH c AS (SELECT * FROM t) SELECT count(*) FROM c WHERE k = K1
		WITH t AS (SELECT * FROM t WHERE k = K1) SELECT * FROM t a, t b WHERE a.k = K2
		WITH RECURSIVE c AS (SELECT id FROM t WHERE k = K1 UNION SELECT t.id FROM t, c WHERE t.k = K1) TABLE c
		SELECT k FROM t WHERE k = K1 UNION SELECT k FROM u WHERE k = L1
		SELECT opaque(v) FROM t WHERE k = K1
		SELECT t.*, relname FROM t, pg_class WHERE k = K1
		INSERT INTO t VALUES (K1, K2, DEFAULT)
		INSERT INTO u VALUES (K2, K1), (K0, 'L1')
		INSERT INTO t (id, k) SELECT g, K1 FROM generate_series(1, 9) g ON CONFLICT DO NOTHING
		INSERT INTO t SELECT k, id FROM u WHERE k = K1
		INSERT INTO t VALUES (K1) ON CONFLICT (k, id) DO UPDATE SET k = excluded.k, v = t.v + 1
		WITH x AS (UPDATE t SET v = 1 WHERE k = K1 RETURNING k) INSERT INTO u (k) SELECT k FROM x
		UPDATE t SET (v, k) = (2, K1) WHERE k = K1
		UPDATE t SET v = s.v FROM (VALUES (K1, 1), (L1, 2)) s(k, v) WHERE t.k = s.k
		DELETE FROM t USING u WHERE t.k = u.k AND u.k = K1 RETURNING old.v
		MERGE INTO t USING (SELECT K1 AS k) s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (k) WHEN MATCHED THEN DELETE
		EXPLAIN ANALYZE DELETE FROM t WHERE k = K1
		DECLARE c CURSOR FOR SELECT * FROM t WHERE k = K1`,
	"0": `
		SELECT count(*) FROM plain WHERE k = K1
		SELECT * FROM other.t WHERE k = K1
		SELECT * FROM missing
		SELECT * FROM plain, t WHERE t.k = K0
		INSERT INTO plain VALUES (opaque(1))
		SELECT nextval('s')
		SELECT pg_advisory_xact_lock(1)
		SELECT c.oid FROM pg_catalog.pg_class c, information_schema.tables ORDER BY 1
		SELECT 't'::regclass::oid
		LOCK plain`,
	"any": `
		SELECT 1
		SELECT pure(1), pg_sleep(0), zoneproof.shard_of(42::bigint)
		WITH t AS (SELECT 1 AS k) SELECT * FROM t WHERE k = K1
		SELECT count(*) FROM t WHERE k = NULL
		SELECT count(*) FROM t WHERE k = 'no number'
		INSERT INTO t VALUES (NULL)`,
	"current": `
		SELECT opaque(1)
		SELECT * FROM public.opaque(1)
		CALL p(1)
		DO $$BEGIN NULL; END$$`,
	"[1 2]": `
		INSERT INTO t VALUES (K1), (K2)
		INSERT INTO t SELECT * FROM unnest(ARRAY[K1, K2])
		SELECT * FROM t WHERE k IN (K2, K1, L1)
		SELECT * FROM t WHERE k = K1 OR k = K2
		DELETE FROM t WHERE k = ANY ('{ "K2" , K1,NULL}')`,
	"all": `
		INSERT INTO u SELECT (x).*, K1 FROM f() x
		INSERT INTO u SELECT * FROM unnest(NULL::pair[], ARRAY[K1])
		TABLE t
		SELECT pure(v) FROM t WHERE k = K1 OR v = 1
		SELECT * FROM t WHERE NOT k = K1
		SELECT * FROM t WHERE k NOT IN (K1)
		SELECT * FROM t WHERE k = ALL ('{}')
		SELECT * FROM t WHERE k = K1.5
		SELECT * FROM t WHERE k = K1::float
		SELECT * FROM t WHERE k IS NULL
		SELECT * FROM t x(a, k) WHERE k = K1
		SELECT * FROM t LEFT JOIN u ON t.k = K1 AND u.k = t.k
		SELECT * FROM t WHERE EXISTS (SELECT WHERE k = K1)
		SELECT (SELECT count(w) FROM u WHERE u.k = t.k) FROM t
		SELECT * FROM words WHERE word = 'abc'::varchar(2)
		SELECT * FROM words WHERE word = 'abc '::char(4)
		SELECT * FROM words WHERE word = 'abc' COLLATE "C"
		UPDATE t SET v = w FROM u WHERE u.k = t.k RETURNING *
		LOCK plain, t
		TRUNCATE t
		VACUUM t
		SELECT zoneproof.shard_table('t', 'k')`,
	sqlerr.CodeUnsupported: `
		SELECT count(*) FROM t
		SELECT t.count FROM t
		SELECT median(v) FROM t
		SELECT JSON_ARRAYAGG(v) FROM t
		SELECT (SELECT max(t.v)) FROM t
		SELECT rank() OVER () FROM t
		SELECT DISTINCT v FROM t
		SELECT 1 FROM t HAVING true
		SELECT * FROM t ORDER BY v
		SELECT * FROM t WHERE k IN (K1, K2) LIMIT 1
		SELECT * FROM (SELECT * FROM t LIMIT 1) s WHERE k = K1
		SELECT * FROM (SELECT k, count(*) OVER () FROM t) s WHERE k = K1
		SELECT * FROM t JOIN u USING (id) WHERE t.k = K1
		SELECT * FROM t FULL JOIN u ON t.k = u.k AND t.k = K1
		SELECT * FROM (VALUES (1)) x LEFT JOIN t ON true
		SELECT * FROM t, u WHERE t.k = K1 AND u.k = K2
		SELECT * FROM t WHERE k = K1 AND EXISTS (SELECT FROM u, pg_class WHERE u.k = v)
		SELECT JSON_ARRAY(SELECT v FROM t)
		SELECT * FROM t, plain WHERE t.k = K1
		SELECT * FROM over_t WHERE k = K1
		SELECT opaque(v) FROM t
		SELECT t.opaque FROM t
		WITH c AS (SELECT * FROM t) SELECT * FROM c a, c b WHERE a.k = K1
		WITH d AS (DELETE FROM t RETURNING k) SELECT * FROM d WHERE k = K1
		INSERT INTO t VALUES (K1), (K2), (K1 + 1)
		INSERT INTO t (id) VALUES (1)
		INSERT INTO t DEFAULT VALUES
		INSERT INTO t VALUES (K1 + 1)
		INSERT INTO t VALUES (K1.5)
		INSERT INTO t VALUES (K1, nextval('s'))
		INSERT INTO t OVERRIDING USER VALUE VALUES (K1)
		INSERT INTO words VALUES (007)
		INSERT INTO words SELECT k FROM t WHERE k = 'K1'
		INSERT INTO t VALUES (K1) ON CONFLICT (k, id) DO UPDATE SET k = K2
		UPDATE t SET k = K2 WHERE k = K1
		UPDATE t SET k = k + 1 WHERE k = K1
		UPDATE t SET k = K1
		UPDATE t SET v = 1 WHERE CURRENT OF c
		MERGE INTO t USING (SELECT K1 AS k) s ON t.k = s.k WHEN NOT MATCHED BY SOURCE THEN DELETE
		DECLARE c CURSOR FOR TABLE t`,
}

func lines(text string) []string {
	return strings.Split(strings.ReplaceAll(strings.TrimSpace(text), "\t", ""), "\n")
}

func TestRoutes(t *testing.T) {
	p := New(1 << 20)
	for want, statements := range routes {
		for _, sql := range lines(withKeys(statements)) {
			assert.Equal(t, want, describe(routeSimple(p, testScope, four, sql)), "simple: %s", sql)
			assert.Equal(t, want, describe(routeExtended(p, sql, Params{})), "extended: %s", sql)
			assert.Equal(t, "0", describe(routeSimple(p, testScope, shards(1), sql)), "one shard: %s", sql)
		}
	}
}

func TestSearchPath(t *testing.T) {
	p := New(1 << 20)
	for path, want := range map[string]string{
		`public`: "1", ` nowhere ,PUBLIC`: "1", `"public"`: "1", `"$user"`: "0", `"PUBLIC"`: "0", ``: "0",
		`other, public`: sqlerr.CodeUnsupported,
	} {
		scope := Scope{Catalog: testScope.Catalog, SearchPath: path, Role: "other"}
		assert.Equal(t, want, describe(routeSimple(p, scope, four, withKeys("SELECT * FROM t WHERE k = K1"))), path)
	}
}

func TestEverySpellingHashesAlike(t *testing.T) {
	id := [16]byte{0xa0, 0xee, 0xbc, 0x99, 0x9c, 0x0b, 0x4e, 0xf8, 0xbb, 0x6d, 0x6b, 0xb9, 0xbd, 0x38, 0x0a, 0x11}
	p := New(1 << 20)
	for hash, conditions := range map[uint64][]string{
		topology.HashInteger(1000):     {"t WHERE k = 1_000", "t WHERE k = 0x3E8", "t WHERE k = '+0o1750'", "t WHERE k = 01000"},
		topology.HashInteger(-7):       {"t WHERE k = -7", "t WHERE k=-7::int2", "t WHERE k = '-0b111'", "t WHERE k = - /**/ 7"},
		topology.HashInteger(-8):       {"t WHERE k = -8", "t WHERE k = - /**/ 8"},
		topology.HashInteger(-1 << 63): {"t WHERE k = -9223372036854775808", "t WHERE k = '-9223372036854775808'"},
		topology.HashKey(nil):          {"words WHERE word = ''", "words WHERE word = E''"},
		topology.HashKey([]byte("é's")): {
			`words WHERE word = 'é''s'`, `words WHERE word = E'é\'s'::varchar`, `words WHERE word = U&'!00e9''s' UESCAPE '!'`,
			"words WHERE word = 'é' \n '''s'", `words WHERE word = ANY ('{ é''s }')`,
		},
		topology.HashKey(id[:]): {
			"things WHERE thing = 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'", "things WHERE thing = uuid '{a0eebc999c0b4ef8bb6d6bb9bd380a11}'",
		},
	} {
		for _, condition := range conditions {
			route, err := routeSimple(p, testScope, four, "SELECT count(*) FROM "+condition)
			require.NoError(t, err, condition)
			want := Route{Shard: four.ShardOf(hash), Keyed: true, Hash: hash}
			want.Footprint.AddKey(hash)
			want.Basis = owners.Basis{Map: four, Rows: owners.Rows{Use: owners.Named, Hashes: owners.Only(hash)}}
			want.Footprint.Tables = tablesOf(strings.Fields(condition)[0])
			assert.Equal(t, want, route, condition)
		}
	}
}

func TestParameters(t *testing.T) {
	k1, k2, id := keyOn(1, 0), keyOn(2, 0), [16]byte{1, 2, 3}
	on := func(hash uint64) string { return strconv.Itoa(four.ShardOf(hash)) }
	p, types := New(1<<20), pgtype.NewMap()
	for _, c := range []struct {
		condition string
		oid       uint32
		value     any
		want      string
	}{
		{"t WHERE k = $1", pgtype.Int2OID, -3, on(topology.HashInteger(-3))},
		{"t WHERE k = $1", pgtype.Int4OID, k1, "1"},
		{"t WHERE k = $1::bigint", pgtype.Int8OID, k2, "2"},
		{"t WHERE k = $1::bigint", pgtype.VarcharOID, fmt.Sprint(k2), "2"},
		{"t WHERE k = $1", pgtype.Int8OID, nil, "any"},
		{"t WHERE k = $1", pgtype.Float8OID, 1.0, "all"},
		{"t WHERE k = $1 LIMIT 1", pgtype.Float8OID, 1.0, sqlerr.CodeUnsupported},
		{"t WHERE k = ANY ($1)", pgtype.Int8ArrayOID, []*int64{&k1, nil, &k2}, "[1 2]"},
		{"t WHERE k = ANY ($1::int8[])", pgtype.Int4ArrayOID, []int64{k1, k1}, "1"},
		{"t WHERE k = ANY ($1)", pgtype.Int8ArrayOID, []int64{}, "any"},
		{"t WHERE k = ANY ($1)", pgtype.Int8ArrayOID, [][]int64{{k1}, {k2}}, "all"},
		{"words WHERE word = $1", pgtype.TextOID, "a b", on(topology.HashKey([]byte("a b")))},
		{"words WHERE word = ANY ($1)", pgtype.TextArrayOID, []string{"a, b "}, on(topology.HashKey([]byte("a, b ")))},
		{"words WHERE word = $1", pgtype.BPCharOID, "a ", "all"},
		{"words WHERE word = $1::text", pgtype.Int4OID, 1, "all"},
		{"things WHERE thing = $1", pgtype.UUIDOID, id, on(topology.HashKey(id[:]))},
	} {
		for _, format := range []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode} {
			value, err := types.Encode(c.oid, format, c.value, nil)
			require.NoError(t, err)
			params := Params{Values: [][]byte{value}, Formats: []int16{format}, OIDs: []uint32{c.oid}}
			assert.Equal(t, c.want, describe(routeExtended(p, "SELECT * FROM "+c.condition, params)), "%v in format %d", c, format)
		}
	}
}

func TestRoutingABindAllocatesNothing(t *testing.T) {
	p := New(1 << 20)
	for sql, oid := range map[string]uint32{
		"SELECT * FROM t WHERE k = $1": pgtype.Int8OID, "SELECT * FROM things WHERE thing = $1": pgtype.UUIDOID,
	} {
		params := Params{Values: [][]byte{[]byte("00000000000000000000000000000042")}, OIDs: []uint32{oid}}
		assert.Zero(t, testing.AllocsPerRun(100, func() {
			if route, err := routeExtended(p, sql, params); err != nil || !route.Keyed {
				t.Fatal(route, err)
			}
		}), sql)
	}
}
