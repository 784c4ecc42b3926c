package differential

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCodeThatNoRouterHasRead(t *testing.T) {
	t.Parallel()
	startServers(t, 3).runEach(t, map[string]func(*testing.T, servers){
		"deferred triggers": testUnreadDeferredTriggers,
		"deferred keys":     testDeferredKeysUnderDynamicSQL,
		"cursors":           testUnreadCursors,
		"cursors' names":    testWhatCodeDoesToCursors,
		"portals":           testUnreadPortals,
		"truncation":        testTruncationInCode,
		"the code of DDL":   testUnreadCodeOfDDL,
		"domains":           testDefaultsOfDomains,
		"ordinary DDL":      testDDLScansItsOwnTables,
		"namesakes":         testNamesakesInDDL,
		"repeated DDL":      testRepeatedDDLUnderAnotherState,
		"roles in DDL":      testRolesInTheCodeOfDDL,
		"indexes":           testFunctionsOfIndexes,
		"a dropped index":   testDynamicSQLBesideADroppedIndex,
		"code that fails":   testUnreadCodeThatFails,
		"nothing queued":    testDDLAfterAWriteThatQueuedNothing,
		"a static cursor":   testStaticCursorAfterDynamicSQL,
		"who is audited":    testOnlyUnkeyedCodeIsAudited,
	})
}

// bank has sharded accounts, unsharded customers, and functions whose bodies a test replaces.
func (s servers) bank(t *testing.T, schema string) twins {
	w := s.twins(t, schema)
	w.create(`CREATE SCHEMA `+schema+`; CREATE TABLE accounts (k bigint PRIMARY KEY, balance int); CREATE TABLE customers (id bigint PRIMARY KEY);
		CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END';`+
		triggerFunction("settle", "NULL")+triggerFunction("wipe", "UPDATE accounts SET balance = 0")+
		valueFunction("total", "0")+valueFunction("held", "SELECT sum(balance) FROM accounts"), "accounts")
	w.must("INSERT INTO accounts SELECT g, 100 FROM generate_series(1, 30) g; INSERT INTO customers SELECT generate_series(1, 30)")
	return w
}

func triggerFunction(name, body string) string {
	return "CREATE OR REPLACE FUNCTION " + name + "() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + "; RETURN NULL; END$$;"
}

func valueFunction(name, query string) string {
	return "CREATE OR REPLACE FUNCTION " + name + "() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN (" + query + "); END$$;"
}

func deferredTrigger(table, function string) string {
	return "CREATE CONSTRAINT TRIGGER " + function + " AFTER INSERT ON " + table + " INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION " + function + "();"
}

