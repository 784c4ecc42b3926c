package move_test

import (
	"io"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
)

const endOfDump = "\n-- PostgreSQL database dump complete\n"

func (s site) ownTransactions() {
	const (
		replace = "DROP TABLE public.orders;\nCREATE TABLE public.orders (k serial);\n"
		whole   = "BEGIN;\n" + replace + "COMMIT;\nBEGIN;\nCOPY public.orders (k) FROM stdin;\n7\n\\.\nCOMMIT;"
	)
	s.do("CREATE TABLE orders (k serial); INSERT INTO orders VALUES (DEFAULT)")
	for _, c := range []struct{ script, complaint string }{
		{whole, ""},
		{replace + "END AND CHAIN;", ""},
		{"SELECT setval('orders_k_seq', 50);", ""},
		{"SET lock_timeout = 0; SELECT pg_catalog.setval('orders_k_seq', 50);", ""},
		{"ROLLBACK;\n" + replace, "line 1 controls a transaction"},
		{replace + "SELECT 1; COMMIT;", "line 3 controls a transaction"},
		{replace + "COMMIT; -- done\nSELECT 1;", "line 3 controls a transaction"},
	} {
		err := move.Load{URL: s.url, Dump: strings.NewReader(c.script + endOfDump), Progress: io.Discard}.Check(s.Context())
		require.Equal(s, "1", s.value("SELECT k::text FROM orders"), c.script)
		require.Equal(s, "1", s.value("SELECT last_value::text FROM orders_k_seq"), c.script)
		if c.complaint == "" {
			require.NoError(s, err, c.script)
		} else {
			require.ErrorContains(s, err, c.complaint)
		}
	}
	require.NoError(s, s.load(whole+endOfDump))
	require.Equal(s, "7", s.value("SELECT k::text FROM orders"))
}

func (s site) codeInACheck() {
	check := func(script string) (string, error) {
		var said strings.Builder
		err := move.Load{URL: s.url, Dump: strings.NewReader(script + endOfDump), Progress: &said}.Check(s.Context())
		return said.String(), err
	}
	_, err := check("DO 'BEGIN PERFORM 1 / 0; END';")
	require.ErrorContains(s, err, "1 statements of the schema would fail", "with no sequence at stake, code is tried")

	s.do(`CREATE TABLE orders (k serial); INSERT INTO orders VALUES (DEFAULT);
		CREATE FUNCTION move_on() RETURNS bigint LANGUAGE sql AS $$SELECT setval('orders_k_seq', 50)$$;
		CREATE PROCEDURE go_on() LANGUAGE sql AS 'SELECT move_on()'`)
	for _, script := range []string{
		"DO $$ BEGIN PERFORM setval('orders_k_seq', 50); END $$;",
		"DO $$ BEGIN SET LOCAL lock_timeout = 0; EXCEPTION WHEN others THEN NULL; END; $$; CALL go_on();",
		"SELECT move_on();",
		`SELECT "setval"('orders_k_seq', 50);`,
		"SELECT pg_catalog.set_config('app.n', move_on()::text, false);",
		"SELECT pg_catalog.set_config('app.n', '1', false) FROM move_on();",
		"GRANT SELECT ON orders TO PUBLIC; INSERT INTO orders VALUES (move_on());",
		"UPDATE orders SET k = move_on();",
		"EXPLAIN ANALYZE SELECT move_on();",
		"ALTER TABLE orders ADD n int DEFAULT nextval('orders_k_seq');",
		"ALTER TABLE orders RENAME TO old; ALTER TABLE old ALTER k TYPE bigint USING nextval('orders_k_seq');",
		"ALTER TABLE orders RENAME TO old;\nALTER TABLE old ADD CHECK (move_on() > 0);",
		"CREATE DOMAIN number AS int DEFAULT nextval('orders_k_seq');\nALTER TABLE orders ADD n number;",
		"CREATE TABLE parts (k int) PARTITION BY LIST (k);\nCREATE TABLE part PARTITION OF parts FOR VALUES IN (nextval('orders_k_seq'));",
	} {
		said, err := check(script)
		assert.NoError(s, err, script)
		assert.Equal(s, "1", s.value("SELECT last_value::text FROM orders_k_seq"), script)
		assert.Contains(s, said, "not tried", script)
		s.do("SELECT setval('orders_k_seq', 1)")
	}
	said, err := check(`SELECT pg_catalog.set_config('search_path', '', false);
		DO 'BEGIN CREATE ROLE checked; EXCEPTION WHEN duplicate_object THEN NULL; END';
		CREATE TABLE public.seats (k int); SELECT zoneproof.shard_table('public.seats', 'k');
		GRANT SELECT ON public.seats TO checked;`)
	require.NoError(s, err)
	require.Equal(s, byCodePoint+"The schema would load. Nothing was changed.\n", said)
}

func (s site) unparsedInACheck() {
	var said strings.Builder
	dump := "CREATE TABLE public.a (k int int);\nCREATE TABLE public.b (shape no_such_type);" + endOfDump
	err := move.Load{URL: s.url, Dump: strings.NewReader(dump), Progress: &said}.Check(s.Context())
	require.ErrorContains(s, err, "2 statements of the schema would fail")
	require.Contains(s, said.String(), "no_such_type")
}

func (s site) linesBelowTheEnd() {
	const (
		table = "CREATE TABLE public.schema_migrations (version text);"
		rows  = "INSERT INTO \"schema_migrations\" (version) VALUES\n('2'),\n('1');"
	)
	for _, script := range []string{
		table + endOfDump + "--\n\nSET search_path TO \"$user\", public;\n\n" + rows + "\n\n", // as Rails writes it
		table + endOfDump + "SET search_path TO public;\n" + rows + " -- by hand",
		table + endOfDump + "SET search_path TO public;\n" + rows + "\n/* by\nhand */\n",
		table + "\nSET search_path TO public;\n" + rows + " -- by hand" + endOfDump,
	} {
		require.NoError(s, s.load(script), script)
		require.Equal(s, "1 2", s.value("SELECT version FROM schema_migrations"), script)
		s.empty()
	}
	require.ErrorContains(s, s.load(table+endOfDump+"SET statement_timeout = 0;\n"), "another dump seems to begin at line 3")
	require.ErrorContains(s, s.load(table+endOfDump+"DELETE FROM public.schema_migrations"), "ends inside the statement at line 3")
}
