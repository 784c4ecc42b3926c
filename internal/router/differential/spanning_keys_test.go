package differential

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

func testSpanningKeys(t *testing.T, s servers) {
	w := s.twins(t, "spanning_keys")
	w.create(`CREATE SCHEMA spanning_keys; CREATE TABLE buyers (id int PRIMARY KEY, mail text, region char(3), UNIQUE (mail, region));
		CREATE TABLE orders (id int PRIMARY KEY, k int, buyer bigint REFERENCES buyers, mail varchar(9), region char(3), FOREIGN KEY (mail, region) REFERENCES buyers (mail, region));
		CREATE TABLE tickets (k int, "order" int REFERENCES orders); CREATE TABLE disputes ("order" int REFERENCES orders ON DELETE RESTRICT)`, "orders", "tickets")
	w.script("TRUNCATE buyers CASCADE", `
		INSERT INTO buyers VALUES (1, 'a"\', 'x'), (2, 'b', 'y'), (3, NULL, NULL)
		INSERT INTO orders VALUES (1, KA, 1), (2, KB, 2), (3, KC, NULL) RETURNING id
		INSERT INTO orders VALUES (4, KB, 9999999999) RETURNING id
		INSERT INTO orders VALUES (4, KB, 7) ON CONFLICT DO NOTHING
		INSERT INTO orders VALUES (1, KB, 7) ON CONFLICT DO NOTHING
		INSERT INTO orders VALUES (4, KB, NULL, 'a"\', 'y')
		INSERT INTO orders VALUES (4, KB, NULL, 'a"\', 'x'), (5, KB, NULL, 'z', NULL)
		UPDATE buyers SET region = 'z' WHERE id = 1
		UPDATE orders SET buyer = 7 WHERE id = 2
		INSERT INTO tickets VALUES (KA, 1), (KC, 2)
		INSERT INTO tickets VALUES (KB, 9)
		DO 'BEGIN INSERT INTO tickets VALUES (KB, 9); END'
		INSERT INTO disputes VALUES (3)
		INSERT INTO disputes VALUES (9)
		DELETE FROM orders WHERE id = 3
		DELETE FROM orders WHERE k = KB
		UPDATE orders SET id = 20 WHERE id = 2
		DELETE FROM buyers WHERE id = 2
		DELETE FROM buyers WHERE id = 3
		TRUNCATE buyers
		BEGIN; DELETE FROM tickets WHERE k = KC; DELETE FROM orders WHERE id = 2; DELETE FROM buyers WHERE id = 2; COMMIT
		BEGIN; INSERT INTO buyers VALUES (8); INSERT INTO orders VALUES (8, KB, 8); INSERT INTO tickets VALUES (KC, 8); COMMIT`,
		"buyers", "orders", "tickets", "disputes")
	w.cluster.refused("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM buyers WHERE id = 8",
		"BEGIN; ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; DELETE FROM buyers WHERE id = 8",
		"DO 'BEGIN EXECUTE ''DELETE FROM '' || ''buyers''; END'")
	w.same("TABLE buyers")
}

func testSpanningActions(t *testing.T, s servers) {
	w := s.twins(t, "spanning_actions")
	w.create(`CREATE SCHEMA spanning_actions; CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE events (k int PRIMARY KEY);
		CREATE TABLE orders (id int PRIMARY KEY, k int REFERENCES events ON DELETE CASCADE, buyer int REFERENCES buyers ON DELETE CASCADE ON UPDATE CASCADE,
			replaces int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE tickets (k int, "order" int REFERENCES orders ON DELETE SET NULL ON UPDATE CASCADE, holder int DEFAULT 0 REFERENCES buyers ON DELETE SET DEFAULT ON UPDATE SET NULL)`,
		"events", "orders", "tickets")
	w.script(`TRUNCATE buyers, events CASCADE; INSERT INTO events VALUES (KA), (KB), (KC); INSERT INTO buyers SELECT generate_series(0, 5);
		INSERT INTO orders VALUES (1, KA, 1, NULL), (2, KB, 2, 1), (3, KC, 2, 2), (4, KB, 3, NULL), (5, KC, 4, NULL), (6, KA, 4, 5);
		INSERT INTO tickets VALUES (KA, 3, 1), (KC, 4, 3), (KB, 5, 5), (KB, 6, 5)`, `
		DELETE FROM buyers WHERE id = 1 RETURNING id
		TABLE orders
		DELETE FROM buyers WHERE id = 0
		UPDATE buyers SET id = 30 WHERE id = 3
		UPDATE orders SET id = 40 WHERE id = 4
		TABLE tickets
		DELETE FROM events WHERE k = KC`, "buyers", "orders", "tickets")
	w.cluster.refused("UPDATE orders SET id = 41, replaces = 40 WHERE id = 40")
	w.cluster.refused("DO 'BEGIN DELETE FROM buyers WHERE id = 30; END'", threeKeys(w.cluster).Replace("DO 'BEGIN DELETE FROM events WHERE k = KB; END'"))
	w.must(`CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM tickets WHERE k = OLD.k; RETURN NULL; END';
		CREATE TRIGGER watch AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION watch()`)
	w.cluster.refused("DELETE FROM buyers WHERE id = 30")
}