func testUnreadDeferredTriggers(t *testing.T, s servers) {
	w := s.bank(t, "late")
	w.create(`CREATE TABLE closings (day int); CREATE TABLE fees (n int); CREATE TABLE plain (n int); CREATE TABLE payments (k bigint REFERENCES accounts INITIALLY DEFERRED);
		CREATE TABLE cards (k bigint REFERENCES accounts INITIALLY DEFERRED); CREATE SCHEMA late_blank; CREATE TABLE late_blank.accounts (k bigint, balance int);
		CREATE FUNCTION close_day() RETURNS void LANGUAGE plpgsql SET search_path = late_blank AS 'BEGIN INSERT INTO late.closings VALUES (1); END';
		CREATE FUNCTION pay(key bigint) RETURNS void LANGUAGE plpgsql SET search_path = late, pg_temp AS 'BEGIN INSERT INTO payments VALUES (key); END';
		CREATE FUNCTION hurry(key bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts WHERE k = key; SET CONSTRAINTS ALL IMMEDIATE; END';`+
		triggerFunction("book", "UPDATE accounts SET balance = balance + 1 WHERE k = NEW.k")+
		deferredTrigger("closings", "wipe")+deferredTrigger("fees", "settle")+deferredTrigger("payments", "book"), "payments", "cards")
	const queues, wipes = "SELECT run('INSERT INTO closings VALUES (1)');", "UPDATE accounts SET balance = 0"
	w.refusedLines(strings.Join([]string{
		queues,
		"BEGIN;" + queues + "/* now */ SET CONSTRAINTS ALL IMMEDIATE",
		"BEGIN;" + queues + "SELECT hurry(KA)",
		"INSERT INTO fees VALUES (1);" + triggerFunction("settle", "PERFORM held()") + "SET TRANSACTION READ ONLY",
		"BEGIN;" + queues + "INSERT INTO payments VALUES (KA), (KB); COMMIT",
		"DO $do$BEGIN " + deferredTrigger("plain", "wipe") + " INSERT INTO plain VALUES (1); END$do$",
		"INSERT INTO fees VALUES (1);" + triggerFunction("settle", wipes),
		"INSERT INTO payments VALUES (KB);" + triggerFunction("book", wipes) + "INSERT INTO cards VALUES (KB)",
		"INSERT INTO payments VALUES (KB);" + triggerFunction("book", "DELETE FROM customers"),
		"BEGIN; INSERT INTO payments VALUES (KA); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; INSERT INTO fees VALUES (1);" + triggerFunction("settle", wipes) + "COMMIT",
		"BEGIN; INSERT INTO payments VALUES (KB); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED;" + queues + "COMMIT",
		"SELECT close_day()",
		"BEGIN; SET LOCAL search_path = late_blank; INSERT INTO late.closings VALUES (1); SET LOCAL search_path = late; COMMIT",
		"BEGIN; SET LOCAL search_path = late_blank; INSERT INTO late.closings VALUES (1); SET LOCAL search_path = late; INSERT INTO payments VALUES (KA); COMMIT",
	}, "\n"), "accounts", "customers", "closings", "fees", "payments")

	w.script("SELECT", `INSERT INTO payments VALUES (KA), (KB), (KC)
		SELECT pay(KB)
		BEGIN; INSERT INTO fees VALUES (1); INSERT INTO cards VALUES (KA); COMMIT
		BEGIN; INSERT INTO fees VALUES (2); INSERT INTO payments VALUES (KA); SET CONSTRAINTS ALL IMMEDIATE; CREATE TABLE after (); COMMIT
		BEGIN; INSERT INTO payments VALUES (KA), (KB); SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED; CREATE TABLE amid (); INSERT INTO payments VALUES (KA); INSERT INTO cards VALUES (KB); COMMIT
		BEGIN; CREATE TABLE before (); INSERT INTO payments VALUES (KA), (KB); COMMIT
		BEGIN; INSERT INTO payments VALUES (KA); SAVEPOINT s; CREATE TABLE undone (); ROLLBACK TO s; COMMIT
		BEGIN; INSERT INTO payments VALUES (KA); DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'; COMMIT
		BEGIN; INSERT INTO payments VALUES (KB); SELECT hurry(KB); COMMIT
		BEGIN; SELECT run('INSERT INTO plain VALUES (1)'); INSERT INTO payments VALUES (KA); COMMIT
		SELECT run('INSERT INTO fees VALUES (3)')`, "accounts", "fees", "payments", "cards")
}

// Such a key's checks are the router's, whatever wrote the row.
func testDeferredKeysUnderDynamicSQL(t *testing.T, s servers) {
	w := s.bank(t, "late_keys")
	w.create(`CREATE TABLE notes (account bigint REFERENCES accounts INITIALLY DEFERRED);
		CREATE TABLE cards (k bigint, customer bigint)`, "cards")
	w.must("ALTER TABLE cards ADD FOREIGN KEY (customer) REFERENCES customers INITIALLY DEFERRED")
	keys := threeKeys(w.cluster)
	w.must(keys.Replace("INSERT INTO cards VALUES (KB, 7)"))
	for _, sql := range []string{"INSERT INTO notes VALUES (KB)", "INSERT INTO notes VALUES (-1)", "DELETE FROM customers WHERE id = 7", "DELETE FROM customers WHERE id = 8"} {
		assert.NotEqual(t, "different", w.compare(request{sql: keys.Replace("SELECT run('" + sql + "')")}))
		w.same("TABLE notes", "TABLE customers")
	}
}

