package move_test

import (
	"fmt"
	"io"
	"strings"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
)

func (s site) lateRewind() {
	for _, rewind := range []string{"TRUNCATE jobs RESTART IDENTITY", "DELETE FROM jobs; SELECT setval('jobs_id_seq', 1, false)"} {
		s.shard("orders", "k int, n bigserial")
		s.do("CREATE TABLE jobs (id serial); INSERT INTO jobs VALUES (DEFAULT), (DEFAULT)",
			"CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS $$"+rewind+"$$")
		var cleared <-chan error
		dump, err := s.dump(true, func(line string) {
			if strings.HasPrefix(line, "public.jobs") {
				cleared = s.later("SELECT clear()")
			}
		})
		require.NoError(s, err)
		require.NoError(s, <-cleared)
		require.Contains(s, dump, "FROM stdin;\n1\n2\n")
		require.Contains(s, dump, "setval('public.jobs_id_seq', 2, true)", rewind)
		s.empty()
	}
}

func (s site) sequenceOfATrigger() {
	s.shard("orders", "k int, n bigserial")
	s.numberByTrigger()
	require.Equal(s, "orders", s.value("SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'"))
}

func (s site) sequenceOfAKey() {
	for _, key := range []string{
		"CREATE SEQUENCE orders_n_seq; CREATE TABLE events (k bigint DEFAULT nextval('orders_n_seq')); ALTER SEQUENCE orders_n_seq OWNED BY events.k",
		"CREATE TABLE events (k int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME orders_n_seq))",
	} {
		s.do(key)
		s.shard("orders", "k int, n bigint DEFAULT nextval('orders_n_seq')")
		s.do("SELECT zoneproof.shard_table('events', 'k')")
		s.numberByTrigger()
		s.do("INSERT INTO events DEFAULT VALUES")
		s.empty()
	}
}

// numberByTrigger has a trigger take the place of orders.n's default, before and after a restore.
func (s site) numberByTrigger() {
	s.do(`ALTER TABLE orders ALTER n DROP DEFAULT;
		CREATE FUNCTION number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.n := nextval('orders_n_seq'); RETURN NEW; END$$;
		CREATE TRIGGER number BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION number()`)
	insert := func() {
		for k := range 8 {
			s.do(fmt.Sprintf("INSERT INTO orders VALUES (%d)", k))
		}
	}
	insert()
	s.restore(false, idle)
	insert()
	require.Equal(s, "16", s.value("SELECT count(DISTINCT n)::text FROM orders"))
}

func (s site) privilegesThatAnOwnerGaveUp() {
	s.shard("orders", "k int, n bigserial")
	s.do("CREATE SEQUENCE fixed; SELECT nextval('fixed'); REVOKE UPDATE ON fixed FROM CURRENT_USER; REVOKE USAGE ON orders_n_seq FROM CURRENT_USER")
	var dump strings.Builder
	require.NoError(s, move.Dump{URL: s.url, Progress: io.Discard}.Run(s.Context(), &dump))
	s.replaceWith(dump.String())
	require.Equal(s, "fixed{app=rU/app} orders_n_seq{app=r/app}", s.value("SELECT concat(relname, relacl) FROM pg_class WHERE relname IN ('fixed', 'orders_n_seq')"))
	require.Equal(s, "2", s.value("SELECT nextval('fixed')::text"))
}
