package move_test

import (
	"fmt"
	"io"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
)

// The copiers and a second run have sessions of their own.
func (s site) ownSettings() {
	const rows = "COPY public.days (d) FROM stdin;\n01/02/2020\n\\.\n"
	for _, c := range []struct{ script, stored, complaint string }{
		{script: "SET datestyle = DMY; INSERT INTO public.days VALUES ('03/04/2020');\n" + rows, stored: "2020-02-01 2020-04-03"},
		{script: "INSERT INTO public.days VALUES ('03/04/2020'); SET datestyle = DMY;\n" + rows, stored: "2020-02-01 2020-03-04"},
		{script: "COPY public.days (d) FROM stdin; INSERT INTO public.days VALUES ('2020-05-06');\n01/02/2020\n\\.\n", stored: "2020-01-02 2020-05-06"},
		{script: "select set_config('datestyle', 'DMY', false);\n" + rows, stored: "2020-02-01"},
		{script: "BEGIN;\nSET LOCAL datestyle = DMY;\n" + rows + "COMMIT;", complaint: "use a plain SET"},
		{script: "SELECT pg_catalog.set_config('datestyle', 'DMY', true);\n" + rows, complaint: "use a plain SET"},
		{script: "SELECT 1, set_config('datestyle', 'DMY', false);\n" + rows, complaint: "use a plain SET"},
		{script: "SELECT public.set_limit(0.1);\n" + rows, complaint: "use a plain SET"},
		{script: "DO 'BEGIN SET datestyle = DMY; END';\n" + rows, complaint: "has changed DateStyle"},
		{script: "DO 'BEGIN SET app.tenant = 1; END';\n" + rows, complaint: "has changed app.tenant"},
		{script: "DO $$BEGIN PERFORM set_config('app' || '.' || 'tenant', '1', false); END$$;\n" + rows, complaint: "0A000"},
		{script: "DO $$BEGIN EXECUTE 'SET app' || '.' || 'tenant = 1'; END$$;\n" + rows, complaint: "0A000"},
		{script: "CREATE PROCEDURE public.use() LANGUAGE sql AS $$SELECT set_config('app.tenant', '1', false)$$;\nCALL public.use();\n" + rows, complaint: "has changed app.tenant"},
		{script: "INSERT INTO public.days SELECT NULL WHERE set_config('datestyle', 'DMY', false) = '';\n" + rows, complaint: "use a plain SET"},
		{script: "CREATE TABLE public.set_config (a int);\nINSERT INTO public.set_config (a) VALUES (1);\n" + rows, stored: "2020-01-02"},
		{
			script: "SET app.tenant = 1;\nCREATE FUNCTION public.tenant() RETURNS text RETURN current_setting('app.tenant');\n" +
				"DO 'BEGIN PERFORM 1; DROP FUNCTION public.tenant; END';\n" + rows,
			stored: "2020-01-02",
		},
		{script: "DO 'BEGIN SET LOCAL app.tenant = 1; SET LOCAL datestyle = DMY; END';\n" + rows, stored: "2020-01-02"},
	} {
		s.empty()
		script := "CREATE TABLE public.days (d date);\n" + c.script + endOfDump
		if err := s.load(script); c.complaint == "" {
			assert.NoError(s, err, c.script)
		} else {
			assert.ErrorContains(s, err, c.complaint, c.script)
			assert.Error(s, s.load(script), "a second run of %s", c.script)
		}
		assert.Equal(s, c.stored, s.value("SELECT d::text FROM days ORDER BY d"), c.script)
	}
}

func (s site) rowsThatAreNotLines() {
	for _, c := range []struct{ options, rows, stored string }{
		{"(FORMAT csv, HEADER)", "note\na\nb\nc\n", "a b c"},
		{"(HEADER)", "note\na\nb\nc\n", "a b c"},
		{"CSV", "\"a\nb\"\nc\n", "a-b c"},
		{"", "a\\\nb\nc\\\\\nd\n", `a-b c\ d`},
	} {
		s.empty()
		script := "CREATE TABLE public.notes (note text);\nCOPY public.notes FROM stdin " + c.options + ";\n" + c.rows + "\\.\n" + endOfDump
		require.NoError(s, move.Load{URL: s.url, Dump: strings.NewReader(script), BatchBytes: 1, Progress: io.Discard}.Run(s.Context()), c.options)
		assert.Equal(s, c.stored, s.value(`SELECT translate(note, E'\n', '-') FROM notes ORDER BY 1`), c.options)
	}
}