func testUnreadCursors(t *testing.T, s servers) {
	w := s.bank(t, "cursors")
	w.must(`CREATE SCHEMA cursors_blank; CREATE TABLE cursors_blank.accounts (balance int);
		CREATE FUNCTION open_any(query text) RETURNS refcursor LANGUAGE plpgsql AS $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR EXECUTE query; RETURN c; END$$;
		CREATE FUNCTION open_totals() RETURNS refcursor LANGUAGE plpgsql AS $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT total() FROM customers; RETURN c; END$$;
		CREATE FUNCTION open_one(key bigint) RETURNS refcursor LANGUAGE plpgsql AS $$DECLARE c refcursor := 'own'; BEGIN OPEN c FOR SELECT * FROM accounts WHERE k = key; RETURN c; END$$;
		CREATE FUNCTION open_blank(key bigint) RETURNS refcursor LANGUAGE plpgsql SET search_path = cursors_blank AS
			$$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT cursors.held() FROM cursors.accounts WHERE k = key; RETURN c; END$$;
		CREATE FUNCTION next_of(c refcursor) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint; BEGIN FETCH c INTO n; RETURN n; END';
		CREATE FUNCTION balance_of(key bigint) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT balance FROM accounts WHERE k = key); END'`)
	const dynamic = "BEGIN; SELECT open_any('SELECT held() FROM customers');"
	replace := valueFunction("total", "SELECT sum(balance) FROM accounts")
	w.refusedLines(strings.Join([]string{
		dynamic + "FETCH c", dynamic + "MOVE ALL IN c", dynamic + "SELECT next_of('c')", dynamic + "SELECT open_one(KA); FETCH c",
		"BEGIN; DECLARE c CURSOR FOR SELECT total() FROM customers;" + replace + "FETCH c",
		"BEGIN; DECLARE c CURSOR FOR SELECT total() FROM accounts WHERE k = KB;" + replace + "FETCH c",
		"BEGIN; DECLARE c CURSOR FOR SELECT total() FROM customers;" + replace + "SELECT next_of('c')",
		"BEGIN; SELECT open_blank(KA); FETCH c",
		"BEGIN; SELECT open_totals();" + replace + "FETCH c",
		"BEGIN; SET LOCAL search_path = cursors_blank; DECLARE c CURSOR FOR SELECT cursors.held() FROM cursors.customers; SET LOCAL search_path = cursors; FETCH c",
	}, "\n"), "accounts")
	w.cluster.must(dynamic)
	results, err := w.cluster.conn.Exec(t.Context(), "FETCH c").ReadAll()
	require.Error(t, err)
	for _, result := range results {
		assert.Empty(t, result.CommandTag.String(), "a refused FETCH has not completed")
	}
	w.cluster.must("ROLLBACK")

	w.script("SELECT", `BEGIN; SELECT open_one(KB); FETCH own; COMMIT
		BEGIN; SELECT open_one(KA); SELECT next_of('own'); COMMIT
		BEGIN; SELECT open_any('TABLE customers'); FETCH 2 FROM c; SELECT open_one(KB); FETCH own; COMMIT
		BEGIN; DECLARE c CURSOR FOR SELECT balance_of(k) FROM accounts WHERE k = KC; FETCH c; COMMIT
		BEGIN; DECLARE c CURSOR FOR SELECT * FROM accounts WHERE k = KB; CREATE TABLE meanwhile (); FETCH c; COMMIT
		BEGIN; DECLARE c CURSOR FOR SELECT total() FROM customers; `+valueFunction("total", "SELECT count(*) FROM customers")+` FETCH c; COMMIT`, "accounts")
}

