package differential

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// A global index on any table makes a node run deferred triggers just before the commit.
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

	t.Run("a foreign key that one mends", func(t *testing.T) {
		const sql = "INSERT INTO youngsters VALUES (20); INSERT INTO births VALUES (20)"
		require.Equal(t, "23503", w.stock.do(request{sql: sql}).Code)
		var wrong error
		if code := w.cluster.do(request{sql: sql}).Code; code != "23503" {
			wrong = fmt.Errorf("it gave %q, not 23503", code)
		}
		knownbug.Expect(t, "bug-deferred-trigger-fires-early", wrong)
	})
	t.Run("a trigger that one fires", func(t *testing.T) {
		const sql = "INSERT INTO transfers VALUES (1)"
		w.stock.must(sql)
		knownbug.Expect(t, "bug-deferred-trigger-fires-early", w.cluster.conn.Exec(t.Context(), sql).Close())
	})
}
