package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each query compares draws with each other, so that its answer is no matter of luck.
func testEachDrawIsMadeOnce(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE fares (k int PRIMARY KEY, price int); CREATE TABLE waiting (k int, place numeric);
		CREATE TABLE stickers (k bigserial PRIMARY KEY, name text, made timestamptz DEFAULT now(), n int DEFAULT 7); CREATE SEQUENCE turns_drawn`, "fares", "waiting", "stickers")
	w.must("INSERT INTO fares SELECT g, 100 FROM generate_series(1, 3000) g")
	w.same(lines(`
		SELECT avg(price) FILTER (WHERE random() < 0.5)::float8 FROM fares
		SELECT avg(CASE WHEN random() < 0.5 THEN price END)::float8 FROM fares
		SELECT array_position(array_agg(k) FILTER (WHERE random() < 0.5), NULL) FROM fares
		SELECT jsonb_object_agg(k, price) FILTER (WHERE random() < 0.5) IS NULL FROM fares
		SELECT array_agg(k ORDER BY random()) = array_agg(k ORDER BY random()) FROM fares
		SELECT count(*) FROM (SELECT floor(random() * 2), floor(random() * 2) FROM fares GROUP BY 1, 2) AS pairs
		SELECT stddev(random()) = stddev(random()), count(*) FILTER (WHERE random() < 2) FROM fares`)...)

	w.same(lines(`
		INSERT INTO stickers (name) VALUES (unnest(ARRAY['a', 'b', 'c'])) ON CONFLICT DO NOTHING RETURNING name, n
		INSERT INTO stickers VALUES (DEFAULT, unnest(ARRAY['d', 'e', 'f']), '2027-01-01', DEFAULT) RETURNING name, made, n
		INSERT INTO waiting VALUES (generate_series(1, 9), '1.5') RETURNING *
		INSERT INTO waiting SELECT g, generate_series(2, 2 + (random() / 3)::int) FROM generate_series(1, 9) g RETURNING *
		INSERT INTO waiting SELECT generate_series(1, 9), generate_series(1, 9) + floor(random()) RETURNING *
		SELECT count(*), count(DISTINCT k) FROM stickers`)...)
	keys := keysApart(w.cluster)
	w.cluster.refused(lines(keys.Replace(`
		INSERT INTO stickers (k, n, name) VALUES (KB, nextval('turns_drawn'), unnest(ARRAY['a', 'b']))
		INSERT INTO waiting SELECT g, row_number() OVER (ORDER BY random()) FROM generate_series(1, 99) g
		INSERT INTO waiting SELECT g, max(random()) OVER () FROM generate_series(1, 99) g
		INSERT INTO waiting SELECT generate_series(1, 99), max(random())
		INSERT INTO waiting SELECT generate_series(1, 9), unnest(array_shuffle('{1,2,3,4,5,6,7,8,9}'::int[]))`))...)
}

func testMergesRaiseNoErrorOfTheirOwn(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create("CREATE TABLE searches (k int PRIMARY KEY, g int, q tsquery, qs tsquery[])", "searches")
	w.must("SET client_min_messages = warning")
	w.must("INSERT INTO searches SELECT i, i % 3, q, ARRAY[q] FROM generate_series(1, 30) i, plainto_tsquery('english', CASE i WHEN 2 THEN 'the' ELSE 'rock' END) q")
	w.create(`CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false); CREATE TABLE cased (k int, c text COLLATE caseless)`, "cased")
	w.must("INSERT INTO cased SELECT i, CASE i % 2 WHEN 0 THEN 'a' ELSE 'A' END FROM generate_series(1, 20) i")
	w.create(`CREATE TYPE asked AS (amount numeric); CREATE TABLE asking (k int, price asked);
		CREATE FUNCTION is_spelled(asked, asked) RETURNS boolean IMMUTABLE RETURN $1 *= $2`, "asking")
	w.must("INSERT INTO asking SELECT i, ROW(round(1, i % 2))::asked FROM generate_series(1, 20) i")
	for _, group := range []string{"price HAVING price *= ROW(1.0)::asked", "price HAVING is_spelled(price, ROW(1.0))"} {
		assert.Empty(t, w.cluster.must("SELECT FROM (SELECT count(*) FROM asking GROUP BY "+group+") AS groups (n) WHERE n <> 20"), group)
	}
	w.same(`SELECT count(*) FROM (SELECT count(*) FROM cased GROUP BY c HAVING c = 'A' COLLATE "C") AS groups (n) WHERE n <> 20`)
	w.same(lines(`
		SELECT g, sum(k / g) FROM searches GROUP BY g HAVING g <> 0 AND count(*) > 1
		SELECT g, array_agg(k / g ORDER BY k) FROM searches WHERE k > 3 GROUP BY g HAVING g <> 0
		SELECT g, count(*) FROM searches GROUP BY ROLLUP (g) HAVING g IS NULL
		SELECT count(*) FROM searches HAVING false
		SELECT g, sum(k / g) FROM searches GROUP BY g HAVING g IN (1, 2) AND sum(k) > 0
		SELECT g, avg(k / g) FROM searches GROUP BY g HAVING NOT g = 0 OR g IS NULL
		SELECT g, max(k / g) FROM searches GROUP BY g HAVING abs(g) BETWEEN 1 AND 5
		SELECT g + 1, sum(k / g) FROM searches GROUP BY g + 1 HAVING g + 1 > 2 - 1
		SELECT k, sum(k / g) FROM searches s GROUP BY k HAVING s.g::bool
		SELECT g, count(DISTINCT k / g) FROM searches GROUP BY g HAVING g > (SELECT min(g) FROM searches)
		SELECT g, k % 2, sum(k / g) FROM searches GROUP BY g, ROLLUP (k % 2) HAVING g <> 0 AND k % 2 IS NULL
		SELECT sum(k / g) FROM searches HAVING current_setting('TimeZone') = ''
		SELECT g, sum(k / g) FROM searches GROUP BY g HAVING count(*) > 99
		SELECT bool_and(n = 20) IS NOT false FROM (SELECT count(*) FROM cased GROUP BY c HAVING ascii(c) = 97) AS groups (n)
		SELECT k % 2, sum(1 / (k % 2)) FROM cased GROUP BY c, 1 HAVING abs(k % 2) > 0 AND c IN ('a', 'b')
		SELECT g, CASE WHEN g <> 0 THEN (SELECT 6 / s.g) END, count(*) FROM searches s GROUP BY g
		SELECT k, g = 0 OR (SELECT 6 / s.g) > 3, rank() OVER (ORDER BY k) FROM searches s
		SELECT count(DISTINCT q), count(DISTINCT qs) FROM searches`)...)
	w.cluster.refused(lines(`
		SELECT (SELECT 6 / s.g) FROM searches s GROUP BY g HAVING min(g) > 0
		SELECT CASE WHEN min(g) > 0 THEN (SELECT 6 / s.g) END FROM searches s GROUP BY g`)...)
}
