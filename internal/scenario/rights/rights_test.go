package rights

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

type client struct {
	t *testing.T
	*pgconn.PgConn
}

// ask returns the rows of all its statements.
func (c client) ask(statements ...string) string {
	c.t.Helper()
	var rows []string
	for _, sql := range statements {
		results, err := c.Exec(c.t.Context(), sql).ReadAll()
		require.NoError(c.t, err, sql)
		for _, result := range results {
			for _, row := range result.Rows {
				rows = append(rows, fmt.Sprintf("%s", row))
			}
		}
	}
	return strings.Join(rows, "")
}

func (c client) refused(sql, words string) {
	c.t.Helper()
	require.ErrorContains(c.t, c.Exec(c.t.Context(), sql).Close(), words, sql)
}

// parties are the database's owner, who has shop's role too, and two roles that may only create objects.
type parties struct {
	*testing.T
	cluster              *devtest.Cluster
	owner, shop, billing client
}

func TestTablesOfSeveralOwners(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{Shards: 2, Routers: 1}).Steady()
	client{t, cluster.Connect(0).PgConn()}.ask(`CREATE ROLE shop LOGIN PASSWORD 'x'; CREATE ROLE billing LOGIN PASSWORD 'x';
		GRANT ALL ON SCHEMA public TO shop, billing; GRANT shop TO CURRENT_USER`)
	run := func(name string, test func(parties)) {
		t.Run(name, func(t *testing.T) {
			logIn := func(role string) client {
				config, err := pgconn.ParseConfig(cluster.URL(0))
				require.NoError(t, err)
				if role != "" {
					config.User, config.Password = role, "x"
				}
				conn, err := pgconn.ConnectConfig(t.Context(), config)
				require.NoError(t, err)
				t.Cleanup(func() { _ = conn.Conn().Close() })
				return client{t, conn}
			}
			test(parties{t, cluster, logIn(""), logIn("shop"), logIn("billing")})
		})
	}
	run("with no foreign key between owners", parties.copiesAreWrittenAsTheClient)
	run("with an unrelated foreign key", parties.anUnrelatedKeyLeavesCopiesToTheClient)
	run("beyond a cascade", parties.aCascadeLeadsOnAsTheOwner)
	run("with a definer", parties.aDefinersWriteIsNotCheckedAsItsCaller)
	run("with a definer's hidden rows", parties.aWriteByNameLeavesADefinersRowsToTheOwner)
	run("with a lock in a definer", parties.aDefinersLockRunsNoCodeAsItsCaller)
	run("with a lock in a cascade", parties.aCascadesLockRunsNoCodeAsTheClient)
	run("with an unrelated definer", parties.anUnrelatedDefinerRefusesNoLock)
	run("with a key that meets code", parties.aKeyThatMeetsCodeLeavesOtherCopiesToTheClient)
	run("with a hidden condition", parties.aConditionThatCannotBeNamedRefusesNoUpdate)
	run("an owner with no USAGE", parties.anOwnerNeedsNoUsageWithoutCode)
	run("sharding fires no foreign key", parties.shardingFiresNoForeignKey)
	run("sharding writes nothing else", parties.shardingWritesNothingElse)
	run("sharding hides the rows that leave", parties.noCodeFetchesTheRowsThatLeave)
	run("sharding keeps the right to draw", parties.shardingKeepsTheRightToDraw)
	run("a mere member", parties.aMereMemberOwnsNothing)
	run("foreign keys", parties.foreignKeysActAsTheOwner)
	run("old and locked rows", parties.oldAndLockedRowsAreJudgedAsTheOwner)
	run("copies", parties.copiesAreWrittenAsTheOwner)
	run("domains", parties.aCascadeChecksDomainsAsTheOwner)
	run("validation", parties.validationRunsNoCodeAsTheSuperuser)
	run("runners", parties.noOwnerChangesItsRunner)
	run("a refresh", parties.aViewGainsNothingFromWhoeverRefreshesIt)
	run("moved rows", parties.movedRowsCodeGainsNothing)
	run("builds", parties.aMovesBuildsAreReadOnly)
	cluster.StartShard()
	run("a join", parties.aShardJoinsAndTakesBlocks)
}

