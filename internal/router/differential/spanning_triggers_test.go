package differential

import "testing"

// PostgreSQL fires a statement's trigger once for all the rows that its actions change.
func testActionsBeforeWholeTriggers(t *testing.T, s servers) {
	w := s.twins(t, "whole_actions")
	w.create(`CREATE SCHEMA whole_actions; CREATE TABLE events (k int, id int PRIMARY KEY);
		CREATE TABLE plans (id int PRIMARY KEY REFERENCES events ON UPDATE CASCADE ON DELETE CASCADE, spare int REFERENCES events ON DELETE CASCADE);
		CREATE TABLE steps (id int REFERENCES plans ON UPDATE CASCADE ON DELETE CASCADE);
		CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT count(*) FROM batch) > 1 THEN RAISE 'too many'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER moved AFTER UPDATE ON steps REFERENCING NEW TABLE AS batch FOR EACH STATEMENT EXECUTE FUNCTION cap();
		CREATE TRIGGER gone AFTER DELETE ON steps REFERENCING OLD TABLE AS batch FOR EACH STATEMENT EXECUTE FUNCTION cap()`, "events")
	w.script(`INSERT INTO events VALUES (KA, 1), (KB, 2), (KC, 3), (KA, 4); INSERT INTO plans VALUES (1, NULL), (2, NULL), (3, NULL), (4, 3);
		INSERT INTO steps SELECT id FROM plans`, `
		UPDATE events SET id = 11 WHERE id = 1
		DELETE FROM events WHERE id IN (11, 2)`, "events", "steps")
	w.refusedLines("UPDATE events SET id = id + 20 WHERE id IN (11, 2)\nDELETE FROM events WHERE id = 3", "events", "steps")

	// No update of these columns cascades.
	w.must(`CREATE TABLE bills (id int PRIMARY KEY, made_at int REFERENCES events ON DELETE SET NULL, paid_at int REFERENCES events ON DELETE SET NULL);
		CREATE TABLE items (bill int REFERENCES bills ON UPDATE CASCADE ON DELETE SET NULL);
		CREATE TRIGGER moved AFTER UPDATE ON items REFERENCING NEW TABLE AS batch FOR EACH STATEMENT EXECUTE FUNCTION cap()`)
	w.must("DROP TABLE plans, steps")
	w.must("INSERT INTO bills VALUES (1, 3, 3), (2, 4, 4); INSERT INTO items VALUES (1), (1), (2), (2)")
	w.each("DELETE FROM events WHERE id = 3", "SELECT * FROM bills ORDER BY id")
	w.must("ALTER TABLE items DROP CONSTRAINT items_bill_fkey, ADD FOREIGN KEY (bill) REFERENCES bills ON DELETE SET NULL")
	w.each("DELETE FROM events WHERE id = 4", "SELECT * FROM bills ORDER BY id")
}

// PostgreSQL runs deferred checks and deferred triggers in the order in which they were queued.
func testDeferredTriggersThatMend(t *testing.T, s servers) {
	w := s.twins(t, "deferred_mends")
	w.create(`CREATE SCHEMA deferred_mends; CREATE TABLE buyers (id int PRIMARY KEY); CREATE TABLE signups (buyer int); CREATE TABLE purges (k int);
		CREATE TABLE orders (k int, buyer int REFERENCES buyers INITIALLY DEFERRED);
		CREATE FUNCTION sign_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO buyers VALUES (NEW.buyer); RETURN NULL; END';
		CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM orders WHERE k = NEW.k; RETURN NULL; END';
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER sign_up AFTER INSERT ON signups INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sign_up();
		CREATE CONSTRAINT TRIGGER purge AFTER INSERT ON purges INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION purge();
		CREATE CONSTRAINT TRIGGER pass AFTER INSERT ON buyers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass()`, "orders", "purges")
	w.script("INSERT INTO buyers VALUES (2); INSERT INTO orders VALUES (KC, 2)", `
		INSERT INTO buyers VALUES (9); INSERT INTO orders VALUES (KB, 1)
		INSERT INTO orders VALUES (KB, 2); INSERT INTO signups VALUES (3); INSERT INTO purges VALUES (KB)
		BEGIN; INSERT INTO signups VALUES (4); INSERT INTO orders VALUES (KB, 4); SET CONSTRAINTS ALL IMMEDIATE; COMMIT
		BEGIN; INSERT INTO orders VALUES (KB, 5); INSERT INTO signups VALUES (5); SET CONSTRAINTS sign_up IMMEDIATE; COMMIT
		BEGIN; INSERT INTO orders VALUES (KB, 5); INSERT INTO signups VALUES (6); SET CONSTRAINTS ALL IMMEDIATE; COMMIT`, "buyers", "orders")
	w.refusedLines(`INSERT INTO signups VALUES (1); INSERT INTO orders VALUES (KB, 1)
		INSERT INTO purges VALUES (KC); DELETE FROM buyers WHERE id = 2
		BEGIN; INSERT INTO orders VALUES (KB, 1); INSERT INTO signups VALUES (1); SET CONSTRAINTS ALL IMMEDIATE`, "buyers", "orders")
}

