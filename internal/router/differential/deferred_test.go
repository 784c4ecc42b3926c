package differential

import "testing"

// With a global index on any table, a commit waits for entries after its deferred triggers.
func testDeferredBesideAnIndex(t *testing.T, s servers) {
	w := s.twins(t, "public")
	w.create(`CREATE TABLE elders (k int PRIMARY KEY, n int); CREATE TABLE births (k int); CREATE TABLE postings (k int, amount int); CREATE TABLE transfers (k int)`,
		"elders", "births", "postings", "transfers")
	w.create(`CREATE TABLE youngsters (k int REFERENCES elders DEFERRABLE INITIALLY DEFERRED);
		CREATE FUNCTION add_both() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO youngsters VALUES (NEW.k); INSERT INTO elders SELECT NEW.k, 7 WHERE NEW.k > 0; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER add_both AFTER INSERT ON births INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_both();
		CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN IF (SELECT sum(amount) FROM postings WHERE k = NEW.k) <> 0 THEN RAISE check_violation; END IF; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON postings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
		CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO postings VALUES (NEW.k, 1); INSERT INTO postings VALUES (NEW.k, -1); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER post AFTER INSERT ON transfers INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post()`, "youngsters")
	w.cluster.must("SELECT zoneproof.global_index('elders', 'n')")
	defer w.cluster.must("DROP TABLE elders, births, postings, transfers, youngsters")
	w.each("INSERT INTO births VALUES (1)", "INSERT INTO births SELECT generate_series(2, 9)", "INSERT INTO births VALUES (-1)", "SELECT k FROM elders WHERE n = 7")
	w.each(
		"INSERT INTO youngsters VALUES (20); INSERT INTO births VALUES (20)", // the foreign key is checked before the trigger mends it
		"INSERT INTO transfers VALUES (1)",                                   // one trigger sets off another
		"SET CONSTRAINTS balanced IMMEDIATE; INSERT INTO transfers VALUES (2)",
		"INSERT INTO transfers SELECT generate_series(3, 9)", "TABLE postings")
}
