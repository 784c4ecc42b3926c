package differential

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each of these would take what one shard sees or computes for the whole.
func testOneShardsView(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE piles (k int, n int, s text);
		CREATE FUNCTION twice(int) RETURNS SETOF int IMMUTABLE LANGUAGE sql AS 'VALUES ($1), (-$1)'`, "piles")
	w.must("INSERT INTO piles SELECT g, g % 3 FROM generate_series(1, 30) g")
	w.cluster.refused(lines(`
		DELETE FROM piles WHERE ctid = '(0,1)'
		SELECT count(DISTINCT ctid) FROM piles
		SELECT * FROM piles p WHERE p.ctid IN (SELECT min(q.ctid) FROM piles q GROUP BY q.n)
		SELECT DISTINCT ON (n) n, generate_series(1, 2) FROM piles ORDER BY n
		SELECT DISTINCT ON (n) n, twice(k) FROM piles ORDER BY n, k
		INSERT INTO piles SELECT g, 0, (SELECT gen_random_uuid()) FROM generate_series(1, 9) g
		INSERT INTO piles SELECT g, generate_series(1, random(1, 3)) FROM generate_series(1, 9) g LIMIT 9`)...)
	w.same("DELETE FROM piles WHERE k = 7 AND ctid IN (SELECT ctid FROM piles WHERE k = 7 LIMIT 1)", "SELECT k, twice(k) FROM piles ORDER BY k LIMIT 21")
}

func testOtherSpellings(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE bought (k int, id int, buyer int, placed timestamp, plain text, icu text COLLATE "und-x-icu")`, "bought")
	w.must("INSERT INTO bought SELECT g % 7, g, g % 3, timestamp '2026-01-01' + g * interval '1 hour', 'a', 'B' FROM generate_series(1, 60) g")
	w.same(lines(`
		SELECT DISTINCT ON (buyer) * FROM bought b ORDER BY b.buyer, b.id DESC
		SELECT DISTINCT ON (b.buyer) id FROM bought b ORDER BY buyer DESC, id, b.buyer
		SELECT DISTINCT ON (3) * FROM bought b ORDER BY b.buyer, id
		SELECT DISTINCT ON (k, buyer, b.k) id FROM bought b ORDER BY b.buyer, buyer, b.k, id
		SELECT DISTINCT ON (date(placed)) *, placed::date AS day FROM bought ORDER BY day, id DESC
		SELECT DISTINCT ON (buyer, k) b.buyer FROM bought b ORDER BY b.buyer
		SELECT DISTINCT ON (count(b.id)) count(*), k FROM bought b GROUP BY k ORDER BY count(id), k
		SELECT min(plain COLLATE "default") < min(icu), min(length(plain COLLATE "C")::text || 'a') < '1' || min(icu) FROM bought
		SELECT plain COLLATE "default" < min(icu) FROM bought GROUP BY plain COLLATE "default"
		SELECT string_agg(plain COLLATE "default", '') < min(icu) FROM bought
		SELECT array_agg(r) = array_agg(r ORDER BY r) FROM (SELECT *, to_json(k), random() + 0 * k AS r FROM bought b ORDER BY random() + 0 * b.k LIMIT 20) x
		SELECT plain COLLATE "default" FROM bought UNION SELECT icu FROM bought ORDER BY 1 LIMIT 1
		SELECT icu, 1 FROM bought EXCEPT SELECT plain COLLATE "default", NULL FROM bought UNION ALL (SELECT 'a' COLLATE "C", '2' FROM bought LIMIT 1) ORDER BY 1
		SELECT nullif(b.buyer, 0) * nullif(b.id % 2, 0), cardinality(array_agg(k)) FROM bought b GROUP BY nullif(buyer, 0) * nullif(id % 2, 0) ORDER BY 1
		UPDATE bought SET plain = CASE WHEN id % 2 = 0 THEN plain END, placed = CASE WHEN id % 2 = 1 THEN placed END
		SELECT b.plain || b.placed IS NULL, cardinality(array_agg(k)) FROM bought b GROUP BY plain || placed
		DELETE FROM bought WHERE id IN (SELECT DISTINCT ON (buyer) b.id FROM bought b ORDER BY b.buyer, b.id)`)...)
}

