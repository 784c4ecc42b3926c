package differential

import "testing"

// Under a NOT VALID foreign key, a transaction answers only for its own rows, and for the parents that it removes.
func testOldOrphans(t *testing.T, s servers) {
	w := s.twins(t, "old_orphans")
	w.create(`CREATE SCHEMA old_orphans; CREATE TABLE orders (k int, id int PRIMARY KEY);
		CREATE TABLE tickets (k int, sale int, n int); CREATE TABLE notes (sale int, n int)`, "orders", "tickets")
	w.must(threeKeys(w.cluster).Replace("INSERT INTO orders VALUES (KC, 2); INSERT INTO tickets VALUES (KA, 1); INSERT INTO notes VALUES (3)"))
	w.script(`ALTER TABLE tickets ADD FOREIGN KEY (sale) REFERENCES orders DEFERRABLE INITIALLY DEFERRED NOT VALID;
		ALTER TABLE notes ADD FOREIGN KEY (sale) REFERENCES orders DEFERRABLE INITIALLY DEFERRED NOT VALID`, `
		INSERT INTO tickets VALUES (KB, 1, 1); DELETE FROM tickets WHERE k = KB
		INSERT INTO tickets VALUES (KA, 1, 1), (KB, 1, 1); DELETE FROM tickets WHERE n = 1
		INSERT INTO tickets VALUES (KA, 1, 2); UPDATE tickets SET sale = 2 WHERE n = 2
		INSERT INTO tickets VALUES (KB, 1, 1), (KC, 1, 3); DELETE FROM tickets WHERE n = 1
		INSERT INTO tickets VALUES (KB, 1, 3), (KC, 1, 1); DELETE FROM tickets WHERE n = 1
		INSERT INTO tickets VALUES (KB, 1, 1); UPDATE tickets SET n = 4 WHERE n = 1
		INSERT INTO tickets VALUES (KB, 1, 1); DELETE FROM tickets WHERE n IS NULL
		UPDATE tickets SET sale = 1 WHERE n = 2
		BEGIN; SAVEPOINT s; INSERT INTO tickets VALUES (KB, 1, 1); SAVEPOINT s; DELETE FROM tickets WHERE n = 1; ROLLBACK TO s; COMMIT
		INSERT INTO tickets VALUES (KB, 1, 1); INSERT INTO orders VALUES (KC, 1); DELETE FROM orders WHERE id = 1; DELETE FROM tickets WHERE n = 1
		INSERT INTO orders VALUES (KC, 1); DELETE FROM orders WHERE id = 1; INSERT INTO tickets VALUES (KB, 1, 1); DELETE FROM tickets WHERE n = 1
		INSERT INTO notes VALUES (3, 1); INSERT INTO tickets VALUES (KB, 2, 5); DELETE FROM notes WHERE n = 1
		INSERT INTO notes VALUES (3, 1)`, "orders", "tickets", "notes")
	t.Run("that is updated too", func(t *testing.T) {
		w.expectDifference(t, "deferred-check-blames-an-old-orphan",
			"INSERT INTO tickets VALUES (KB, 1, 1); DELETE FROM tickets WHERE n = 1; UPDATE tickets SET n = 0 WHERE n IS NULL", `"23503" in place of ""`)
	})
}
