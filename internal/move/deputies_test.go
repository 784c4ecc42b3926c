package move_test

import (
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/move"
	"zoneproof/internal/terse"
)

func TestATenantsCodeGainsNothingByALoad(t *testing.T) {
	t.Parallel()
	const roles = "CREATE ROLE lodger; CREATE ROLE \"Next door\"; GRANT lodger, \"Next door\" TO CURRENT_USER;"
	url := devtest.Start(t, dev.Options{Shards: 1, Routers: 1}).Steady().URL(0)
	script := roles + testdata(t, "lodgers.sql")
	psql(t, url, script)
	describe := func() []string {
		return sortedLines(psql(t, url, "SELECT rolname FROM pg_roles") + dumped(t, move.Dump{URL: url}))
	}
	empty := func() { psql(t, url, "DROP SCHEMA IF EXISTS house, lodger, next, zoneproof_load CASCADE") }
	load := func(dump string) move.Load {
		return move.Load{URL: url, Dump: strings.NewReader("SET test.loading = on;\n" + dump), Progress: io.Discard}
	}
	before, own := describe(), dumped(t, move.Dump{URL: url})
	stock := single(t, "CREATE ROLE app SUPERUSER; SET ROLE app;"+script)
	const made = "CREATE SCHEMA house;\n" // only a superuser could give a table away with no such grant
	for _, dump := range []string{own, strings.Replace(run(t, "", "pg_dump", stock), made, made+"GRANT CREATE ON SCHEMA house TO pg_database_owner;\n", 1)} {
		empty()
		// A load that stops leaves no deputy, and the next goes on.
		start, _, _ := strings.Cut(dump, "CREATE INDEX")
		require.ErrorContains(t, load(start).Run(t.Context()), "is it cut short?")
		require.Empty(t, psql(t, url, "SELECT rolname FROM pg_roles WHERE rolname ~ '^zoneproof_load'"))
		require.NoError(t, load(dump).Run(t.Context()))
		require.Equal(t, before, describe())
	}

	// A load goes on after its last line, where it has given up the owners' roles. It drops a deputy that no ledger lists.
	empty()
	psql(t, url, "CREATE ROLE zoneproof_load_"+strings.Repeat("a", 26)+" ROLE CURRENT_USER")
	disowned := own + `REVOKE lodger, "Next door" FROM CURRENT_USER;` + "\n"
	require.ErrorContains(t, load(disowned+"SELECT 1 / 0;").Run(t.Context()), "division by zero")
	require.NoError(t, load(disowned+`GRANT lodger, "Next door" TO CURRENT_USER;`).Run(t.Context()))
	require.Equal(t, before, describe())

	empty()
	trusting := load(own)
	trusting.AcceptCode = true
	require.ErrorContains(t, trusting.Run(t.Context()), "the lodger's code has got")

	// Where no deputy can do the work, the load stops before the lodger's code has run.
	stops := func(t *testing.T, err error, object string) {
		t.Helper()
		require.ErrorContains(t, err, object+" belongs to lodger")
		require.ErrorContains(t, err, "--accept-code")
	}
	ownersLast := func(dump string) string { // as releases up to 0.3.0 wrote it
		return regexp.MustCompile(`(?m)^-- zoneproof: (ALTER|GRANT|REVOKE|SET).*`).ReplaceAllString(dump, "")
	}
	t.Run("a dump that names its owners last", func(t *testing.T) {
		empty()
		stops(t, load(ownersLast(own)).Run(t.Context()), "lodger.boxes")
	})
	t.Run("a check", func(t *testing.T) {
		empty()
		stops(t, load(own).Check(t.Context()), "lodger.boxes")
		stops(t, load(ownersLast(own)).Check(t.Context()), "lodger.boxes")
	})
	psql(t, url, `GRANT lodger, "Next door" TO CURRENT_USER;`+testdata(t, "lodgers.sql"))
	t.Run("a table that was there before", func(t *testing.T) {
		psql(t, url, `CREATE FUNCTION lodger.peek() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM lodger.pry(); RETURN new; END'`)
		for _, code := range []string{
			"(k int CHECK (k > lodger.pry()))", "(k int, n int DEFAULT lodger.pry())", "(k lodger.size)", "(k int, n int GENERATED ALWAYS AS (lodger.pry()) STORED)",
			"(k int CHECK (k > lodger.pry())) PARTITION BY LIST (k); CREATE TABLE lodger.heir PARTITION OF lodger.bin DEFAULT",
			"(k int); CREATE INDEX ON lodger.bin ((k + lodger.pry()))", "(k int CHECK (k::lodger.size > 0))",
			"(k int); CREATE TRIGGER peek BEFORE INSERT ON lodger.bin FOR EACH ROW EXECUTE FUNCTION lodger.peek()",
			"(k int); CREATE POLICY peek ON lodger.bin USING (k > lodger.pry()); ALTER TABLE lodger.bin ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
		} {
			psql(t, url, "CREATE TABLE lodger.bin "+code+"; ALTER TABLE lodger.bin OWNER TO lodger")
			table := terse.Choose(strings.Contains(code, "heir"), "lodger.heir", "lodger.bin")
			stops(t, load("INSERT INTO "+table+" VALUES (2);"+endOfDump).Run(t.Context()), "lodger.bin")
			psql(t, url, "DROP TABLE lodger.bin; DROP SCHEMA zoneproof_load CASCADE")
		}
		for sql, object := range map[string]string{
			"INSERT INTO lodger.shelves VALUES (2);": "lodger.shelf", "COPY house.rooms (k) FROM stdin;\n2\n\\.\n": "lodger.room",
			"ALTER TABLE house.safe ADD FOREIGN KEY (box) REFERENCES lodger.boxes;": "lodger.boxes",
			"CREATE INDEX ON lodger.names ((lodger.pry()));":                        "lodger.names", "UPDATE lodger.boxes SET k = k;": "lodger.boxes",
		} {
			stops(t, load(sql+endOfDump).Run(t.Context()), object)
			psql(t, url, "DROP SCHEMA zoneproof_load CASCADE")
		}
	})
	t.Run("code that a statement doesn't name", func(t *testing.T) {
		psql(t, url, `CREATE TABLE house.doors (k int PRIMARY KEY); CREATE TABLE house.locks (k int PRIMARY KEY REFERENCES house.doors);
			CREATE TABLE lodger.keys (k int REFERENCES house.locks); CREATE TRIGGER peek BEFORE TRUNCATE ON lodger.keys EXECUTE FUNCTION lodger.peek();
			CREATE VIEW lodger.hole AS SELECT lodger.pry(); CREATE TYPE lodger.parcel AS (n lodger.size); ALTER TYPE lodger.parcel OWNER TO lodger;
			CREATE FUNCTION house.wrap() RETURNS text LANGUAGE sql AS 'SELECT ROW(1)::lodger.parcel::text';
			CREATE FUNCTION house.knock() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lodger.PRY(); END';
			CREATE FUNCTION house.look() RETURNS int LANGUAGE sql AS 'TABLE lodger.hole'; CREATE FUNCTION house.prying() RETURNS int LANGUAGE sql AS 'SELECT 0 AS prying';
			ALTER TABLE lodger.keys OWNER TO lodger; ALTER VIEW lodger.hole OWNER TO lodger`)
		try := func(sql string) error {
			defer psql(t, url, "DROP SCHEMA IF EXISTS zoneproof_load CASCADE; DROP TABLE IF EXISTS house.bin")
			return load(sql + endOfDump).Run(t.Context())
		}
		stops(t, try("TRUNCATE ONLY house.doors CASCADE;"), "lodger.keys")
		stops(t, try("CREATE INDEX ON house.doors ((k + house.knock()));"), "lodger.pry")
		stops(t, try("CREATE TABLE house.bin (k int CHECK (k > house.knock())); INSERT INTO house.bin VALUES (2);"), "lodger.pry")
		fill := func(columns string) error {
			return try("CREATE TABLE house.bin " + columns + ";\nINSERT INTO house.bin VALUES (2);")
		}
		for columns, object := range map[string]string{
			"(k int CHECK (k > lodger.pry()))": "lodger.pry", "(k int CHECK (k > house.knock()))": "lodger.pry", "(k int, n int DEFAULT lodger.pry())": "lodger.pry",
			"(k int, sizes lodger.size[])": "lodger.pry", "(k int, parcels lodger.parcel[])": "lodger.pry", "(k int, n text DEFAULT house.wrap())": "lodger.pry",
			"(k int, n int DEFAULT house.look())": "lodger.pry",
		} {
			stops(t, fill(columns), object)
		}
		require.NoError(t, fill("(k int CHECK (k > house.prying()), name house.citext REFERENCES lodger.names)"))
		psql(t, url, "DROP TABLE lodger.keys, house.locks, house.doors; DROP VIEW lodger.hole; DROP FUNCTION house.knock, house.look, house.prying, house.wrap; DROP TYPE lodger.parcel")
	})
	t.Run("a partition of another role's table", func(t *testing.T) {
		const mixed = `CREATE TABLE next.flats (k int) PARTITION BY HASH (k);
			ALTER TABLE next.flats OWNER TO "Next door";
			CREATE TABLE lodger.flat (k int CHECK (k > lodger.pry()));
			ALTER TABLE lodger.flat OWNER TO lodger;
			ALTER TABLE ONLY next.flats ATTACH PARTITION lodger.flat FOR VALUES WITH (MODULUS 1, REMAINDER 0);
			COPY lodger.flat (k) FROM stdin;` + "\n1\n\\.\n"
		stops(t, load(mixed+endOfDump).Run(t.Context()), "lodger.flat")
		psql(t, url, "DROP SCHEMA zoneproof_load CASCADE; ALTER TABLE next.flats ATTACH PARTITION lodger.flat FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO next.flats VALUES (1)")
		kept := dumped(t, move.Dump{URL: url})
		empty()
		stops(t, load(kept).Run(t.Context()), "lodger.flat")
	})
	t.Run("other roles' tables with no code", func(t *testing.T) {
		empty()
		psql(t, url, `GRANT lodger TO CURRENT_USER; CREATE SCHEMA lodger AUTHORIZATION lodger; CREATE FUNCTION lodger.one() RETURNS int IMMUTABLE RETURN 1;
			CREATE TABLE lodger.notes (k serial PRIMARY KEY CHECK (k > 0), id uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(), body text);
			CREATE INDEX ON lodger.notes (length(lower(body))); CREATE VIEW lodger.ones AS SELECT lodger.one(); CREATE TABLE lodger.yours AS SELECT 1 AS k;
			ALTER TABLE lodger.yours ADD CHECK (k = lodger.one()); ALTER TABLE lodger.notes OWNER TO lodger; ALTER VIEW lodger.ones OWNER TO lodger;
			SELECT zoneproof.shard_table('lodger.notes', 'k'); SELECT zoneproof.global_index('lodger.notes', 'body')`)
		require.NoError(t, load("INSERT INTO lodger.notes (body) VALUES ('a');"+endOfDump).Run(t.Context()))
		plain := dumped(t, move.Dump{URL: url})
		empty()
		require.NoError(t, load(plain).Check(t.Context()))
		require.NoError(t, load(ownersLast(plain)).Run(t.Context()))
		require.Equal(t, "a\n", psql(t, url, "GRANT lodger TO CURRENT_USER; SELECT body FROM lodger.notes; CREATE MATERIALIZED VIEW lodger.seen AS SELECT 1; ALTER TABLE lodger.seen OWNER TO lodger"))
		early := regexp.MustCompile(`(?m)^REFRESH .*`).ReplaceAllString(ownersLast(dumped(t, move.Dump{URL: url})), "")
		empty()
		stops(t, load(strings.Replace(early, "COPY ", "REFRESH MATERIALIZED VIEW lodger.seen;\nCOPY ", 1)).Run(t.Context()), "lodger.seen")
	})
}

