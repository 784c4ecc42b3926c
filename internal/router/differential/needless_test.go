package differential

import "testing"

func testHooksThatCannotRun(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE capped (k int, id int, buyer int, total int, doubled int GENERATED ALWAYS AS (2 * total) STORED, PRIMARY KEY (k, id));
		CREATE TABLE dues (id int)`, "capped")
	w.must(`INSERT INTO capped SELECT g / 4, g, g % 5, g FROM generate_series(4, 43) g; INSERT INTO dues VALUES (8), (24);
		CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT (SELECT count(*) FROM capped WHERE buyer = new.buyer) < 9; RETURN NULL; END';
		CREATE TRIGGER cap AFTER UPDATE OF buyer OR DELETE ON capped FOR EACH ROW EXECUTE FUNCTION cap();
		CREATE POLICY known ON dues USING (true) WITH CHECK (EXISTS (SELECT FROM capped WHERE capped.id = dues.id));
		ALTER TABLE dues ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	w.sameInOrder(lines(`
		UPDATE capped SET total = 0 WHERE k = 2
		UPDATE capped SET (total, id) = (1, id)
		INSERT INTO capped VALUES (2, 8) ON CONFLICT (k, id) DO UPDATE SET total = 2
		SELECT sum(doubled) FROM capped
		SELECT * FROM dues ORDER BY 1 FOR UPDATE
		DELETE FROM dues WHERE id = 8 RETURNING *`)...)
	w.cluster.refused(lines(`
		UPDATE capped SET buyer = 0 WHERE k = 2
		UPDATE capped SET (total, buyer) = (0, 0) WHERE k = 2
		WITH first AS (UPDATE capped SET total = 0 WHERE k = 2 AND id = 8) UPDATE capped SET buyer = 0 WHERE k = 2 AND id = 9
		INSERT INTO capped VALUES (2, 8) ON CONFLICT (k, id) DO UPDATE SET buyer = 0
		MERGE INTO capped USING (SELECT) one ON k = 2 WHEN MATCHED THEN UPDATE SET buyer = 0
		DELETE FROM capped WHERE k = 2
		ALTER TABLE capped RENAME buyer TO was; UPDATE capped SET was = 0 WHERE k = 2
		CREATE TRIGGER derived AFTER UPDATE OF doubled ON capped FOR EACH ROW EXECUTE FUNCTION cap(); UPDATE capped SET total = 0 WHERE k = 2
		ALTER TABLE capped ADD FOREIGN KEY (k, buyer) REFERENCES capped ON UPDATE CASCADE NOT VALID; UPDATE capped SET id = -id WHERE k = 2
		INSERT INTO dues VALUES (24)
		UPDATE dues SET id = 8`)...)
}