func testDeferredSpanningKeys(t *testing.T, s servers) {
	w := s.twins(t, "deferred_spanning")
	w.create(`CREATE SCHEMA deferred_spanning; CREATE TABLE orders (id int PRIMARY KEY, k int);
		CREATE TABLE tickets (k int, "order" int CONSTRAINT paid REFERENCES orders DEFERRABLE INITIALLY DEFERRED)`, "orders", "tickets")
	w.script("TRUNCATE orders CASCADE", `
		INSERT INTO tickets VALUES (KB, 1)
		BEGIN; INSERT INTO tickets VALUES (KB, 1); INSERT INTO orders VALUES (1, KC); COMMIT
		BEGIN; DELETE FROM orders; INSERT INTO orders VALUES (1, KA); COMMIT
		BEGIN
		DELETE FROM orders
		COMMIT
		INSERT INTO tickets VALUES (KB, 2); TRUNCATE tickets
		BEGIN; SAVEPOINT s; INSERT INTO tickets VALUES (KB, 2); ROLLBACK TO s; COMMIT
		BEGIN
		INSERT INTO tickets VALUES (KB, 2)
		SAVEPOINT s
		SET CONSTRAINTS paid IMMEDIATE
		ROLLBACK TO s
		INSERT INTO orders VALUES (2, KA)
		SET CONSTRAINTS ALL IMMEDIATE
		INSERT INTO tickets VALUES (KB, 3)
		ROLLBACK TO s
		COMMIT`, "orders", "tickets")
	w.refusedLines("INSERT INTO tickets VALUES (KA, 9); DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'; DELETE FROM tickets WHERE k = KA", "tickets")
	w.refusedLines("BEGIN; INSERT INTO tickets VALUES (KB, 9); DROP TABLE tickets", "tickets")
}

func testSpanningKeyDefinitions(t *testing.T, s servers) {
	w := s.twins(t, "key_definitions")
	w.must(`CREATE SCHEMA key_definitions; CREATE TABLE orders (id int PRIMARY KEY, k int);
		CREATE TABLE tickets (k int, "order" int REFERENCES orders ON DELETE CASCADE, other int);
		INSERT INTO orders SELECT n, n FROM generate_series(1, 30) n; INSERT INTO tickets SELECT n, 31 - n FROM generate_series(1, 30) n`)
	w.cluster.must("SELECT zoneproof.shard_table('tickets', 'k')")
	w.cluster.must("SELECT zoneproof.shard_table('orders', 'k')")
	w.script("UPDATE tickets SET other = k + 1", `
		ALTER TABLE tickets ADD CONSTRAINT f FOREIGN KEY (other) REFERENCES orders
		DO 'BEGIN ALTER TABLE tickets ADD CONSTRAINT f FOREIGN KEY (other) REFERENCES orders NOT VALID; END'
		ALTER TABLE tickets VALIDATE CONSTRAINT f
		UPDATE tickets SET other = NULL WHERE other = 31
		ALTER TABLE tickets VALIDATE CONSTRAINT f
		ALTER TABLE tickets ADD CONSTRAINT g FOREIGN KEY (other) REFERENCES orders
		SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'tickets'::regclass AND contype = 'f'
		ALTER TABLE tickets DROP CONSTRAINT f
		DELETE FROM orders WHERE id = 5
		ALTER TABLE tickets DROP CONSTRAINT g`, "orders", "tickets")
	w.noShardJudgesAlone()
	w.same("DELETE FROM orders WHERE id > 5", "TABLE tickets")
	w.must("CREATE TABLE events (k int PRIMARY KEY); INSERT INTO events SELECT generate_series(1, 30); ALTER TABLE tickets ADD FOREIGN KEY (k) REFERENCES events")
	w.cluster.must("SELECT zoneproof.shard_table('events', 'k')") // which gives that key back to PostgreSQL
	w.same("DELETE FROM events", "INSERT INTO tickets VALUES (31)", "DROP TABLE tickets; DELETE FROM orders")
}