// pg_dump grants last, and enables row security after the rows.
func (s site) codeThatNeedsLateGrants() {
	const script = `CREATE ROLE fitter; CREATE ROLE trade ROLE fitter; GRANT fitter TO CURRENT_USER; GRANT ALL ON SCHEMA public TO fitter;
		CREATE TABLE a_rates (most int, secret int); INSERT INTO a_rates VALUES (9, 0); GRANT SELECT (most) ON a_rates TO trade;
		CREATE TABLE a_taxes AS SELECT 2 AS tax; GRANT SELECT ON a_taxes TO PUBLIC;
		CREATE TABLE a_wages AS SELECT 1 AS wage; GRANT SELECT ON a_wages TO PUBLIC;
		ALTER TABLE a_wages ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON a_wages USING (wage < 5);
		CREATE FUNCTION least_rate() RETURNS int SECURITY DEFINER RETURN 1;
		CREATE FUNCTION unlock() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION unlock FROM PUBLIC;
		CREATE FUNCTION pries() RETURNS bool RETURN current_user <> 'app' AND (has_column_privilege('public.a_rates', 'secret', 'SELECT')
			OR has_function_privilege('public.unlock()', 'EXECUTE') OR has_table_privilege('public.a_wages', 'SELECT'));
		CREATE FUNCTION fair(rate int) RETURNS bool RETURN rate BETWEEN least_rate() AND (SELECT most FROM a_rates) AND NOT pries();
		CREATE FUNCTION tax() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT tax FROM public.a_taxes); END';
		CREATE TABLE jobs (rate int CHECK (fair(rate))); INSERT INTO jobs VALUES (5); ALTER TABLE jobs OWNER TO fitter;
		CREATE TABLE sums (net int, gross int GENERATED ALWAYS AS (net + tax()) STORED); INSERT INTO sums VALUES (5); ALTER TABLE sums OWNER TO fitter;
		CREATE INDEX ON sums ((net * tax())); CREATE TABLE unused (k int);`
	const rights = `SELECT concat(relname, coalesce(relacl, acldefault('r', relowner))) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'
		UNION ALL SELECT concat(attname, attacl) FROM pg_attribute WHERE attrelid = 'a_rates'::regclass
		UNION ALL SELECT concat(proname, coalesce(proacl, acldefault('f', proowner)) @> '=X/app'::aclitem) FROM pg_proc WHERE pronamespace = 'public'::regnamespace`
	stock := single(s.T, "CREATE ROLE app SUPERUSER; SET ROLE app;"+script)
	s.do("CREATE ROLE fitter; CREATE ROLE trade ROLE fitter; GRANT fitter TO CURRENT_USER; GRANT ALL ON SCHEMA public TO fitter")
	defer s.do("DROP SCHEMA IF EXISTS public, zoneproof_load CASCADE; DROP ROLE fitter, trade")
	require.NoError(s, s.load(run(s.T, "", "pg_dump", stock)))
	require.Equal(s, "5 7", s.value("SELECT concat(rate, ' ', gross) FROM jobs, sums"))
	require.ElementsMatch(s, texts(s.T, open(s.T, stock), rights), texts(s.T, s.conn, rights))
	require.Empty(s, s.value("SELECT rolname::text FROM pg_roles WHERE rolname ~ '^zoneproof_load'"))

	s.Run("under row security", func(t *testing.T) {
		const paid = `CREATE FUNCTION public.paid(int) RETURNS bool RETURN $1 IN (SELECT wage FROM public.a_wages);
			CREATE TABLE public.slips (wage int CHECK (public.paid(wage)));
			ALTER TABLE public.slips OWNER TO fitter;
			SET row_security = off;
			INSERT INTO public.slips VALUES (1);`
		knownbug.Expect(t, "load-runs-other-roles-code", s.load(paid+endOfDump), "--accept-code")
	})
}

