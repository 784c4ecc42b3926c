package move_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func (s site) emptiedMeanwhile() {
	const (
		copied   = "COPY public.orders (k) FROM stdin;\n1\n2\n\\.\n"
		inserted = "INSERT INTO public.orders VALUES (1), (2);\n"
		empty    = "COPY public.staged (k) FROM stdin;\n\\.\n"
		staged   = "COPY public.staged (k) FROM stdin;\n1\n2\n\\.\nINSERT INTO public.orders TABLE public.staged;\nTRUNCATE public.staged;\n"
		fails    = "INSERT INTO public.orders VALUES (1 / 0);\n"
		mended   = "INSERT INTO public.orders VALUES (3);\n"
		loaded   = "SELECT k::text FROM orders ORDER BY k"
	)
	s.shard("orders", "k int")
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

	// The text of these doesn't tell what they store.
	refill := func(rows, stored string) {
		require.ErrorContains(s, s.load(rows+fails+endOfDump), "division by zero")
		s.do("TRUNCATE orders; INSERT INTO orders VALUES (8)")
		require.ErrorContains(s, s.load(rows+mended+endOfDump), "they are gone", rows)
		s.do("TRUNCATE orders; " + inserted)
		require.NoError(s, s.load(rows+mended+endOfDump), rows)
		require.Equal(s, stored, s.value(loaded))
	}
	refill(strings.Replace(copied, "stdin", "stdin (FORMAT csv)", 1), "1 2 3")
	s.misleadingWitnesses(strings.Replace(copied, "stdin", "stdin (FORMAT csv)", 1), fails)
	s.do(`DROP TABLE orders; CREATE TABLE orders (k int PRIMARY KEY, made timestamptz DEFAULT now());
		CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.k := NEW.k + 10; RETURN NEW; END';
		CREATE TRIGGER renumber BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION renumber()`)
	refill(copied, "11 12 13")
}

func (s site) misleadingWitnesses(rows, fails string) {
	resumed := func(rows, seed, meanwhile string) error {
		s.do("TRUNCATE orders; " + seed)
		defer s.do("DROP SCHEMA IF EXISTS zoneproof_load CASCADE")
		require.ErrorContains(s, s.load(rows+fails+endOfDump), "division by zero")
		s.do(meanwhile)
		return s.load(rows + endOfDump)
	}
	const entry, seed = "resumed-load-skips-truncated-rows", "INSERT INTO orders VALUES (8)"
	reseeded := resumed(rows, seed, "TRUNCATE orders; "+seed)
	s.Run("seeded again", func(t *testing.T) {
		knownbug.Expect(t, entry, terse.Choose(reseeded == nil, errors.New("the load went on"), nil), "went on")
	})
	untouched := resumed(rows+rows+"TRUNCATE public.orders;\n"+strings.Replace(rows, "1\n2", "5\n6", 1), "", "SELECT")
	s.Run("emptied by its own script", func(t *testing.T) { knownbug.Expect(t, entry, untouched, "they are gone") })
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
