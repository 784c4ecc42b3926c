package differential

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhatOneClientLeavesToTheNext(t *testing.T) {
	t.Parallel()
	startServers(t, 1).runEach(t, map[string]func(*testing.T, servers){
		"plans from before DDL":        testPlansFromBeforeDDL,
		"a type from before the block": testTypeFromBeforeTheBlock,
		"tenants' row types":           testTenantsRowTypes,
		"definers' row types":          testDefinersRowTypes,
		"tenants' text search":         testTenantsTextSearch,
		"a weak ISBN":                  testPlanUnderWeakISBNs,
		"a setting's old name":         testOldNameOfASetting,
	})
}

// asNewClient runs statements on a new connection to each server, and compares all answers.
func (s servers) asNewClient(t *testing.T, path string, sqls ...string) {
	t.Helper()
	w := s.twins(t, path)
	for _, sql := range sqls {
		got, want := w.cluster.do(request{sql: sql}), w.stock.do(request{sql: sql})
		assert.Equal(t, []any{want.Code, want.Rows}, []any{got.Code, got.Rows}, "%s under %s: %v", sql, path, got.err)
	}
}

// within makes schemas that last as long as the test, since any function changes how a node treats its backends.
func (s servers) within(t *testing.T, schemas []string, test func(twins)) {
	w := s.twins(t, schemas[0])
	for _, schema := range schemas {
		w.must("CREATE SCHEMA " + schema)
		defer w.must("DROP SCHEMA " + schema + " CASCADE")
	}
	test(w)
}

func testPlansFromBeforeDDL(t *testing.T, s servers) {
	s.within(t, []string{"billing"}, func(w twins) {
		w.must(`CREATE TYPE tier AS ENUM ('gold'); CREATE TABLE bills (gross numeric(9,0), tier tier);
			CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.gross := 11.98765; new.tier := 'gold'; RETURN new; END $$;
			CREATE TRIGGER price BEFORE INSERT ON bills FOR EACH ROW EXECUTE FUNCTION price()`)
		const bill = "INSERT INTO bills DEFAULT VALUES RETURNING *"
		widen := func(places int) string {
			return fmt.Sprintf("ALTER TABLE bills ALTER gross TYPE numeric(9,%d)", places)
		}
		for _, migration := range [][]string{
			{widen(1)},
			{"ALTER TYPE tier RENAME VALUE 'gold' TO 'old'; ALTER TYPE tier ADD VALUE 'gold'"},
			{"BEGIN", widen(2), bill, "COMMIT"},
			{"BEGIN", "DELETE FROM bills WHERE false", widen(3), bill, "COMMIT"},
			{"BEGIN", widen(0), bill, "ROLLBACK"},
		} {
			s.asNewClient(t, "billing", bill)
			s.asNewClient(t, "billing", migration...)
			s.asNewClient(t, "billing", bill)
		}
	})
}

func testTypeFromBeforeTheBlock(t *testing.T, s servers) {
	s.within(t, []string{"typed"}, func(w twins) {
		w.must(`CREATE TABLE fees (fee numeric(9,0));
			CREATE FUNCTION fee() RETURNS text LANGUAGE plpgsql AS 'DECLARE due fees.fee%TYPE := 1.25; BEGIN RETURN due; END'`)
		s.asNewClient(t, "typed", "SELECT fee()")
		s.asNewClient(t, "typed", "BEGIN", "ALTER TABLE fees ALTER fee TYPE numeric(9,1)", "SELECT fee()", "COMMIT")
		s.asNewClient(t, "typed", "SELECT fee()")
		c := s.twins(t, "typed").cluster
		c.must("BEGIN; DELETE FROM fees")
		c.must("ALTER TABLE fees ALTER fee TYPE numeric(9,2)")
		assert.Equal(t, [][]string{{"1.25"}}, c.must("SELECT fee()"))
		c.must("ROLLBACK")
		assert.Equal(t, [][]string{{"1.3"}}, c.must("SELECT fee()"))
		c.must("BEGIN; SELECT FROM pg_class LIMIT 0")
		w.cluster.must("ALTER TABLE fees ALTER fee TYPE numeric(9,3)")
		if got := c.do(request{sql: "SELECT fee()"}); got.Code != "40001" { // as after another session's DDL on any function
			assert.Equal(t, []string{` "1.250"`}, got.Rows, got.err)
		}
		c.must("ROLLBACK")
	})
}