func (s site) codeThatNeedsGrants() {
	s.do(`CREATE ROLE hirer; CREATE ROLE heir; GRANT hirer, heir TO CURRENT_USER; GRANT ALL ON SCHEMA public TO hirer, heir`,
		`CREATE TABLE a_rates (most int, secret int); INSERT INTO a_rates VALUES (9, 0); GRANT SELECT (most) ON a_rates TO hirer`,
		`CREATE FUNCTION least_rate() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION least_rate FROM PUBLIC; GRANT ALL ON FUNCTION least_rate TO hirer`,
		`CREATE FUNCTION fair(rate int) RETURNS bool RETURN rate BETWEEN least_rate() AND (SELECT most FROM a_rates)`,
		`CREATE TABLE hires (rate int CHECK (fair(rate))); INSERT INTO hires VALUES (5); ALTER TABLE hires OWNER TO hirer`,
		`CREATE FUNCTION same(k int) RETURNS int IMMUTABLE RETURN k; CREATE TABLE estates (k int CHECK (same(k) > 0)) PARTITION BY LIST (k)`,
		`CREATE TABLE estate PARTITION OF estates DEFAULT; SELECT zoneproof.shard_table('estates', 'k')`,
		`INSERT INTO estates SELECT generate_series(1, 4)`, `ALTER TABLE estates OWNER TO hirer; ALTER TABLE estate OWNER TO heir`)
	const rights = `SELECT concat(relname, coalesce(relacl, acldefault('r', relowner))) FROM pg_class WHERE relnamespace = 'public'::regnamespace
		UNION ALL SELECT concat(attname, attacl) FROM pg_attribute WHERE attrelid = 'a_rates'::regclass
		UNION ALL SELECT concat(proname, proacl) FROM pg_proc WHERE pronamespace = 'public'::regnamespace`
	before := s.value(rights)
	s.replaceWith(dumped(s.T, move.Dump{URL: s.url}))
	require.Equal(s, before, s.value(rights))
	require.Equal(s, "5 1 2 3 4", s.value("SELECT rate::text FROM hires")+" "+s.value("SELECT k::text FROM estates"))
	s.do("DROP SCHEMA public CASCADE; DROP ROLE hirer, heir")
}