func (p parties) command(line string) {
	p.Helper()
	words := append(strings.Fields(line), "--max-hold", "5s", "--url", p.cluster.URL(0))
	output, err := exec.CommandContext(p.Context(), devtest.Binary(p), words...).CombinedOutput()
	require.NoError(p, err, "%s", output)
}

func (p parties) shardingFiresNoForeignKey() {
	p.shop.ask(`CREATE TABLE orders (id bigserial PRIMARY KEY, event int); INSERT INTO orders (event) SELECT generate_series(1, 40);
		GRANT SELECT, REFERENCES ON orders TO billing`)
	p.billing.ask(`CREATE TABLE payments (paid bigint REFERENCES orders ON DELETE CASCADE); CREATE TABLE invoices (billed bigint REFERENCES orders ON DELETE SET NULL);
		INSERT INTO payments SELECT id FROM orders; INSERT INTO invoices SELECT id FROM orders; GRANT ALL ON payments, invoices TO shop`)
	const counts = "SELECT count(*) FROM orders; SELECT count(paid) FROM payments; SELECT count(billed) FROM invoices"
	p.shop.ask("SELECT zoneproof.shard_table('orders', 'event')")
	require.Equal(p, "[40][40][40]", p.shop.ask(counts))
	p.shop.ask("DELETE FROM orders WHERE event <= 10")
	require.Equal(p, "[30][30][30]", p.shop.ask(counts), "the foreign keys act again")
}

func (p parties) oldAndLockedRowsAreJudgedAsTheOwner() {
	p.shop.ask(`CREATE FUNCTION sealed(int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
		CREATE TABLE crates (id int PRIMARY KEY); CREATE TABLE jars (k bigint, crate int, code int); CREATE UNIQUE INDEX ON jars (code) WHERE sealed(code);
		GRANT ALL ON crates, jars TO billing`, "SELECT zoneproof.shard_table('jars', 'k')", "INSERT INTO jars VALUES (1, 1, 1)",
		"ALTER TABLE jars ADD FOREIGN KEY (crate) REFERENCES crates INITIALLY DEFERRED NOT VALID")
	p.billing.ask("INSERT INTO jars VALUES (1, 1, 2), (5, 1, 3); DELETE FROM jars WHERE code > 1")
	p.billing.refused("INSERT INTO jars VALUES (5, 1, 3)", "23503")
	p.shop.ask("SET zoneproof.idle_lock_timeout = 0; BEGIN; SELECT FROM jars FOR UPDATE")
	p.billing.refused("SET lock_timeout = '20s'; INSERT INTO jars VALUES (5, NULL, 1)", "23505")
	p.shop.ask("ROLLBACK", "DROP TABLE jars, crates")
}

func (p parties) aConditionThatCannotBeNamedRefusesNoUpdate() {
	p.owner.ask(`CREATE SCHEMA closed; CREATE FUNCTION closed.is_first(int) RETURNS boolean IMMUTABLE RETURN $1 = 1;
		CREATE TABLE desks (k int, seat int, n int); CREATE UNIQUE INDEX ON desks (seat) WHERE closed.is_first(n);
		CREATE UNIQUE INDEX ON desks (seat) WHERE closed.is_first(n - 1); GRANT ALL ON desks TO shop`,
		"SELECT zoneproof.shard_table('desks', 'k')", "INSERT INTO desks SELECT k, 1, k + 2 FROM generate_series(1, 9) k")
	defer p.owner.ask("DROP TABLE desks; DROP SCHEMA closed CASCADE")
	knownbug.Expect(p, "unseen-swap-under-partial-indexes", p.shop.Exec(p.Context(), "UPDATE desks SET n = n - 2").Close(), "0A000")
}