// Each of these keys holds for all rows, though not for any one shard's.
func (w twins) noShardJudgesAlone() {
	const add, validate = "ALTER TABLE tickets ADD CONSTRAINT f FOREIGN KEY (other) REFERENCES orders NOT VALID", "VALIDATE CONSTRAINT f"
	const renamed = "ALTER TABLE orders RENAME TO sales; ALTER TABLE tickets ADD FOREIGN KEY (other) REFERENCES sales"
	w.create("CREATE TABLE pairs (k int, id int, PRIMARY KEY (k, id))", "pairs")
	w.must(`INSERT INTO pairs SELECT n, 31 - n FROM generate_series(1, 30) n`)
	w.cluster.refused(add+", "+validate, "DO 'BEGIN "+add+"; ALTER TABLE tickets "+validate+"; END'",
		"DO 'BEGIN "+add+"; ALTER TABLE tickets "+validate+"; EXCEPTION WHEN others THEN NULL; END'",
		"DO 'BEGIN "+renamed+"; END'", "DO 'BEGIN "+renamed+"; EXCEPTION WHEN SQLSTATE ''23503'' THEN NULL; END'",
		`DO 'BEGIN ALTER TABLE pairs DROP CONSTRAINT pairs_pkey, ADD PRIMARY KEY (id, k); ALTER TABLE tickets ADD FOREIGN KEY (k, "order") REFERENCES pairs; END'`)
	w.cluster.refused(`ALTER TABLE tickets ADD PRIMARY KEY ("order"), ADD FOREIGN KEY (k) REFERENCES tickets`)
	w.must(`CREATE TABLE home (id int PRIMARY KEY, n int); INSERT INTO home SELECT generate_series(1, 30)`)
	w.cluster.refused("DO 'BEGIN ALTER TABLE home RENAME TO away; ALTER TABLE tickets ADD FOREIGN KEY (k) REFERENCES away; END'")
	w.same("DO 'BEGIN ALTER TABLE home RENAME n TO m; ALTER TABLE home ADD FOREIGN KEY (m) REFERENCES home; EXCEPTION WHEN others THEN NULL; END'")
	w.same(`ALTER TABLE tickets ADD FOREIGN KEY ("order", k) REFERENCES pairs`, `ALTER TABLE tickets ADD FOREIGN KEY (k, other) REFERENCES pairs`,
		`DO 'BEGIN ALTER TABLE pairs RENAME TO couples; ALTER TABLE tickets ADD FOREIGN KEY (k, "order") REFERENCES couples; EXCEPTION WHEN duplicate_object THEN NULL; END'`,
		"INSERT INTO tickets VALUES (1, 1)", "DROP TABLE couples CASCADE")
}

func testSpanningKeyRaces(t *testing.T, s servers) {
	session := func() client { return s.patientSession(t, "key_races") }
	first, second, watcher := session(), session(), session()
	keys := threeKeys(first)
	first.must(`CREATE SCHEMA key_races; CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE orders (k int, buyer int REFERENCES buyers);
		SELECT zoneproof.shard_table('orders', 'k')`)
	const refer, remove = "INSERT INTO orders VALUES (KB, 1)", "DELETE FROM buyers"
	for _, race := range []struct{ open, then, end, want string }{
		{refer, remove, "COMMIT", "23503"}, {refer, remove, "ROLLBACK", ""}, {remove, refer, "COMMIT", "23503"}, {remove, refer, "ROLLBACK", ""},
	} {
		first.must("DELETE FROM orders; INSERT INTO buyers VALUES (1) ON CONFLICT DO NOTHING")
		first.must(keys.Replace("BEGIN; " + race.open))
		code := second.waiting(watcher, keys.Replace(race.then))
		first.must(race.end)
		assert.Equal(t, race.want, <-code, "%+v", race)
	}
}

func testGeneratedSpanning(t *testing.T, s servers) {
	w := s.twins(t, "generated_spanning")
	w.create(`CREATE SCHEMA generated_spanning; CREATE TABLE fans (id int PRIMARY KEY);
		CREATE TABLE sales (id int PRIMARY KEY, k int, code char(2) UNIQUE, fan int REFERENCES fans ON DELETE CASCADE ON UPDATE SET NULL);
		CREATE TABLE passes (k int, sale int REFERENCES sales ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)`, "sales", "passes")
	w.compareSpanning("spanning")
	w.compareSpanning("sourced_spanning")
}

func (w twins) compareSpanning(rule string) {
	const restoreEvery = 25
	t, random, counts := w.cluster.t, rand.New(rand.NewPCG(*seed, 0)), map[string]int{}
	for i := 0; i < *statements/20 && counts["different"] == 0; i++ {
		if i%restoreEvery == 0 {
			w.must(`DELETE FROM passes; DELETE FROM sales; DELETE FROM fans; INSERT INTO fans SELECT generate_series(1, 7);
				INSERT INTO sales VALUES (1, 1, 'a', 1), (2, 4, 'b', 2), (3, 6, NULL, 2), (4, 2, 'c', NULL); INSERT INTO passes VALUES (1, 1), (6, 2)`)
		}
		counts[w.compare(generate(random, rule), "fans", "sales", "passes")]++
	}
	t.Log(counts)
	assert.Less(t, counts["refused"], *statements/200)
}