// A handler that caught a refusal would let the statement succeed without its effect.
func testHandlers(t *testing.T, s servers) {
	w := s.twins(t, "public")
	keys := keysApart(w.cluster)
	w.create(`CREATE TABLE caught (k int, n bigint); CREATE TABLE tickets (k int, id serial); CREATE SEQUENCE lone;
		CREATE FUNCTION define() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TABLE made AS SELECT 1; EXCEPTION WHEN others THEN END'`, "caught", "tickets")
	w.must(keys.Replace("INSERT INTO caught VALUES (KA, 1), (KB, 2); CREATE UNIQUE INDEX ON tickets (k)"))
	caught := func(sql string) string {
		return keys.Replace("DO $$ BEGIN " + sql + "; EXCEPTION WHEN others THEN END $$")
	}
	w.cluster.refused("SELECT define()",
		caught("INSERT INTO caught VALUES (KB + 0)"),
		caught("INSERT INTO caught VALUES (KB, nextval('lone'))"),
		keys.Replace("DO $$ BEGIN INSERT INTO caught VALUES (KB, nextval('lone')); EXCEPTION WHEN no_data OR data_exception THEN END $$"),
		caught("ALTER TABLE caught ADD UNIQUE (n) DEFERRABLE"),
		caught("ALTER TABLE caught ADD FOREIGN KEY (n) REFERENCES tickets (k)"))
	w.same(caught("INSERT INTO caught VALUES (KB, 1 / 0)"), caught("INSERT INTO caught VALUES (KB, 0 * nextval('tickets_id_seq'))"),
		caught("CREATE TABLE caught ()"), "TABLE caught")
}

func testSessionState(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.must("SET timezone = 'Asia/Tokyo'; SET app.tenant = 'a'; CREATE SEQUENCE drawn; PREPARE zero (float8) AS SELECT $1")
	w.must("CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('drawn')$$")
	w.same("SELECT pg_try_advisory_lock(1), timestamptz '2020-01-01 20:00Z'::date", "SELECT pg_try_advisory_lock('drawn'::regclass::int)",
		"SELECT pg_advisory_unlock_all()", "SELECT * FROM set_config('app.tenant', 'b', false) WITH ORDINALITY", "EXECUTE zero(-0.0)")
	w.must("DECLARE held CURSOR WITH HOLD FOR SELECT draw()")
	w.cluster.refused(lines(`
		SELECT pg_advisory_lock(hashtext(current_setting('app.tenant', true)))
		SELECT pg_advisory_lock(hashtext(current_date::text))
		SELECT pg_advisory_lock(1), pg_backend_pid()
		BEGIN; CREATE TABLE fresh (); SELECT pg_advisory_lock(to_regclass('fresh')::int)
		BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT draw() FROM generate_series(1, 9)
		BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT nextval('drawn') FROM generate_series(1, 9)
		SET LOCAL extra_float_digits = 0; DECLARE c BINARY CURSOR WITH HOLD FOR SELECT 0.1::float8 + 0.2; FETCH c`)...)
	assert.Equal(t, [][]string{{"2"}}, w.cluster.must("SELECT nextval('drawn')"))
	testCurrvalInCode(w)
}

func testCurrvalInCode(w twins) {
	w.create(`CREATE TABLE recalled (k serial, id serial);
		CREATE FUNCTION recall() RETURNS bigint LANGUAGE sql AS $$SELECT currval('recalled_id_seq')$$;
		CREATE FUNCTION store(key int) RETURNS bool LANGUAGE sql AS 'INSERT INTO recalled VALUES (key); SELECT recall() = max(id) FROM recalled WHERE k = key';
		CREATE FUNCTION recall_key() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM currval('recalled_k_seq'); RETURN NULL; END$$`, "recalled")
	w.same("SELECT store(4)")
	w.cluster.refused(keysApart(w.cluster).Replace("BEGIN; INSERT INTO recalled VALUES (KA); INSERT INTO recalled VALUES (KB); SELECT recall()"))
	w.must("CREATE TRIGGER recall AFTER INSERT ON recalled FOR EACH ROW EXECUTE FUNCTION recall_key()")
	w.cluster.refused("INSERT INTO recalled DEFAULT VALUES")
}