func testUnreadPortals(t *testing.T, s servers) {
	w := s.bank(t, "portals")
	c, keys := w.cluster, threeKeys(w.cluster)
	for _, sql := range []string{"SELECT total() FROM customers", "SELECT total() FROM accounts, generate_series(1, 9) WHERE k = KB", "SELECT total() FROM accounts"} {
		c.bindEarly(keys.Replace(sql))
		require.Len(t, c.exchange(&pgproto3.Execute{Portal: "p", MaxRows: 1}).Rows, 1)
		c.must(valueFunction("total", "SELECT sum(balance) FROM accounts"))
		assert.Equal(t, "0A000", c.exchange(&pgproto3.Execute{Portal: "p"}).Code, sql)
		c.must("ROLLBACK")
	}

	// The refused FETCH has planned a query with that shard's sum as a constant.
	c.must(`CREATE FUNCTION folded() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(balance) FROM accounts); END';
		BEGIN; DECLARE one CURSOR FOR SELECT total() FROM customers; DECLARE two CURSOR FOR SELECT total() FROM customers;` + valueFunction("total", "SELECT folded()") + "SAVEPOINT s")
	assert.Equal(t, "0A000", c.do(request{sql: "FETCH one"}).Code)
	assert.Equal(t, "0A000", c.do(request{sql: "ROLLBACK TO s; FETCH two"}).Code)
	c.must("ROLLBACK")
}

func testTruncationInCode(t *testing.T, s servers) {
	w := s.bank(t, "emptied")
	w.must(`CREATE TABLE seasons (id int PRIMARY KEY); CREATE TABLE days (season int REFERENCES seasons); CREATE TABLE log (n int);
		CREATE TRIGGER wipe AFTER TRUNCATE ON days EXECUTE FUNCTION wipe(); CREATE TRIGGER settle AFTER TRUNCATE ON log EXECUTE FUNCTION settle();
		CREATE FUNCTION close_books(key bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = 1 WHERE k = key; TRUNCATE days; END'`)
	w.refusedLines(`DO 'BEGIN TRUNCATE days; END'
		DO 'BEGIN TRUNCATE seasons CASCADE; END'
		SELECT run('TRUNCATE seasons CASCADE')
		SELECT close_books(KA)`, "accounts")
	w.each("INSERT INTO log VALUES (1)", "DO 'BEGIN TRUNCATE log; END'", "TABLE log")
}