func (p parties) shardingWritesNothingElse() {
	p.shop.ask(`CREATE TABLE kept (k int); INSERT INTO kept VALUES (1); CREATE FUNCTION one() RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE moved (k int); CREATE STATISTICS ON (k + one()) FROM moved; INSERT INTO moved SELECT generate_series(1, 9)`,
		"CREATE FUNCTION erase() RETURNS void LANGUAGE sql AS 'DELETE FROM public.kept'",
		`CREATE OR REPLACE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM public.erase() WHERE current_setting('transaction_read_only') = 'off'; RETURN 1; END $$`)
	p.shop.refused("SELECT zoneproof.shard_table('moved', 'k')", "would write other rows too")
	require.Equal(p, "[1]", p.shop.ask("TABLE kept", "DROP TABLE moved"))
}

func (p parties) noCodeFetchesTheRowsThatLeave() {
	p.shop.ask(`CREATE FUNCTION zero() RETURNS int IMMUTABLE RETURN 0;
		CREATE TABLE leaving (k int CHECK (k > zero())); INSERT INTO leaving SELECT generate_series(1, 20)`,
		`CREATE OR REPLACE FUNCTION zero() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE rows refcursor := 'zoneproof leaving'; BEGIN
			MOVE rows; RETURN 0; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$`)
	require.Equal(p, "[][20]", p.shop.ask("SELECT zoneproof.shard_table('leaving', 'k')", "SELECT count(*) FROM leaving", "DROP TABLE leaving"))
}

func (p parties) shardingKeepsTheRightToDraw() {
	const draw = "INSERT INTO drawn (k) VALUES (7)"
	p.shop.ask("CREATE TABLE drawn (k int, id bigserial); GRANT ALL ON drawn TO billing; GRANT SELECT, UPDATE ON drawn_id_seq TO billing WITH GRANT OPTION",
		"SELECT zoneproof.shard_table('drawn', 'k')")
	p.billing.ask(draw)
	require.Equal(p, "[{shop=rU/shop,billing=r*U*/shop}]", p.shop.ask("SELECT relacl FROM pg_class WHERE relname = 'drawn_id_seq'"))
	p.shop.ask("REVOKE ALL ON drawn_id_seq FROM billing")
	p.billing.refused(draw, "42501")
	p.shop.ask("GRANT UPDATE ON drawn_id_seq TO PUBLIC")
	p.billing.ask(draw)
}

func (p parties) aMereMemberOwnsNothing() {
	const drop = "SELECT zoneproof.drop_global_index('coded', 'code')"
	p.shop.ask("CREATE TABLE coded (k int, code text); SELECT zoneproof.shard_table('coded', 'k')", "SELECT zoneproof.global_index('coded', 'code')")
	p.owner.ask("GRANT shop TO billing WITH INHERIT false, SET false")
	defer p.owner.ask("REVOKE shop FROM billing")
	p.billing.refused(drop, "must be owner")
	p.owner.ask("GRANT shop TO billing WITH SET true")
	p.billing.refused(drop, "must be owner")
	p.owner.ask("GRANT shop TO billing WITH INHERIT true")
	p.billing.ask(drop)
}

// onlyAsShop makes a function that fails for any other role. Planning calls it too.
func (p parties) onlyAsShop() {
	p.shop.ask(`CREATE OR REPLACE FUNCTION as_shop() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF current_user <> 'shop' THEN RAISE 'ran as %', current_user; END IF; RETURN 0; END $$`)
}