// The earlier rows take a second, in which a later batch that didn't wait would pass them.
func (s site) rowsThatDependOnOthers() {
	const (
		prices = `CREATE TABLE public.prices (id int CHECK (pg_catalog.pg_sleep(1)::text = ''), p int);
			CREATE FUNCTION public.price(int) RETURNS int RETURN (SELECT p FROM public.prices WHERE id = $1);`
		rows = "\nCOPY public.prices FROM stdin;\n1\t7\n\\.\n"
		some = "COPY public.sales (id) FROM stdin;\n1\n\\.\n"
		all  = "COPY public.sales FROM stdin;\n1\t7\n\\.\n"
	)
	for _, script := range []string{
		`CREATE TABLE public.sales (id int, p int);
		CREATE FUNCTION public.fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.p := public.price(NEW.id); RETURN NEW; END$$;
		CREATE TRIGGER fill BEFORE INSERT ON public.sales FOR EACH ROW EXECUTE FUNCTION public.fill();` + rows + all,
		"CREATE TABLE public.sales (id int, p int DEFAULT public.price(1));" + rows + some,
		"CREATE TABLE public.sales (id int, p int DEFAULT public.price(1));" + rows + "COPY public.sales FROM stdin (DEFAULT 'D');\n1\tD\n\\.\n",
		"CREATE TABLE public.sales (id int, p int CHECK (public.price(id) IS NOT NULL));" + rows + all,
		"ALTER TABLE public.prices ADD UNIQUE (p); CREATE TABLE public.sales (id int, p int REFERENCES public.prices (p));" + rows + all,
	} {
		s.empty()
		require.NoError(s, s.load(prices+script+endOfDump), script)
		assert.Equal(s, "7", s.value("SELECT coalesce(p, 0)::text FROM sales"), script)
	}

	// Or else those would pass because no batch ever overlaps another.
	s.do("CREATE TABLE plain (LIKE prices INCLUDING CONSTRAINTS)")
	s.shard("spread", "k int, n bigserial")
	for _, table := range []string{"plain", "spread"} {
		assert.Equal(s, "true", s.value("SELECT ("+fmt.Sprintf(move.InertSQL, "'"+table+"'::regclass", 2)+")::text"), table)
	}
}

// A second run would skip the INSERT, and store later rows without the setting.
func (s site) triggersSetting() {
	script := func(local, trigger string) string {
		return `CREATE TABLE public.tenants (k int);
INSERT INTO public.tenants VALUES (0);
CREATE FUNCTION public.use() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.tenant', '1', ` + local + `); RETURN NEW; END$$;
CREATE ` + trigger + ` FOR EACH ROW EXECUTE FUNCTION public.use();
INSERT INTO public.tenants VALUES (1);
`
	}
	const plain, deferred = "TRIGGER use BEFORE INSERT ON public.tenants", "CONSTRAINT TRIGGER use AFTER INSERT ON public.tenants INITIALLY DEFERRED"
	require.ErrorContains(s, s.load(script("false", deferred)+endOfDump), "SET in a deferrable trigger is not supported")
	s.empty()
	require.ErrorContains(s, s.load(script("false", plain)+endOfDump), "this has changed app.tenant")
	require.ErrorContains(s, s.load(script("false", plain)+endOfDump), "this may have changed a setting")
	assert.Equal(s, "true", s.value(`SELECT (s.xmin = t.xmin)::text FROM zoneproof_load.steps s, tenants t WHERE checksum = -2 AND k = 1`),
		"the step was spoiled by its own commit, so no lost session could have hidden the setting")
	s.empty()
	require.ErrorContains(s, s.load(script("true", plain)+"SELECT 1 / 0;"+endOfDump), "division by zero")
	require.NoError(s, s.load(script("true", plain)+endOfDump))
	assert.Equal(s, "0 1", s.value("SELECT k::text FROM tenants ORDER BY 1"))
}