func testUnreadCodeOfDDL(t *testing.T, s servers) {
	w := s.bank(t, "unread")
	w.create("CREATE TABLE cards (k bigint); CREATE FUNCTION balance_of(key bigint) RETURNS int LANGUAGE sql AS 'SELECT balance FROM accounts WHERE k = key'", "cards")
	w.must("INSERT INTO cards SELECT generate_series(1, 30)")
	const free = "CREATE OR REPLACE FUNCTION is_free(id bigint) RETURNS boolean LANGUAGE plpgsql AS "
	w.must(`CREATE FUNCTION known() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM customers';
		CREATE FUNCTION scaled(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * count(*) FROM unread.customers';
		CREATE DOMAIN tally AS bigint DEFAULT held(); CREATE DOMAIN census AS bigint DEFAULT known(); CREATE DOMAIN free_id AS bigint;
		ALTER TABLE accounts ADD note int, ADD twice int GENERATED ALWAYS AS (2 * balance) STORED; CREATE TABLE pages (id bigint) PARTITION BY RANGE (id);
		CREATE TABLE spare (id free_id); INSERT INTO spare VALUES (1), (2), (3);` + free + `'BEGIN RETURN true; END';
		ALTER TABLE spare ADD CONSTRAINT c CHECK (is_free(id)) NOT VALID; ALTER TABLE accounts ADD CONSTRAINT c CHECK (is_free(k)) NOT VALID;
		ALTER DOMAIN free_id ADD CONSTRAINT c CHECK (is_free(VALUE)) NOT VALID;` + free + `'BEGIN RETURN (SELECT count(*) < 30 FROM accounts); END'`)
	w.refusedLines(`ALTER TABLE customers ADD seen tally
		ALTER TABLE accounts ADD seen tally
		ALTER TABLE accounts ADD seen census
		ALTER FUNCTION held STABLE; ALTER TABLE accounts ADD seen tally
		ALTER TABLE cards ADD seen tally, ADD FOREIGN KEY (k) REFERENCES accounts
		ALTER TABLE cards ADD seen tally, ADD CHECK (balance_of(k) > 0)
		ALTER TABLE accounts ADD seen census REFERENCES customers
		BEGIN; SELECT FROM accounts; ALTER TABLE accounts ADD seen tally
		BEGIN; ALTER TABLE accounts ADD other int; ALTER TABLE customers ADD seen tally
		BEGIN; ALTER TABLE customers ADD other int; ALTER TABLE accounts ADD seen census
		ALTER TABLE accounts ALTER twice SET EXPRESSION AS (scaled(balance))
		ALTER TABLE spare VALIDATE CONSTRAINT c
		ALTER TABLE accounts VALIDATE CONSTRAINT c
		BEGIN; SELECT FROM accounts; ALTER TABLE accounts VALIDATE CONSTRAINT c
		ALTER DOMAIN free_id VALIDATE CONSTRAINT c
		CREATE TABLE first_pages PARTITION OF pages FOR VALUES FROM (0) TO (held() / 3000 + 10)
		DO 'BEGIN ALTER TABLE accounts RENAME TO moved; ALTER TABLE moved ADD n bigint DEFAULT known(); END'
		DO 'BEGIN ALTER TABLE accounts RENAME TO moved; ALTER TABLE moved ALTER note TYPE text USING now(); END'
		DO 'BEGIN ALTER TABLE spare RENAME TO old; ALTER TABLE accounts RENAME TO spare; ALTER TABLE spare ALTER note TYPE text USING now(); END'
		DO 'BEGIN ALTER FUNCTION known RENAME TO counted; ALTER TABLE accounts ADD n bigint DEFAULT counted(); END'
		DO $$BEGIN CREATE FUNCTION helper() RETURNS bigint LANGUAGE sql AS 'SELECT known()'; ALTER TABLE accounts ADD n bigint DEFAULT helper(); DROP FUNCTION helper CASCADE; END$$`,
		"accounts", "customers")
	w.each("ALTER TABLE spare ADD n census", "ALTER FUNCTION known STABLE", "ALTER TABLE spare ADD m bigint DEFAULT known()", "SELECT n, m FROM spare")
}

func testDefaultsOfDomains(t *testing.T, s servers) {
	w := s.bank(t, "domains")
	w.create(`CREATE DOMAIN tally AS bigint DEFAULT total(); CREATE DOMAIN sum AS bigint DEFAULT held(); CREATE DOMAIN subtotal AS sum;
		CREATE TABLE reports (k bigint, n tally, own sum DEFAULT 1); CREATE TABLE sums (k bigint, n subtotal)`, "reports", "sums")
	w.script("SELECT", "INSERT INTO reports (k) VALUES (KA), (KB)", "reports")
	w.refusedLines("INSERT INTO sums (k) VALUES (KB)", "sums")
	w.must(valueFunction("later", "0") + "ALTER DOMAIN tally SET DEFAULT later();" + valueFunction("later", "held()"))
	w.refusedLines("INSERT INTO reports (k) VALUES (KB)\nUPDATE reports SET n = DEFAULT WHERE k = KA", "reports")
}

