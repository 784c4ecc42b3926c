package move_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func (s site) emptiedMeanwhile() {
	const (
		copied   = "COPY public.orders (k) FROM stdin;\n1\n2\n\\.\n"
		inserted = "INSERT INTO public.orders VALUES (1), (2);\n"
		empty    = "COPY public.staged (k) FROM stdin;\n\\.\n"
		staged   = "COPY public.staged (k) FROM stdin;\n1\n2\n\\.\nINSERT INTO public.orders (k) TABLE public.staged;\nTRUNCATE public.staged;\n"
		fails    = "INSERT INTO public.orders VALUES (1 / 0);\n"
		mended   = "INSERT INTO public.orders VALUES (3);\n"
		loaded   = "SELECT k::text FROM orders ORDER BY k"
	)
	s.shard("orders", "k int, made timestamptz")
	s.shard("staged", "k int")
	for _, rows := range []string{copied, inserted} {
		require.ErrorContains(s, s.load(rows+fails+endOfDump), "division by zero")
		s.do("TRUNCATE orders")
		require.ErrorContains(s, s.load(rows+mended+endOfDump), "they are gone", rows)
		require.ErrorContains(s, s.load(rows+endOfDump), "they are gone", rows)
		require.Empty(s, s.value(loaded))
		s.do("INSERT INTO orders VALUES (8), (9)")
		require.ErrorContains(s, s.load(rows+mended+endOfDump), "they are gone", "refilled after %s", rows)
		s.do("TRUNCATE orders; DROP SCHEMA zoneproof_load CASCADE")
	}
	for _, rows := range []string{copied + empty, staged} {
		require.ErrorContains(s, s.load(rows+fails+endOfDump), "division by zero")
		require.NoError(s, s.load(rows+mended+endOfDump), rows)
		require.Equal(s, "1 2 3", s.value(loaded))
		s.do("TRUNCATE orders")
	}

	s.changedMeanwhile("text", copied, "1 2 3")
	s.changedMeanwhile("CSV", strings.Replace(copied, "stdin", "stdin (FORMAT csv)", 1), "1 2 3")
	s.do(`DROP TABLE orders; CREATE TABLE orders (k int PRIMARY KEY, made timestamptz DEFAULT now());
		CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.k := NEW.k % 10 + 10; RETURN NEW; END';
		CREATE TRIGGER renumber BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION renumber()`)
	s.changedMeanwhile("a trigger", copied, "11 12 13")
}

// changedMeanwhile takes a statement that gives the table "orders" the keys 1 and 2, and what it has once 3 is added.
func (s site) changedMeanwhile(kind, rows, whole string) {
	const seed, stops, gone = "INSERT INTO orders VALUES (8);", "SELECT 1 / 0;" + endOfDump, "gone"
	first, rest, _ := strings.Cut(whole, " ")
	for _, c := range []struct{ before, script, meanwhile, want string }{
		{meanwhile: "TRUNCATE orders; INSERT INTO orders VALUES (1), (2)", want: gone},
		{meanwhile: "DELETE FROM orders; INSERT INTO orders VALUES (1), (8), (9)", want: gone},
		{before: seed, meanwhile: "TRUNCATE orders;" + seed, want: gone},
		{before: seed, meanwhile: "DELETE FROM orders; INSERT INTO orders VALUES (7), (8), (9)", want: gone},
		{before: seed, meanwhile: "DELETE FROM orders WHERE k % 10 < 8", want: gone},
		{script: "TRUNCATE public.orders;\n" + rows + "SELECT FROM public.orders;\n", meanwhile: "TRUNCATE orders;" + seed, want: gone},
		{before: seed, meanwhile: "DELETE FROM orders WHERE k % 10 = 8", want: whole},
		{meanwhile: "DELETE FROM orders WHERE k = " + first, want: rest},
		{meanwhile: "VACUUM FULL orders", want: whole},
		{meanwhile: "UPDATE orders SET made = made", want: whole},
		{script: "UPDATE public.orders SET made = '2020-01-01';\n", want: whole},
		{before: seed, script: "TRUNCATE public.orders;\n" + rows, want: whole},
	} {
		s.do("DELETE FROM orders", c.before)
		require.ErrorContains(s, s.load(rows+c.script+stops), "division by zero")
		s.do(c.meanwhile)
		err := s.load(rows + c.script + "INSERT INTO public.orders VALUES (3);\n" + stops)
		if c.want == gone {
			assert.ErrorContains(s, err, "they are gone", "%s: %+v", kind, c)
		} else if assert.ErrorContains(s, err, "division by zero", "%s: %+v", kind, c) {
			assert.Equal(s, c.want, s.value("SELECT k::text FROM orders ORDER BY k"), "%s: %+v", kind, c)
		}
		s.do("DELETE FROM zoneproof_load.steps")
	}
}