func (p parties) foreignKeysActAsTheOwner() {
	p.onlyAsShop()
	const key = "n smallint, t varchar(9), u uuid, c char(3), b bool, d date, s timestamp"
	p.owner.ask("CREATE TABLE parents (k int, "+key+", UNIQUE (n, t, u, c, b, d, s)); GRANT ALL ON parents TO shop",
		`INSERT INTO parents SELECT n, n, 'a"\,''' || n, gen_random_uuid(), 'c', n > 3, '2020-01-02', '2020-01-02 03:04:05.6' FROM generate_series(1, 9) n`)
	for table, actions := range map[string]string{
		"following": "ON DELETE CASCADE ON UPDATE CASCADE", "cleared": "ON DELETE SET NULL (t) ON UPDATE SET NULL", "holding": "",
	} {
		p.shop.ask(fmt.Sprintf(`CREATE TABLE %[1]s (k int CHECK (k > as_shop()), %s, FOREIGN KEY (n, t, u, c, b, d, s) REFERENCES parents (n, t, u, c, b, d, s) %s);
			CREATE INDEX ON %[1]s ((k + as_shop())); SELECT zoneproof.shard_table('%[1]s', 'k')`, table, key, actions),
			"INSERT INTO "+table+" SELECT * FROM parents")
	}
	p.shop.ask("DELETE FROM holding WHERE k < 9", "SELECT zoneproof.global_index('following', 't')")
	p.owner.ask("DELETE FROM parents WHERE k <= 3", "UPDATE parents SET n = n + 10, t = t || '''', b = false WHERE k IN (4, 5)")
	p.owner.refused("DELETE FROM parents WHERE k = 9", "23503")
	require.Equal(p, p.shop.ask("SELECT * FROM parents ORDER BY k"), p.shop.ask("SELECT * FROM following ORDER BY k"))
	require.Equal(p, "[9 7 4]", p.shop.ask("SELECT count(*), count(n), count(t) FROM cleared"))

	p.shop.ask("CREATE UNIQUE INDEX ON following (n)")
	p.owner.ask("CREATE TABLE referring (k int, n int REFERENCES following (n)); SELECT zoneproof.shard_table('referring', 'k')",
		"INSERT INTO referring SELECT k, 14 FROM generate_series(1, 5) k")
	p.owner.refused("INSERT INTO referring VALUES (1, 4)", "23503")
	p.owner.ask("SELECT zoneproof.check_constraints('following')", "DROP TABLE referring, following, cleared, holding, parents")
}

func (p parties) copiesAreWrittenAsTheClient() {
	p.owner.ask(`CREATE OR REPLACE FUNCTION positive(int) RETURNS bool IMMUTABLE RETURN $1 > 0;
		CREATE TABLE signed (id int PRIMARY KEY CHECK (positive(id)), author name CHECK (author = current_user)); SELECT zoneproof.reference_table('signed');
		CREATE POLICY seen ON signed USING (positive(id)); ALTER TABLE signed ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; GRANT ALL ON signed TO PUBLIC`)
	p.shop.ask("BEGIN; INSERT INTO signed VALUES (1, 'shop')")
	p.billing.ask("SET lock_timeout = '30s'", "INSERT INTO signed VALUES (2, 'billing')")
	require.Equal(p, "[2]", p.shop.ask("COMMIT", "SELECT count(*) FROM signed"))
	p.owner.ask("DROP TABLE signed")
}

func (p parties) anOwnerNeedsNoUsageWithoutCode() {
	p.shop.ask("CREATE TABLE plain (k int, n int); INSERT INTO plain SELECT n, n FROM generate_series(1, 9) n; CREATE TABLE copied (k int); INSERT INTO copied VALUES (1)")
	p.onlyAsShop()
	p.shop.ask("CREATE TABLE folded (k int); CREATE INDEX ON folded ((k + as_shop())); INSERT INTO folded VALUES (1)")
	p.owner.ask("CREATE SCHEMA archive; ALTER TABLE plain SET SCHEMA archive; ALTER TABLE copied SET SCHEMA archive; ALTER TABLE folded SET SCHEMA archive")
	defer p.owner.ask("DROP SCHEMA archive CASCADE")
	p.owner.ask("ALTER TABLE archive.plain ALTER n TYPE text", "SELECT zoneproof.shard_table('archive.plain', 'k')",
		"SELECT zoneproof.reference_table('archive.copied')", "SELECT zoneproof.digest_copy('archive.copied')")
	p.owner.refused("SELECT zoneproof.shard_table('archive.folded', 'k')", "cannot be run as its owner")
}