func testDDLScansItsOwnTables(t *testing.T, s servers) {
	w := s.bank(t, "scanned")
	w.create(`CREATE DOMAIN amount AS int; CREATE DOMAIN price AS amount; CREATE TABLE bills (k bigint, day int, n price, PRIMARY KEY (k, day)) PARTITION BY LIST (day);
		CREATE TABLE bills_1 PARTITION OF bills FOR VALUES IN (1); CREATE TABLE other_bills PARTITION OF bills DEFAULT;
		CREATE TABLE items (k bigint, day int, customer bigint); CREATE TYPE pair AS (k bigint, a int); CREATE TABLE pairs OF pair;
		CREATE FUNCTION balance_of(key bigint) RETURNS int LANGUAGE sql AS 'SELECT balance FROM accounts WHERE k = key'`, "bills", "items", "pairs")
	w.must("INSERT INTO bills SELECT g, 1, g FROM generate_series(1, 30) g; INSERT INTO items SELECT g, 1, g FROM generate_series(1, 30) g")
	w.each(lines(`INSERT INTO pairs SELECT g, g FROM generate_series(1, 30) g
		ALTER TABLE bills ADD FOREIGN KEY (k) REFERENCES accounts
		ALTER TABLE items ADD CONSTRAINT billed FOREIGN KEY (k, day) REFERENCES bills NOT VALID
		ALTER TABLE items VALIDATE CONSTRAINT billed
		CREATE TABLE bills_2 PARTITION OF bills FOR VALUES IN (2)
		INSERT INTO bills SELECT g, 2, g FROM generate_series(1, 30) g
		ALTER TABLE bills DETACH PARTITION bills_2
		ALTER TABLE bills ATTACH PARTITION bills_2 FOR VALUES IN (2)
		DO 'BEGIN ALTER TABLE bills DETACH PARTITION bills_2; ALTER TABLE bills ATTACH PARTITION bills_2 FOR VALUES IN (2); END'
		ALTER DOMAIN amount ADD CHECK (VALUE > 0)
		ALTER DOMAIN price SET NOT NULL
		ALTER TABLE items ADD FOREIGN KEY (customer) REFERENCES customers
		ALTER TYPE pair ADD ATTRIBUTE b price CASCADE
		ALTER TYPE pair ALTER ATTRIBUTE a TYPE int CASCADE
		CREATE INDEX ON bills (n); REINDEX TABLE accounts; REINDEX INDEX accounts_pkey; TRUNCATE pairs
		ALTER TABLE items ALTER day TYPE bigint, ADD luck float DEFAULT random()
		ALTER TABLE accounts ALTER balance TYPE bigint, ALTER balance SET NOT NULL, ADD CHECK (balance > 0), ADD UNIQUE (k, balance)
		ALTER TABLE accounts ADD CONSTRAINT positive CHECK (balance > 0); COMMENT ON CONSTRAINT positive ON accounts IS 'a note'
		ALTER TABLE accounts ALTER balance TYPE numeric; ALTER TABLE accounts ALTER balance TYPE int
		ALTER TABLE items ADD CONSTRAINT funded CHECK (balance_of(k) > 0) NOT VALID
		ALTER TABLE items VALIDATE CONSTRAINT funded
		BEGIN; UPDATE bills SET n = 2; ALTER TABLE bills ADD luck float DEFAULT random(), ADD CHECK (n > 1), ALTER n SET NOT NULL, ADD UNIQUE (k, day, n); COMMIT
		BEGIN; UPDATE accounts SET balance = 7; ALTER TABLE accounts ALTER balance TYPE int, ADD EXCLUDE (k WITH =); COMMIT
		BEGIN; UPDATE bills SET n = 3; ALTER TABLE bills DETACH PARTITION bills_2; ALTER TABLE bills ATTACH PARTITION bills_2 FOR VALUES IN (2); COMMIT
		ALTER TABLE items ALTER luck TYPE int USING balance_of(k)
		TABLE items`)...)
}

func testNamesakesInDDL(t *testing.T, s servers) {
	w := s.bank(t, "tenant")
	w.must(`CREATE SCHEMA template; CREATE TABLE template.accounts (k bigint PRIMARY KEY, balance int); SET search_path = tenant, template;
		CREATE FUNCTION known() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM customers'`)
	w.refusedLines(`ALTER TABLE accounts ALTER balance TYPE bigint USING known()
		ALTER TABLE accounts ALTER balance TYPE text USING now()
		ALTER TABLE accounts ADD FOREIGN KEY (k) REFERENCES customers
		ALTER TABLE customers ADD FOREIGN KEY (id) REFERENCES accounts`, "tenant.accounts")
	w.each("ALTER TABLE tenant.accounts ADD FOREIGN KEY (k) REFERENCES customers")
}