func (s site) partlyEmptiedMeanwhile() {
	const stops = "SELECT 1 / 0;" + endOfDump
	const days = "COPY public.%s (k) FROM stdin;\n2020-01-01\n2020-01-02\n2020-01-03\n2020-01-04\n2020-01-05\n2020-01-06\n\\.\n"
	s.do(`CREATE TABLE days (k date) PARTITION BY HASH (k); CREATE TABLE even PARTITION OF days FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE odd PARTITION OF days FOR VALUES WITH (MODULUS 2, REMAINDER 1)`)
	for _, rows := range []string{fmt.Sprintf(days+days, "odd", "even"), fmt.Sprintf(days, "days")} {
		require.ErrorContains(s, s.load(rows+stops), "division by zero")
		s.do("VACUUM FULL odd")
		require.ErrorContains(s, s.load(rows+stops), "division by zero")
		s.do("TRUNCATE odd")
		assert.ErrorContains(s, s.load(rows+stops), "they are gone", rows)
		s.do("TRUNCATE days; DELETE FROM zoneproof_load.steps")
	}

	// The loader doesn't read another role's table, and so can't follow its script's changes.
	s.do("CREATE ROLE stocker; GRANT stocker TO CURRENT_USER; GRANT ALL ON SCHEMA public TO stocker")
	defer s.do("DROP SCHEMA public, zoneproof_load CASCADE; DROP ROLE stocker")
	const owned = "CREATE TABLE public.stock (k int);\nALTER TABLE public.stock OWNER TO stocker;\nINSERT INTO public.stock VALUES (1);\nSELECT 'stock';\n" + stops
	require.ErrorContains(s, s.load(owned), "division by zero")
	s.do("TRUNCATE stock")
	assert.ErrorContains(s, s.load(owned), "they are gone")
}

// stopAfterTheRoot fills two of three partitions by their root's name, and returns the script less the statement that stopped it.
func (s site) stopAfterTheRoot() string {
	const rows = "COPY public.orders (k) FROM stdin;\n1\n2\n\\.\n"
	s.do(`CREATE TABLE orders (k int) PARTITION BY LIST (k); CREATE TABLE ones PARTITION OF orders FOR VALUES IN (1);
		CREATE TABLE twos PARTITION OF orders FOR VALUES IN (2); CREATE TABLE threes PARTITION OF orders FOR VALUES IN (3)`)
	require.ErrorContains(s, s.load(rows+"SELECT 1 / 0;"+endOfDump), "division by zero")
	return rows + endOfDump
}

func (s site) partitionDeletedMeanwhile() {
	script := s.stopAfterTheRoot()
	s.do("DELETE FROM ones")
	missed := s.load(script) == nil && s.value("SELECT k::text FROM orders") == "2"
	knownbug.Limit(s, "resumed-load-skips-truncated-rows", terse.Choose(missed, errors.New("it ends with a partition empty"), nil), "partition empty")
}

func (s site) emptyPartitionRewrittenMeanwhile() {
	script := s.stopAfterTheRoot()
	s.do("VACUUM FULL threes")
	knownbug.Expect(s, "resumed-load-skips-truncated-rows", s.load(script), "they are gone")
}

func (s site) resumedUnharmed() {
	const fails, csv = "SELECT 1 / 0;", "COPY public.orders FROM stdin (FORMAT csv);\n"
	var keys strings.Builder
	for k := range 100 {
		keys.WriteString(strconv.Itoa(k) + "\n")
	}
	many := keys.String()
	s.do(`CREATE TABLE orders (k int); CREATE VIEW halves AS SELECT k, 1 / k AS half FROM orders;
		CREATE SCHEMA other; CREATE TABLE other.orders (k int)`)
	defer s.do("DROP SCHEMA other CASCADE")
	for _, c := range []struct{ script, meanwhile, count string }{
		{csv + many + "\\.\n", "DELETE FROM orders WHERE k < 50", "50"},
		{csv + many + "\\.\n" + csv + many + "\\.\nTRUNCATE public.orders;\n" + csv + "500\n\\.\n", "", "1"},
		{"INSERT INTO orders VALUES (1);\nINSERT INTO public.halves (k) VALUES (0 + 0);\n", "", "2"},
		{"INSERT INTO orders VALUES (1);\nSET search_path = other;\nINSERT INTO orders VALUES (2), (3);\n", "", "1"},
		{"INSERT INTO orders VALUES (1);\n", "DROP VIEW halves; ALTER TABLE orders ALTER k TYPE bigint", "1"},
		{"INSERT INTO orders VALUES (1);\n", `UPDATE orders SET k = 2; DELETE FROM zoneproof_load.marks WHERE name = '"public"."orders"'`, "1"},
	} {
		s.do("DROP SCHEMA IF EXISTS zoneproof_load CASCADE; TRUNCATE orders")
		assert.ErrorContains(s, s.load(c.script+fails+endOfDump), fails, c.script)
		s.do(c.meanwhile)
		assert.NoError(s, s.load(c.script+endOfDump), c.script)
		assert.Equal(s, c.count, s.value("SELECT count(*)::text FROM orders"), c.script)
	}
}

// A dump can't be changed before the line at which it stopped, so only a DELETE gets it past a constraint.
func (s site) deletedMeanwhile() {
	const dump = "CREATE TABLE public.orders (k int, n int);\nCOPY public.orders (k, n) FROM stdin;\n1\t1\n1\t2\n\\.\n" +
		"ALTER TABLE public.orders ADD PRIMARY KEY (k);" + endOfDump
	require.ErrorContains(s, s.load(dump), "23505")
	s.do("DELETE FROM orders WHERE n = 2")
	require.NoError(s, s.load(dump))
	require.Equal(s, "1", s.value("SELECT n::text FROM orders"))
}