// PostgreSQL takes an action between the parent's BEFORE and AFTER triggers.
func testActionsBesideSettings(t *testing.T, s servers) {
	w := s.twins(t, "flagged_actions")
	w.create(`CREATE SCHEMA flagged_actions; CREATE TABLE orders (k int, id int PRIMARY KEY); CREATE TABLE tickets (k int, sale int REFERENCES orders ON DELETE CASCADE);
		CREATE FUNCTION flag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.deleting', TG_ARGV[0], true); RETURN OLD; END $$;
		CREATE FUNCTION guard() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN IF current_setting('app.deleting', true) = 'on' THEN RETURN OLD; END IF; RETURN NULL; END $$;
		CREATE TRIGGER a BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION flag('on');
		CREATE TRIGGER z AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION flag('off')`, "orders", "tickets")
	w.script("INSERT INTO orders VALUES (KB, 1), (KB, 2); INSERT INTO tickets VALUES (KB, 1), (KB, 2)", "DELETE FROM orders WHERE k = KB AND id = 1", "tickets")
	w.must("CREATE TRIGGER guard BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION guard()")
	w.refusedLines("DELETE FROM orders WHERE k = KB", "orders", "tickets")

	w.must("DROP TRIGGER guard ON tickets; ALTER TABLE tickets ADD CHECK (sale IS NOT NULL OR current_setting('app.deleting', true) = 'on')")
	w.must("CREATE DOMAIN flagged AS int CHECK (VALUE IS NOT NULL OR current_setting('app.deleting', true) = 'on'); CREATE DOMAIN nested AS flagged")
	for _, check := range []string{"CHECK (sale IS NOT NULL OR current_setting('app.deleting', true) = 'on')", "twin nested GENERATED ALWAYS AS (sale) STORED"} {
		w.must("CREATE TABLE notes (sale int REFERENCES orders ON DELETE SET NULL, " + check + ")")
		w.must("INSERT INTO notes VALUES (2)")
		w.refusedLines("DELETE FROM orders WHERE k = KB", "orders", "notes")
		w.must("DROP TABLE notes")
	}
	w.must("CREATE TABLE notes (sale int CHECK (sale > 0) REFERENCES orders ON DELETE SET NULL)")
	w.script("INSERT INTO notes VALUES (2)", "DELETE FROM orders WHERE k = KB", "tickets", "notes")
}

func testDDLBeforePendingChecks(t *testing.T, s servers) {
	w := s.twins(t, "pending_checks")
	w.create(`CREATE SCHEMA pending_checks; CREATE TABLE buyers (k int, id int PRIMARY KEY); CREATE TABLE orders (buyer int REFERENCES buyers INITIALLY DEFERRED);
		CREATE SCHEMA idle_tenant; CREATE TABLE idle_tenant.orders (buyer int REFERENCES buyers INITIALLY DEFERRED)`, "buyers")
	w.script("INSERT INTO buyers VALUES (KB, 1)", `
		INSERT INTO orders VALUES (1); SET LOCAL search_path = idle_tenant, pending_checks; ALTER TABLE orders ADD note text
		INSERT INTO orders VALUES (1); ALTER TABLE orders ADD note text
		INSERT INTO orders VALUES (1); DO 'BEGIN CREATE TYPE state AS ENUM (); END'`, "orders", "idle_tenant.orders")
	w.refusedLines("INSERT INTO orders VALUES (1); DO 'BEGIN ALTER TABLE orders ADD note text; END'", "orders")
}