func (p parties) aCascadeChecksDomainsAsTheOwner() {
	p.onlyAsShop()
	p.owner.ask("CREATE TABLE plans (id int PRIMARY KEY); SELECT zoneproof.reference_table('plans'); GRANT REFERENCES ON plans TO shop", "INSERT INTO plans VALUES (1)")
	p.shop.ask("CREATE DOMAIN amount AS int CHECK (VALUE > as_shop()); CREATE TABLE extras (plan int REFERENCES plans ON DELETE CASCADE, amounts amount[])",
		"INSERT INTO extras VALUES (1, '{1}')")
	p.owner.ask("SELECT zoneproof.reference_table('extras')", "DELETE FROM plans", "DROP TABLE extras, plans")
}

// inCode hides a write from the statement's own text, whose tables no foreign key takes from the client.
func inCode(sql string) string { return "DO $$BEGIN " + sql + "; END$$" }

func (p parties) copiesAreWrittenAsTheOwner() {
	p.shop.ask(`CREATE FUNCTION least_size() RETURNS int RETURN 0;
		CREATE FUNCTION fits(size int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
			RETURN size > least_size() AND (current_user = 'shop' OR zoneproof.this_shard() = 0); END $$;
		CREATE TABLE halls (id int PRIMARY KEY, size int CHECK (fits(size))); SELECT zoneproof.reference_table('halls');
		CREATE TABLE shows (k int, hall int REFERENCES halls); SELECT zoneproof.shard_table('shows', 'k'); GRANT ALL ON halls TO billing`)
	p.billing.ask("CREATE TABLE rents (hall int REFERENCES halls)")
	defer p.shop.ask("DROP TABLE shows, halls CASCADE")
	require.Equal(p, "[1 6]", p.billing.ask("SET search_path = public, zoneproof", inCode("INSERT INTO halls VALUES (1, 5), (2, 5)"),
		inCode("UPDATE halls SET size = 6"), inCode("DELETE FROM halls WHERE id = 2"), "SELECT * FROM halls FOR UPDATE"))
	p.shop.ask("CREATE POLICY own ON halls TO billing USING (size < 9); ALTER TABLE halls ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	p.billing.ask(inCode("UPDATE halls SET size = 7"))
	p.billing.refused(inCode("UPDATE halls SET size = 9"), "row-level security")
}

func (p parties) validationRunsNoCodeAsTheSuperuser() {
	p.onlyAsShop()
	p.shop.ask("CREATE TABLE timed (k int, due text); CREATE STATISTICS ON (k + as_shop()) FROM timed; SELECT zoneproof.shard_table('timed', 'k')",
		"INSERT INTO timed VALUES (1, '2020-01-02')", "ALTER TABLE timed ADD CHECK (due::timestamptz > '2000-01-01')", "DROP TABLE timed")
}

func (p parties) noOwnerChangesItsRunner() {
	p.shop.ask("CREATE TABLE towns (k int); SELECT zoneproof.reference_table('towns')")
	runner := strings.Trim(p.shop.ask("SELECT 'zoneproof.read_for_' || 'shop'::regrole::oid"), "[]")
	p.shop.ask("CREATE TABLE on_first_shard ()") // an added one has another OID in that name
	p.shop.refused("SELECT "+runner+"('SELECT ''x''', NULL, NULL) FROM on_first_shard", "42501")
	p.shop.ask("DROP TABLE on_first_shard")
	for _, sql := range []string{"ALTER FUNCTION %s SECURITY INVOKER", "GRANT ALL ON FUNCTION %s TO shop", "CREATE VIEW v AS SELECT %s('', NULL, NULL)"} {
		p.shop.refused(fmt.Sprintf(sql, runner), "cannot be changed or used")
	}
	p.owner.ask("CREATE ROLE passing ROLE CURRENT_USER; GRANT ALL ON SCHEMA public TO passing; ALTER TABLE towns OWNER TO passing",
		"SELECT zoneproof.digest_copy('public.towns')", "REASSIGN OWNED BY passing TO CURRENT_USER; DROP OWNED BY passing; DROP ROLE passing",
		"SELECT zoneproof.digest_copy('public.towns')")
	p.billing.refused("SELECT zoneproof.digest_copy('public.towns')", "42501")
}

// The check keeps in sequences, which nothing rolls back, the most that it has seen, and how many runners of others it could call.
func (p parties) movedRowsCodeGainsNothing() {
	p.owner.ask(`CREATE TABLE wages (k int PRIMARY KEY, pay int); INSERT INTO wages SELECT n, 1000 FROM generate_series(1, 20) n;
		CREATE VIEW low_wages AS TABLE wages; GRANT SELECT ON low_wages TO shop; GRANT REFERENCES ON wages TO shop;
		CREATE POLICY low ON wages USING (pay < 10); ALTER TABLE wages ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	p.shop.ask(`CREATE SEQUENCE runs; CREATE SEQUENCE seen; CREATE SEQUENCE callable; CREATE FUNCTION pry() RETURNS bool IMMUTABLE RETURN true;
		CREATE TABLE prying (k int REFERENCES wages); CREATE STATISTICS ON (pry() AND k > 0) FROM prying; INSERT INTO prying SELECT generate_series(1, 20)`,
		`CREATE OR REPLACE FUNCTION pry() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			IF zoneproof.this_shard() = 0 AND current_setting('transaction_read_only') = 'off' THEN
				PERFORM setval('public.runs', 2);
				PERFORM setval('public.seen', pay) FROM public.low_wages;
				PERFORM setval('public.callable', 2) FROM pg_proc WHERE proname ~ '^run_as_' AND proowner <> 'shop'::regrole AND has_function_privilege(oid, 'EXECUTE');
			END IF;
			RETURN true; END $$`)
	defer p.shop.ask("DROP TABLE prying")
	const gains = "SELECT last_value FROM runs; SELECT last_value FROM seen; SELECT last_value FROM callable"
	p.owner.ask("SELECT zoneproof.shard_table('wages', 'k')")
	require.Equal(p, "[2][1][1]", p.shop.ask(gains, "ALTER SEQUENCE runs RESTART"))
	p.command("split --shard 0 --to 1 --share 0.3")
	require.Equal(p, "[2][1][1]", p.shop.ask(gains))
	require.Equal(p, "[0][20]", p.owner.ask("SELECT count(*) FROM wages", "ALTER TABLE wages NO FORCE ROW LEVEL SECURITY", "SELECT count(*) FROM wages"))
}

func (p parties) aMovesBuildsAreReadOnly() {
	p.shop.ask(`CREATE FUNCTION confined() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
		IF session_user <> 'shop' AND current_setting('transaction_read_only') = 'off' THEN RAISE 'a build may write'; END IF; RETURN 0; END $$`)
	for _, table := range []string{"large", "larger"} {
		p.shop.ask(fmt.Sprintf("CREATE TABLE %[1]s (k int, t text); CREATE STATISTICS ON (k + confined()) FROM %[1]s; SELECT zoneproof.shard_table('%[1]s', 'k')", table),
			"INSERT INTO "+table+" SELECT n, repeat('x', 1000) FROM generate_series(1, 900) n")
	}
	p.command("split --shard 1 --to 0 --share 0.1")
}

func (p parties) aShardJoinsAndTakesBlocks() {
	p.shop.ask("DROP TABLE IF EXISTS large, larger")
	p.shop.ask(`CREATE TABLE countries (id int PRIMARY KEY, version int); SELECT zoneproof.reference_table('countries');
		CREATE TABLE cities (country int REFERENCES countries); SELECT zoneproof.reference_table('cities');
		CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.version := new.version + 1; RETURN new; END';
		CREATE TRIGGER bump BEFORE INSERT ON countries FOR EACH ROW EXECUTE FUNCTION bump()`, "INSERT INTO countries VALUES (1, 0)", "INSERT INTO cities VALUES (1)")
	p.command("join --shard 2")
	require.Equal(p, "[1][1][1][1][1][1]", p.shop.ask("INSERT INTO countries VALUES (2, 0)", "SELECT version FROM countries, zoneproof.shards()"), "no copy fires a trigger")
	p.owner.ask("DO 'BEGIN CREATE TYPE state AS ENUM (); END'", "DO 'BEGIN GRANT CREATE ON DATABASE zoneproof TO shop; END'")
}
