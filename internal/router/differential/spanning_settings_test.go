package differential

import (
	"fmt"
	"testing"
)

func testKeysUnderAnotherEncoding(t *testing.T, s servers) {
	w := s.twins(t, "encoded_keys")
	w.create(`CREATE SCHEMA encoded_keys; CREATE TABLE towns (k int, name text PRIMARY KEY); CREATE TABLE halls (k int, town text REFERENCES towns);
		CREATE FUNCTION found(int, text) RETURNS void LANGUAGE sql SET client_encoding = LATIN1 AS 'INSERT INTO towns VALUES ($1, $2)';
		CREATE FUNCTION raze(int) RETURNS void LANGUAGE sql SET client_encoding = LATIN1 AS 'DELETE FROM towns WHERE k = $1'`, "towns", "halls")
	keys := threeKeys(w.cluster)
	w.must(keys.Replace("INSERT INTO towns VALUES (KA, 'Köln'); INSERT INTO halls VALUES (KB, 'Köln')"))
	w.same(lines(keys.Replace("SELECT found(KB, 'Köln')\nSELECT found(KB, 'Łódź')\nSELECT raze(KA)\nTABLE towns"))...)
}

func testConditionsWithUnnamedOperators(t *testing.T, s servers) {
	w := s.twins(t, "unnamed_operators")
	w.must("CREATE SCHEMA unnamed_operators; CREATE EXTENSION citext")
	w.create("CREATE TABLE seats (k int, seat varchar(4), state citext)", "seats")
	for _, condition := range []string{"state IS NOT DISTINCT FROM 'sold'", "state IS DISTINCT FROM 'sold'", "NULLIF(state, 'sold') IS NULL", "CASE state WHEN 'sold' THEN true END"} {
		w.script("TRUNCATE seats", fmt.Sprintf(`
			INSERT INTO seats VALUES (KA, 'a', 'SOLD'), (KB, 'a', 'Sold')
			CREATE UNIQUE INDEX once ON seats (seat) WHERE %[1]s
			DELETE FROM seats WHERE k = KB
			CREATE UNIQUE INDEX once ON seats (seat) WHERE %[1]s
			INSERT INTO seats VALUES (KC, 'a', 'Sold')
			DROP INDEX once`, condition), "seats")
	}
}
