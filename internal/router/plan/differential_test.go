package plan

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
	"zoneproof/internal/topology"
)

var (
	generatorSeed = flag.Uint64("seed", 1, "seed of the generated statements")
	generated     = flag.Int("statements", 6000, "how many statements to generate")
)

// grammar makes statements whose results don't depend on the order of rows.
// Every row source has the columns k and id. Many of the statements are invalid.
var grammar = map[string][]string{
	"statement": {
		"<select>", "<select>", "<select>",
		"WITH c AS (<select>) <select>", "WITH u AS (<select>) <select>",
		"WITH c AS (DELETE FROM u a WHERE <if> RETURNING k, id) <select>",
		"UPDATE t a SET v = 9 WHERE <if> RETURNING *",
		"UPDATE t a SET k = <value> WHERE <if>",
		"UPDATE t a SET v = 9 FROM <source> b WHERE <if> AND <on>",
		"DELETE FROM u a USING <source> b WHERE <if> AND <on>",
		"INSERT INTO <table> (k, id) <select>", "INSERT INTO u <select>",
		"MERGE INTO t a USING <source> b ON <on> WHEN <action>",
	},
	"action": {
		"MATCHED THEN DELETE", "NOT MATCHED BY SOURCE THEN DELETE", "NOT MATCHED THEN INSERT (id, k) VALUES (1, <value>)",
	},
	"select": {
		"SELECT <outputs> FROM <from> WHERE <if>", "SELECT <outputs> FROM <from> WHERE <if>", "SELECT <outputs> FROM <from>",
		"SELECT <outputs> FROM <from> WHERE <if> ORDER BY 1, 2 LIMIT 2",
		"SELECT k, id FROM <source> a ORDER BY 2, 1 <limit>",
		"SELECT DISTINCT ON (id) k, id FROM <source> a ORDER BY 2, 1",
		"SELECT a.k, count(*) AS id FROM <from> WHERE <if> GROUP BY <group>",
		"(<select>) <setop> (<select>)",
	},
	"limit": {"LIMIT 3", "OFFSET 3"},
	"group": {"a.k", "1", "ROLLUP (a.k)"},
	"setop": {"UNION ALL", "EXCEPT", "INTERSECT"},
	"outputs": {
		"a.k, a.id", "a.k, a.id", "k, a.id", "b.k, a.id", "a.id AS k, a.k AS id", "<key> AS k, a.id", "DISTINCT a.k, a.id",
		"a.k, count(*) OVER () AS id", "a.k, (SELECT <aggregate> FROM <source> <alias> WHERE <on>) AS id",
		"1 AS k, (SELECT <aggregate> FROM <source> b WHERE b.k = <value>) AS id",
	},
	"aggregate": {"count(*)", "max(a.id)", "max(b.id)", "sum(id)"},
	"from": {
		"<source> a", "<source> a", "<source> a", "<source> a, <source> b", "<table> a(id, k, z)",
		"<source> a <join> <source> b ON <on>", "<source> a <join> <source> b ON <on>",
		"<source> a <join> <source> b USING (k)", "<source> a NATURAL <join> <source> b",
		"(<source> x <join> <source> y USING (k, id)) a",
		"<source> a <join> LATERAL (SELECT <value> AS k, id FROM <source> b WHERE <on>) b ON <on>",
		"<source> a <join> <source> b ON <on> <join> <source> d ON d.k = <value>",
	},
	"join":   {"JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"},
	"table":  {"t", "u"},
	"alias":  {"b", "b", "a"},
	"source": {"t", "t", "t", "u", "u", "u", "c", "(<select>)", "(<select>)", "(SELECT * FROM <table>)", "(SELECT * FROM (VALUES (<key>, 1), (<key>, 2)) x(k, id))"},
	"on":     {"a.k = b.k", "a.k = b.k", "b.k = a.k AND <if>", "b.k = <key>", "<if>", "a.id = b.k"},
	"if": {
		"a.k = <key>", "a.k = <key>", "a.k = <key>", "<column> = <value>", "<column> IN (<key>, <value>)", "<if> AND <if>",
		"(<if> OR <if>)", "NOT (<if>)", "<column> IS NULL", "(<column>, a.id) = (<value>, 1)", "<column> = ANY ('{1,2}')",
		"<column> IN (SELECT k FROM <source> <alias>)", "<column> IN (SELECT k FROM <source> <alias> WHERE <on>)",
		"NOT EXISTS (SELECT FROM <source> <alias> WHERE <on>)", "EXISTS (SELECT FROM <source> <alias> WHERE k = <value>)",
		"a.k = (SELECT k FROM <source> b WHERE <on> ORDER BY 1 LIMIT 1)",
	},
	"column": {"a.k", "a.k", "b.k", "k", "a.id"},
	"value":  {"<key>", "<column>"},
	"key":    {"1", "1", "1", "2", "3", "'4'::int", "-1", "NULL::int"},
}

var nonterminal = regexp.MustCompile(`<[a-z]+>`)

func generate(random *rand.Rand, text string, depth int) string {
	return nonterminal.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammar[strings.Trim(name, "<>")]
		return generate(random, choices[choose(depth > 6, 0, random.IntN(len(choices)))], depth+1)
	})
}

// effect is what a statement returned, and what the tables then held.
type effect struct {
	Count        int64
	Rows, Tables []string
}

// oracle has one schema with all rows, and one with each shard's.
type oracle struct {
	t       *testing.T
	conn    *pgconn.PgConn
	cluster *topology.Topology
}