func testRepeatedDDLUnderAnotherState(t *testing.T, s servers) {
	w := s.bank(t, "repeated")
	w.must(`CREATE TABLE options (value text); CREATE FUNCTION option() RETURNS text LANGUAGE sql AS 'TABLE options'; CREATE DOMAIN chosen AS text DEFAULT option();
		CREATE FUNCTION tenant() RETURNS text LANGUAGE plpgsql AS $$BEGIN RETURN current_setting('app.tenant'); END$$; SET app.tenant = 'east';
		CREATE FUNCTION label(n bigint) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN repeated.tenant() || n; END';
		CREATE FUNCTION halved(n bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n / 2; END'`)
	w.cluster.must("SELECT zoneproof.reference_table('options')")
	w.must("INSERT INTO options VALUES ('EUR')")
	w.refusedLines(`DO $$BEGIN SET LOCAL app.tenant = 'north'; ALTER TABLE accounts ADD tenant text DEFAULT tenant(); SET LOCAL app.tenant = 'south'; END$$
		DO $$BEGIN SET LOCAL app.tenant = 'north'; ALTER TABLE accounts ADD CHECK (k <> KB OR current_setting('app.tenant') = 'south'); SET LOCAL app.tenant = 'south'; END$$
		DO 'BEGIN ALTER TABLE accounts ADD currency text DEFAULT option(); DELETE FROM options; END'
		DO 'BEGIN ALTER TABLE accounts ADD currency chosen; DELETE FROM options; END'
		DO 'BEGIN ALTER TABLE accounts ADD currency text DEFAULT option(), ALTER currency SET DEFAULT NULL::text; DELETE FROM options; END'
		DO $$BEGIN SET LOCAL app.tenant = 'north'; CREATE INDEX ON accounts (label(k)); SET LOCAL app.tenant = 'south'; END$$`, "accounts", "options")
	w.each(lines(`SELECT run('ALTER TABLE accounts ADD luck float DEFAULT random() * 0, ADD tenant text, ADD CHECK (abs(k) > 0)')
		SELECT run('ALTER TABLE accounts ALTER tenant SET DEFAULT tenant(), ADD CHECK (tenant() <> '''') NOT VALID')
		SELECT run('CREATE INDEX ON accounts (halved(k))')
		SELECT run('ALTER TABLE customers ADD tenant text DEFAULT tenant()')
		ALTER TABLE accounts ADD currency text DEFAULT option()
		TABLE accounts`)...)
}

func testRolesInTheCodeOfDDL(t *testing.T, s servers) {
	c := s.bank(t, "leavers").cluster
	c.must("DELETE FROM customers WHERE id > 1")
	c.must("CREATE ROLE auditors; CREATE ROLE former IN ROLE auditors; GRANT former, auditors TO CURRENT_USER; GRANT CREATE ON SCHEMA leavers TO former, auditors; ALTER TABLE accounts OWNER TO former")
	for _, change := range []string{"REVOKE auditors FROM former", "CREATE ROLE latter", "REASSIGN OWNED BY former TO auditors"} {
		c.must("CREATE OR REPLACE FUNCTION shut_out() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN " + change + "; RETURN true; END'")
		c.refused("SELECT run('ALTER TABLE customers ADD shut boolean DEFAULT shut_out()')")
	}
	assert.Equal(t, [][]string{{"former", "t", "t"}}, c.must(`SELECT relowner::regrole, pg_has_role('former', 'auditors', 'MEMBER'), to_regrole('latter') IS NULL
		FROM pg_class WHERE oid = 'accounts'::regclass`))
}

