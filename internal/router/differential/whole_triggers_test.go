package differential

import "testing"

// A trigger that is for a whole statement, or sees all its rows, can't fire on each shard.
func testWholeTriggers(t *testing.T, s servers) {
	w := s.twins(t, "whole_triggers")
	w.create(`CREATE SCHEMA whole_triggers; CREATE TABLE carts (k int, n int);
		CREATE TABLE parents (k int, id int, n int, PRIMARY KEY (k, id)) PARTITION BY LIST (k); CREATE TABLE rest PARTITION OF parents DEFAULT;
		CREATE TABLE children (k int, id int, FOREIGN KEY (k, id) REFERENCES parents ON UPDATE CASCADE);
		CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF (SELECT count(*) FROM batch) > 1 THEN RAISE ''too many''; END IF; RETURN NULL; END';
		CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.id := 7; RETURN new; END'`, "carts", "parents", "children")
	w.must(`CREATE TRIGGER i AFTER INSERT ON carts REFERENCING NEW TABLE batch FOR EACH ROW EXECUTE FUNCTION cap();
		CREATE TRIGGER u AFTER UPDATE ON carts REFERENCING NEW TABLE batch FOR EACH ROW EXECUTE FUNCTION cap();
		CREATE TRIGGER d AFTER DELETE ON carts REFERENCING OLD TABLE batch FOR EACH ROW EXECUTE FUNCTION cap();
		CREATE TRIGGER u AFTER UPDATE ON children REFERENCING NEW TABLE batch EXECUTE FUNCTION cap()`)
	const upsert = "\nINSERT INTO parents VALUES (KA, 1), (KB, 1) ON CONFLICT (k, id) DO UPDATE SET "
	w.script(`TRUNCATE carts, parents, children; INSERT INTO parents VALUES (KA, 1), (KB, 1); INSERT INTO children VALUES (KA, 1), (KB, 1)`, `
		INSERT INTO carts VALUES (KA), (KA)
		UPDATE parents SET n = 3
		INSERT INTO carts VALUES (KA)
		INSERT INTO carts VALUES (KB)`+upsert+"n = 1", "carts", "parents", "children")
	w.refusedLines(`INSERT INTO carts VALUES (KA), (KB)
		INSERT INTO carts SELECT k FROM parents
		INSERT INTO carts SELECT KA + KB - k FROM parents
		UPDATE carts SET n = 1
		UPDATE parents SET id = 5
		DELETE FROM carts`+upsert+"id = 5", "carts", "children")
	w.must("CREATE TRIGGER renumber BEFORE UPDATE ON rest FOR EACH ROW EXECUTE FUNCTION renumber()")
	w.refusedLines("UPDATE parents SET n = 2"+upsert+"n = 2", "children")

	w.create(`CREATE TABLE texts (k int, body text, words tsvector, PRIMARY KEY (k, words));
		CREATE TABLE quotes (k int, words tsvector, FOREIGN KEY (k, words) REFERENCES texts ON UPDATE CASCADE)`, "texts", "quotes")
	w.must(`CREATE TRIGGER words BEFORE UPDATE ON texts FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.simple', body);
		CREATE TRIGGER u AFTER UPDATE ON quotes REFERENCING NEW TABLE batch EXECUTE FUNCTION cap()`)
	w.refusedLines("UPDATE texts SET body = 'new'", "quotes")
}
