package reads

import (
	"fmt"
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
		sale := s.connect(0, begin, day)
		s.connect(0, begin, "UPDATE days SET v = v + 1 WHERE k = K1", "COMMIT")
		s.connect(0, "SET default_transaction_isolation = serializable", "EXPLAIN ANALYZE SELECT ("+day+"), ("+receipts+")")
		assert.Equal(s.t, notApplied, sale.ask("UPDATE receipts SET v = v + 1 WHERE k = K1; COMMIT"), "a lone EXPLAIN ANALYZE")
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
			{"'3'", "'2'", "COMMIT", "2"}, {"'1'", "NULL", "COMMIT", "1"}, {"'2'", "'2'", refused, "1"}, {"DEFAULT", "NULL", refused, "1"},
		} {
			session := s.connect(0, "SET app.tenant = '1'", "BEGIN", "SET LOCAL app.tenant TO "+c.local, "SELECT login("+c.call+")")
			assert.Equal(s.t, c.answer, session.ask("COMMIT"), c)
			assert.Equal(s.t, c.after, session.do("SHOW app.tenant"), c)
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
			{"SELECT run('SET CONS' || 'TRAINTS ALL DEFERRED')", second}, {second, "SELECT run('SET CONS' || 'TRAINTS ALL DEFERRED')"},
		} {
			c := s.connect(0, "BEGIN", pair[0])
			assert.Equal(s.t, refused, c.ask(pair[1]), pair)
			c.do("ROLLBACK")
		}
	})
}

func TestADeferredCheckSeesTheCommitOfALocksLastHolder(t *testing.T) {
	s := newStage(t)
	s.table("events")
	for _, table := range []string{"sold", "tickets", "holds"} {
		s.must("CREATE TABLE "+table+" (k bigint, id int, PRIMARY KEY (k, id))", "SELECT zoneproof.shard_table('"+table+"', 'k')")
	}
	s.must("ALTER TABLE tickets ADD FOREIGN KEY (k, id) REFERENCES sold DEFERRABLE INITIALLY DEFERRED",
		`CREATE FUNCTION unsold() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN IF EXISTS (SELECT FROM sold WHERE k = NEW.k AND id = NEW.id) THEN RAISE 'sold already'; END IF; RETURN NULL; END $$`,
		"CREATE CONSTRAINT TRIGGER unsold AFTER INSERT ON holds DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION unsold()")

	for id, c := range []struct{ table, check, want string }{{"holds", "SET CONSTRAINTS ALL IMMEDIATE", "P0001"}, {"tickets", "COMMIT", "COMMIT"}} {
		s.faultyScene(c.check, func(s *stage) {
			row := fmt.Sprintf(" VALUES (K1, %d)", id)
			next := s.connect(0, patient, "BEGIN", "INSERT INTO "+c.table+row)
			seller := s.connect(s.farRouter(), patient)
			s.await("the sale to begin", func() bool {
				return seller.ask("ROLLBACK; BEGIN; UPDATE events SET v = 1 WHERE k = K0; INSERT INTO sold"+row) == "INSERT 0 1"
			})
			s.commitUntold(seller, func() {
				next.do("SELECT v FROM events WHERE k = K0 FOR UPDATE")
				assert.Equal(s.t, c.want, next.ask(c.check))
			})
		})
	}
}

func TestWhatOneShardDidEarlierCausesNoFalseError(t *testing.T) {
	s := newStage(t)
	s.must("CREATE TABLE plain (id int PRIMARY KEY)",
		"CREATE TABLE timed (k bigint, began timestamptz, at timestamptz, CHECK (began <= at))", "SELECT zoneproof.shard_table('timed', 'k')")

	s.scene("DDL after a TRUNCATE in code", func(s *stage) {
		s.connect(0, "BEGIN", "DO 'BEGIN TRUNCATE plain; END'", "CREATE TABLE later (a int)", "COMMIT")
	})
	s.scene("DDL after a TRUNCATE in a schema that the client can't use", func(s *stage) {
		s.must("CREATE SCHEMA hidden", "CREATE TABLE hidden.plain (id int PRIMARY KEY)",
			"CREATE ROLE keeper", "GRANT keeper TO CURRENT_USER", "GRANT CREATE ON SCHEMA public TO keeper",
			"GRANT USAGE ON SCHEMA hidden TO keeper", "GRANT TRUNCATE ON hidden.plain TO keeper",
			"CREATE FUNCTION clear_hidden() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'TRUNCATE hidden.plain'",
			"ALTER FUNCTION clear_hidden OWNER TO keeper", "GRANT keeper TO CURRENT_USER WITH INHERIT false", "REVOKE USAGE ON SCHEMA hidden FROM CURRENT_USER")
		s.connect(0, "BEGIN", "SELECT clear_hidden()", "CREATE TABLE later_still (a int)", "COMMIT")
	})
	s.scene("a statement's time after the transaction's", func(s *stage) {
		s.connect(0, "INSERT INTO timed VALUES (K0, now(), statement_timestamp()); INSERT INTO timed VALUES (K1, now(), statement_timestamp())")
	})
}