func newOracle(t *testing.T) oracle {
	scratch := pgtest.NewScratch(t)
	scratch.InitDB("data")
	conn, err := pgconn.Connect(t.Context(), scratch.Serve("data", "fsync=off", "jit=off").URL)
	require.NoError(t, err)
	o := oracle{t, conn, shards(3)}
	for shard := -1; shard < len(o.cluster.Shards); shard++ {
		var keys []string
		for key := int64(-3); key < 1000; key++ {
			if shard < 0 || o.cluster.ShardOf(topology.HashInteger(key)) == shard {
				keys = append(keys, fmt.Sprint(key))
			}
		}
		pgtest.Query(t, conn, fmt.Sprintf(`CREATE SCHEMA "%[1]d"; SET search_path = "%[1]d";
			CREATE TABLE t (k int NOT NULL, id int, v int);
			CREATE TABLE u (id int, k bigint NOT NULL, w int);
			INSERT INTO t SELECT k, id FROM unnest('{%[2]s}'::int[]) k, generate_series(1, 2) id WHERE k IN (-1, 1, 2, 3, 5);
			INSERT INTO u SELECT id, k FROM unnest('{%[2]s}'::int[]) k, generate_series(1, 3) id WHERE k + id < 7 AND k NOT IN (0, 2);
			ANALYZE t, u`, shard, strings.Join(keys, ",")))
	}
	return o
}

// run adds to e what a statement does on one shard, or on all rows for -1.
func (o oracle) run(e *effect, shard int, sql string) error {
	results, err := o.conn.Exec(o.t.Context(), fmt.Sprintf(`BEGIN; SET search_path = "%d"; %s;
		SELECT k, t::text FROM "%[1]d".t UNION ALL SELECT k, 'u' || u::text FROM "%[1]d".u; ROLLBACK`, shard, sql)).ReadAll()
	if err != nil {
		pgtest.Query(o.t, o.conn, "ROLLBACK")
		return err
	}
	e.Count += results[2].CommandTag.RowsAffected()
	for _, row := range results[2].Rows {
		e.Rows = append(e.Rows, fmt.Sprintf("%s", row))
	}
	for _, row := range results[3].Rows {
		if key, _ := parseInteger(row[0], false); shard >= 0 && o.cluster.ShardOf(topology.HashInteger(key)) != shard {
			return fmt.Errorf("key %d was stored on shard %d", key, shard)
		}
		e.Tables = append(e.Tables, string(row[1]))
	}
	slices.Sort(e.Rows)
	slices.Sort(e.Tables)
	return nil
}

func TestRoutesGiveWhatOnePostgreSQLGives(t *testing.T) {
	o, p, random := newOracle(t), New(16<<20), rand.New(rand.NewPCG(*generatorSeed, 0))
	compared, refused := map[Target]int{}, 0
	for range *generated {
		var want, got effect
		sql := generate(random, "<statement>", 0)
		if o.run(&want, -1, sql) != nil {
			continue
		}
		route, err := routeSimple(p, testScope, o.cluster, sql)
		if err != nil {
			require.Equal(t, codeUnsupported, codeOf(err), sql)
			refused++
			continue
		}
		for shard := range o.cluster.Shards {
			chosen := route.Target == AllShards || slices.Contains(route.Shards, shard) || (route.Shards == nil && shard == route.Shard)
			require.NoError(t, o.run(&got, shard, choose(chosen, sql, "SELECT WHERE false")), sql)
		}
		require.Equal(t, want, got, "seed %d, %+v: %s", *generatorSeed, route, sql)
		compared[route.Target]++
	}
	t.Logf("compared by target: %v; refused: %d", compared, refused)
	require.Subset(t, slices.Collect(maps.Keys(compared)), []Target{OneShard, AnyShard, SomeShards, AllShards})
}

func TestAgreementWithPostgreSQL(t *testing.T) {
	conn := newOracle(t).conn
	t.Run("aggregates", func(t *testing.T) {
		names := pgtest.Value(t, conn, `SELECT string_agg(proname, ' ') FROM pg_proc WHERE prokind IN ('a', 'w')`)
		require.Equal(t, setOf(names), aggregateFunctions)
	})
	t.Run("integers", func(t *testing.T) {
		for _, text := range []string{
			"\v-0X_fF\f", "+0B1_0", "0O17", "017", "-0", "9223372036854775807", "-0x8000000000000000", "0x7fffffffffffffff",
		} {
			key, valid := parseInteger([]byte(text), false)
			require.True(t, valid, text)
			require.Equal(t, pgtest.Value(t, conn, "SELECT '"+text+"'::int8"), fmt.Sprint(key))
		}
	})
	t.Run("settings", func(t *testing.T) {
		for _, sql := range []string{
			`SET search_path = '$user', "A""b", 'user', abort, between, 5, ''`, "SET SCHEMA 'x y'", "SET datestyle = sql, dmy",
			"SET TIME ZONE -7", "SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE", "SET work_mem = 0x100", "SET XML OPTION DOCUMENT",
		} {
			plan := planOf(t, New(0), testScope, sql)
			want := pgtest.Value(t, conn, sql+"; SHOW "+plan.Name)
			require.Equal(t, want, pgtest.Value(t, conn, "RESET ALL; SELECT set_config('"+plan.Name+"', $v$"+plan.Value+"$v$, false)"))
		}
	})
}