func testTenantsRowTypes(t *testing.T, s servers) {
	s.within(t, []string{"common", "yen", "euro"}, func(w twins) {
		w.must(`CREATE TABLE yen."price list" (price numeric(9,0)); CREATE TABLE euro."price list" (price numeric(9,2)); SET search_path = yen;
			CREATE FUNCTION common.quote() RETURNS text LANGUAGE plpgsql AS 'DECLARE r "price list"%ROWTYPE; BEGIN r.price := 5.49; RETURN r.price; END'`)
		quotes := func() {
			s.asNewClient(t, "yen", "SELECT common.quote()")
			s.asNewClient(t, "euro", "SELECT common.quote()")
		}
		var tables []string
		for i := range 250 {
			tables = append(tables, fmt.Sprint("common.t", i))
		}
		w.must("DO $$ BEGIN CREATE TABLE " + strings.Join(tables, " (); CREATE TABLE ") + " (); END $$")
		for i := range 4 { // of a large schema, the node reads each version late
			w.must(fmt.Sprintf("CREATE FUNCTION common.f%d() RETURNS int RETURN 1", i))
			quotes()
		}
		w.must("DROP TABLE " + strings.Join(tables, ", "))
		w.must("CREATE FUNCTION yen.quote() RETURNS text RETURN 'a namesake'")
		quotes()
		w.must("CREATE FUNCTION common.in_yen() RETURNS text LANGUAGE plpgsql SET search_path = yen AS 'BEGIN RETURN common.quote(); END'")
		s.asNewClient(t, "euro", "SELECT common.in_yen()")
		s.asNewClient(t, "euro", "SELECT common.quote()")
	})
}

// The text of the path is the same for both tenants, but its schemas are not.
func testDefinersRowTypes(t *testing.T, s servers) {
	s.within(t, []string{"shop"}, func(w twins) {
		for places, tenant := range []string{"kiosk", "stall"} {
			w.must("CREATE ROLE " + tenant)
			defer w.must("DROP ROLE " + tenant)
			w.must("GRANT " + tenant + " TO CURRENT_USER")
			w.must(fmt.Sprintf(`CREATE SCHEMA %[1]s AUTHORIZATION %[1]s; GRANT USAGE ON SCHEMA shop TO %[1]s; CREATE TABLE %[1]s.prices (price numeric(9,%d));
				CREATE FUNCTION %[1]s.offer() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN shop.quote(); END';
				ALTER FUNCTION %[1]s.offer() OWNER TO %[1]s`, tenant, places))
			defer w.must("DROP OWNED BY " + tenant + " CASCADE")
		}
		for _, own := range []string{"", `SET search_path = "$user"`, "SET search_path = kiosk, stall"} {
			w.must("SET check_function_bodies = off; CREATE OR REPLACE FUNCTION shop.quote() RETURNS text LANGUAGE plpgsql " + own +
				" AS 'DECLARE r prices%ROWTYPE; BEGIN r.price := 5.49; RETURN r.price; END'")
			for range 3 {
				s.asNewClient(t, "shop", `SET search_path = "$user"`, "BEGIN", "SELECT kiosk.offer()", "COMMIT")
				s.asNewClient(t, "shop", `SET search_path = "$user"`, "BEGIN", "SELECT stall.offer()", "COMMIT")
			}
		}
	})
}

func testTenantsTextSearch(t *testing.T, s servers) {
	languages := []string{"english", "french"}
	s.within(t, languages, func(w twins) {
		for _, language := range languages {
			w.must(fmt.Sprintf("CREATE TEXT SEARCH CONFIGURATION %s.ours (COPY = pg_catalog.%[1]s)", language))
		}
		for _, path := range append(languages, "public") {
			s.asNewClient(t, path, "SET default_text_search_config = ours", "SELECT to_tsvector('running chevaux')")
		}
	})
}

func testPlanUnderWeakISBNs(t *testing.T, s servers) {
	s.within(t, []string{"books"}, func(w twins) {
		w.must("CREATE EXTENSION isn; CREATE FUNCTION misprint() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN '978-0-11-000533-0'::isbn13; END $$")
		s.asNewClient(t, "books", "SET isn.weak = on", "SELECT misprint()")
		s.asNewClient(t, "books", "SET isn.weak = off", "SELECT misprint()")
		s.asNewClient(t, "books", "SET isn.weak = off", "SELECT 1 / (length(misprint()) * 0) WHERE isn_weak(true)")
		s.asNewClient(t, "books", "SET isn.weak = off", "SELECT misprint()")
	})
}

func testOldNameOfASetting(t *testing.T, s servers) {
	s.asNewClient(t, "public", "SET sort_mem = 777", "SHOW work_mem", "RESET work_mem", "SHOW work_mem")
}