// A function that claims to be immutable is replaced by one that reads a table.
func testFunctionsOfIndexes(t *testing.T, s servers) {
	w := s.bank(t, "indexed")
	const define = "CREATE OR REPLACE FUNCTION scaled(n int) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS "
	w.must(define + "'BEGIN RETURN n; END'; CREATE INDEX scaled ON accounts (scaled(balance));" + define + "'BEGIN RETURN n * (SELECT count(*) FROM indexed.customers); END'")
	w.cluster.refused("REINDEX TABLE accounts", "REINDEX INDEX scaled")
	// These commit by themselves. What they have built off shard 0 answers no query, since a router has shard 0 call the function.
	w.must("CLUSTER accounts USING accounts_pkey")
	w.must("ANALYZE accounts")
	w.script("SET enable_seqscan = off", "SELECT k FROM accounts WHERE scaled(balance) = 3000\nSELECT k FROM accounts WHERE k = KB AND scaled(balance) = 3000", "accounts")
}

// The backend's counters still have what earlier transactions read of the index.
func testDynamicSQLBesideADroppedIndex(t *testing.T, s servers) {
	w := s.bank(t, "dropped")
	c, other := w.cluster, connect(t, s.URL(0))
	c.must("CREATE INDEX by_balance ON accounts (balance, k)")
	for range 20 {
		c.must(threeKeys(c).Replace("UPDATE accounts SET balance = balance + 1 WHERE k = KA"))
	}
	c.must("BEGIN; SELECT run('SELECT 1')")
	other.must("DROP INDEX CONCURRENTLY dropped.by_balance")
	assert.Contains(t, []string{"", "40001"}, c.do(request{sql: "SELECT run('SELECT 2')"}).Code)
	c.must("ROLLBACK")
}

func testUnreadCodeThatFails(t *testing.T, s servers) {
	w := s.bank(t, "failing")
	w.must("CREATE TABLE payments (account bigint);" +
		triggerFunction("vet", "IF NOT EXISTS (SELECT FROM accounts WHERE k = NEW.account) THEN RAISE 'no such account'; END IF") + deferredTrigger("payments", "vet"))
	w.expectDifference(t, "unread-code-fails-before-its-audit", "SELECT run('INSERT INTO payments VALUES (KB)')", `"P0001" in place of ""`)
}

func testDDLAfterAWriteThatQueuedNothing(t *testing.T, s servers) {
	w := s.bank(t, "unqueued")
	w.create("CREATE TABLE payments (k bigint, n int);"+
		triggerFunction("book", "UPDATE accounts SET balance = balance + 1 WHERE k = NEW.k")+deferredTrigger("payments", "book"), "payments")
	w.expectDifference(t, "audit-refuses-traced-code", "UPDATE payments SET n = 1; CREATE TABLE amid (); INSERT INTO payments VALUES (KA)", `"0A000" in place of ""`)
}

func testStaticCursorAfterDynamicSQL(t *testing.T, s servers) {
	w := s.bank(t, "static")
	w.must("CREATE FUNCTION open_one(key bigint) RETURNS refcursor LANGUAGE plpgsql AS $$DECLARE c refcursor := 'own'; BEGIN OPEN c FOR SELECT * FROM accounts WHERE k = key; RETURN c; END$$")
	w.expectDifference(t, "audit-refuses-traced-code", "SELECT run('SELECT 1'); SELECT open_one(KA); FETCH own", `"0A000" in place of ""`)
}

func testOnlyUnkeyedCodeIsAudited(t *testing.T, s servers) {
	c := s.bank(t, "spared").cluster
	const audited = "RETURN coalesce(current_setting(''zoneproof.audit'', true), '''') <> ''''; END';"
	c.must("CREATE FUNCTION buy(key bigint) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = 1 WHERE k = key; " + audited +
		"CREATE FUNCTION enqueue() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN DELETE FROM customers; " + audited)
	for sql, want := range map[string]string{"SELECT buy(KA)": "f", "SELECT buy(KB)": "f", "SELECT enqueue()": "t"} {
		assert.Equal(t, [][]string{{want}}, c.must(threeKeys(c).Replace(sql)), sql)
	}
}