func testFunctionsThatOnlyCompute(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE nets (k int, net int); CREATE SEQUENCE net_numbers;
		CREATE FUNCTION gross(net int) RETURNS int LANGUAGE sql AS 'SELECT net * 6 / 5';
		CREATE FUNCTION triangle(n int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN n + triangle(n - 1) ELSE 0 END; END';
		CREATE FUNCTION dice() RETURNS float8 LANGUAGE plpgsql AS 'BEGIN RETURN random(); END';
		CREATE FUNCTION numbered() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('net_numbers')$$;
		CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM nets';
		CREATE FUNCTION counted_deep(n int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN counted_deep(n - 1) ELSE counted() END; END';
		CREATE FUNCTION newest_table() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT max(relpages) FROM pg_class';
		CREATE FUNCTION sets_net(n int) RETURNS text LANGUAGE sql AS $$SELECT set_config('app.n', n::text, false)$$`, "nets")
	w.must("INSERT INTO nets SELECT g, g FROM generate_series(1, 30) g")
	w.sameInOrder(lines(`
		SELECT gross(net), triangle(net) FROM nets WHERE net = 12
		SELECT gross(net) % 3, triangle(count(*)::int), sum(triangle(net)) FROM nets GROUP BY 1 ORDER BY 1
		UPDATE nets SET net = gross(net) WHERE triangle(k) > 9
		INSERT INTO nets VALUES (31, gross(5)), (32, gross(10)), (33, triangle(3)), (34, triangle(4))
		SELECT k FROM nets ORDER BY gross(net) DESC, k LIMIT 5
		SELECT count(DISTINCT dice()), count(DISTINCT (SELECT dice())) FROM nets
		SELECT count(DISTINCT thrown) FROM nets, dice() AS thrown`)...)
	w.cluster.refused("SELECT numbered() FROM nets", "SELECT counted_deep(2) FROM nets", "SELECT newest_table() FROM nets", "SELECT sets_net(k) FROM nets")

	// None of these is called by the name of a volatile function.
	w.must(`CREATE FUNCTION steady_dice() RETURNS float8 STABLE LANGUAGE plpgsql AS 'BEGIN RETURN dice(); END';
		CREATE FUNCTION steady_gross(net int) RETURNS int STABLE LANGUAGE sql AS 'SELECT gross(net)';
		CREATE FUNCTION given_dice(thrown float8 DEFAULT random()) RETURNS float8 IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN thrown; END';
		CREATE FUNCTION throw(int) RETURNS float8 LANGUAGE sql AS 'SELECT dice()'; CREATE OPERATOR ### (FUNCTION = throw, RIGHTARG = int);
		CREATE FUNCTION luck(nets) RETURNS float8 LANGUAGE sql AS 'SELECT dice()'; CREATE TYPE lot AS (drawn float8);
		CREATE FUNCTION draw_lot(int) RETURNS lot LANGUAGE sql AS 'SELECT dice()'; CREATE CAST (int AS lot) WITH FUNCTION draw_lot;
		CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; RETURN c; END'`)
	for _, dice := range []string{"given_dice()", "### 1", "(1::lot).drawn"} {
		w.sameInOrder("SELECT count(DISTINCT (SELECT "+dice+")) FROM nets", "SELECT avg(CASE WHEN "+dice+" < 0.5 THEN 1 END) FROM nets, generate_series(1, 99)")
		w.cluster.refused("UPDATE nets SET net = (SELECT "+dice+")", "INSERT INTO nets SELECT g, 0 FROM generate_series(1, 99) g WHERE "+dice+" < 0.5 ON CONFLICT DO NOTHING")
	}
	w.sameInOrder("SELECT avg(CASE WHEN nets.luck < 0.5 THEN 1 END), avg(CASE WHEN (nets).luck < 0.5 THEN 1 END) FROM nets, generate_series(1, 99)",
		"SELECT sum(steady_gross(net)) FROM nets")
	w.cluster.refused("SELECT k FROM nets WHERE steady_dice() < 0.5", "SELECT opened() FROM nets")
}

func testCodeThatReadsTheTimeOnSeveralShards(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE sales (k int, opens timestamptz DEFAULT now()); CREATE TABLE sales_log (at timestamptz DEFAULT now());
		CREATE TABLE sales_days (day date DEFAULT CURRENT_DATE);
		CREATE VIEW opening AS SELECT k, now() AS at FROM sales WHERE opens <= now();
		CREATE VIEW openings AS SELECT count(*), now() AS at FROM sales WHERE opens = now();
		CREATE VIEW opening_by_keyword AS SELECT k FROM sales WHERE opens <= CURRENT_TIMESTAMP;
		CREATE FUNCTION is_new(timestamptz) RETURNS boolean STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 = now(); END';
		CREATE FUNCTION by_keyword() RETURNS timestamptz STABLE LANGUAGE sql AS 'SELECT CURRENT_TIMESTAMP';
		CREATE FUNCTION run_text(command text, at timestamptz DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command USING at; END'`, "sales")
	opens := "BEGIN; INSERT INTO sales VALUES " + w.cluster.must("SELECT string_agg('(' || k || ')', ',') FROM generate_series(1, 20) k WHERE zoneproof.shard_of(k) > 0")[0][0]
	w.sameInOrder(lines(opens + `
		SELECT run_text('INSERT INTO sales_log VALUES ($1)', now())
		SELECT at = now() FROM sales_log
		SELECT k, at = now() FROM opening ORDER BY 1
		SELECT count, at = now() FROM openings
		SELECT count(*) FROM sales WHERE is_new(opens)
		COMMIT
		SELECT count(*), count(DISTINCT at), bool_and(at = statement_timestamp()) FROM opening
		SELECT 1; COMMIT; SELECT at = statement_timestamp() FROM opening`)...)
	w.same("SELECT count(*), count(DISTINCT at) FROM opening")
	w.cluster.refused("TABLE opening_by_keyword")
	for _, command := range []string{"INSERT INTO sales_days DEFAULT VALUES", "SELECT by_keyword()", "SELECT timestamptz ''now''", "DO ''BEGIN END''"} {
		w.cluster.must(opens)
		w.cluster.refused("SELECT run_text('" + command + "')")
	}
	w.must("DROP FUNCTION run_text")
}
