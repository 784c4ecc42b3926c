package reads

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatementsThatReadNoRowLeaveIsolationAlone(t *testing.T) {
	s := newStage(t)
	s.table("days", "receipts")
	s.must("CREATE TABLE plain (v int)")

	s.scene("a serializable report counts", func(s *stage) {
		const begin = "BEGIN ISOLATION LEVEL SERIALIZABLE"
		const day, receipts = "SELECT v FROM days WHERE k = K1", "SELECT v FROM receipts WHERE k = K1"
		for _, report := range [][]string{
			{day, receipts, "COMMIT"},
			{"SHOW TRANSACTION ISOLATION LEVEL", day, receipts, "COMMIT"},
			{"SET CONSTRAINTS ALL DEFERRED", day, receipts + "; COMMIT"},
			{day, receipts, "LOCK days IN ACCESS SHARE MODE", "COMMIT"},
			{day, receipts, "LOCK plain; COMMIT"},
			{"LOCK plain", day, receipts + "; COMMIT"},
		} {
			sale := s.connect(0, begin, day)
			s.connect(0, begin, "UPDATE days SET v = v + 1 WHERE k = K1", "COMMIT")
			s.connect(0, begin).do(report...)
			assert.Equal(s.t, notApplied, sale.ask("UPDATE receipts SET v = v + 1 WHERE k = K1; COMMIT"), report)
			sale.do("ROLLBACK")
		}
	})

	s.scene("a SET takes no snapshot", func(s *stage) {
		for _, set := range []string{
			`SET LOCAL search_path = "$user", 'A,b', public`, "SET temp_tablespaces = ''", "RESET search_path", "RESET work_mem", "SET LOCAL lock_timeout = '77s'",
		} {
			c := s.connectTo(s.URL(0)+"&search_path=public,pg_temp", "BEGIN ISOLATION LEVEL REPEATABLE READ", "LOCK receipts IN ACCESS SHARE MODE", set)
			c.do("LOCK days IN ACCESS SHARE MODE")
			committed := s.must("UPDATE days SET v = v + 1 WHERE k = K0 RETURNING v")
			assert.Equal(s.t, committed, c.ask("SELECT v FROM days WHERE k = K0"), set)
			c.do("COMMIT")
		}
		c := s.connect(0, "BEGIN", "LOCK plain", `SET search_path = "$user", 'A,b', public`, "SET statement_timeout = 120000")
		require.Equal(s.t, `"$user", "A,b", public`, c.ask("SELECT current_setting('search_path')"))
		require.Equal(s.t, "2min", c.ask("SHOW statement_timeout"))
		require.Equal(s.t, "22023", c.ask("SET work_mem = 'plenty'"))
	})

	s.scene("a SET LOCAL hides no change for the session", func(s *stage) {
		s.must(`CREATE FUNCTION login(tenant text) RETURNS void LANGUAGE plpgsql AS $$
			BEGIN IF tenant IS NOT NULL THEN PERFORM set_config('app.tenant', tenant, false); END IF; END $$`)
		for _, c := range []struct{ local, call, answer, after string }{
			{"'3'", "'2'", "", "2"}, {"'1'", "NULL", "", "1"}, {"'2'", "'2'", refused, "1"}, {"DEFAULT", "NULL", refused, "1"},
		} {
			session := s.connect(0, "SET app.tenant = '1'", "BEGIN", "SET LOCAL app.tenant TO "+c.local)
			assert.Equal(s.t, c.answer, session.ask("SELECT login("+c.call+")"), c)
			assert.Equal(s.t, c.after, session.do("COMMIT", "SHOW app.tenant"), c)
		}
	})
}

func TestCodeReachesNoFurtherThanItsShard(t *testing.T) {
	s := newStage(t)
	// This comes first, while every backend is new.
	s.must("CREATE FUNCTION run(query text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE query; END'")
	s.scene("dynamic SQL on a new backend", func(s *stage) {
		c := s.connect(0)
		for range 20 {
			c.do("SELECT run('SELECT 1')")
		}
	})
	s.table("invoices")
	s.must("CREATE TABLE wallet (v int)", "CREATE FUNCTION lock_wallet() RETURNS void LANGUAGE sql AS 'LOCK wallet IN EXCLUSIVE MODE'",
		"CREATE FUNCTION defer(key bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; PERFORM FROM invoices WHERE k = key; END'")
	const first, second = "SELECT v FROM invoices WHERE k = K1", "SELECT v FROM invoices WHERE k = K2"

	s.scene("LOCK", func(s *stage) {
		holder := s.connect(0, "SET zoneproof.idle_lock_timeout = 0", "BEGIN", first, "SELECT lock_wallet()")
		assert.Equal(s.t, "55P03", s.connect(0, "SET lock_timeout = 50").ask("INSERT INTO wallet VALUES (1)"))
		holder.do("COMMIT")
		assert.Equal(s.t, refused, holder.ask("DO 'BEGIN LOCK invoices IN EXCLUSIVE MODE; END'"))
		assert.Equal(s.t, refused, holder.ask("SELECT run('LOCK inv' || 'oices IN EXCLUSIVE MODE')"))
	})

	s.scene("SET CONSTRAINTS", func(s *stage) {
		s.connect(0, "BEGIN", first, "SELECT defer(K1)", first, "COMMIT", "BEGIN", first, second, "COMMIT")
		for _, pair := range [][2]string{
			{"SELECT defer(K1)", second}, {second, "SELECT defer(K1)"}, {"SELECT defer(K1)", "UPDATE invoices SET v = 1"},
			{"SELECT run('SET CONSTRAINTS ALL DEFERRED')", second}, {second, "SELECT run('SET CONSTRAINTS ALL IMMEDIATE')"},
		} {
			c := s.connect(0, "BEGIN", pair[0])
			assert.Equal(s.t, refused, c.ask(pair[1]), pair)
			c.do("ROLLBACK")
		}
	})
}
