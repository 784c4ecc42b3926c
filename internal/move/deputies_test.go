package move_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/move"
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

	t.Run("a dump that names its owners last", func(t *testing.T) {
		empty()
		earlier := strings.ReplaceAll(own, "-- zoneproof: ALTER", "-- ALTER") // as releases up to 0.3.0 wrote it
		knownbug.Expect(t, "load-runs-other-roles-code", load(earlier).Run(t.Context()), "the lodger's code has got")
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
