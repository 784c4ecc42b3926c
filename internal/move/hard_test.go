package move_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

// site is a cluster that is emptied after each test.
type site struct {
	*testing.T
	url  string
	conn *pgx.Conn
}

func TestHardCases(t *testing.T) {
	t.Parallel()
	url := devtest.Share(t, dev.Options{Shards: 2, Routers: 1}).URL(0)
	for _, c := range []struct {
		name string
		test func(site)
	}{
		{"dumps of earlier releases load", site.earlierDumps},
		{"a second part that is cut short", site.cutSecondPart},
		{"a comment on an added NOT NULL", site.commentedNotNull},
		{"NOT NULL among parents and children", site.notNulls},
		{"a value that names an index", site.namedIndex},
		{"a value that numbers a table", site.numberedTable},
		{"privileges that were passed on", site.passedOnGrants},
		{"another role's code that needs its grants", site.codeThatNeedsGrants},
		{"another role's code that needs grants which come last", site.codeThatNeedsLateGrants},
		{"a table that a function truncates meanwhile", site.lateTruncation},
		{"a large reference table", site.largeReferenceTable},
		{"a row past a message's limit", site.largeRow},
		{"forced row security", site.forcedRowSecurity},
		{"policies that no shard could run alone", site.farPolicies},
		{"a reference row that is added meanwhile", site.lateReferenceRow},
		{"an index that is built meanwhile", site.lateIndex},
		{"DDL that comes meanwhile", site.lateDDL},
		{"DDL that waits for the dump", site.waitingDDL},
		{"DDL that the dump waits for", site.awaitedDDL},
		{"writers that lock in another order", site.writersInOneOrder},
		{"writers that keep no order", site.writersInNoOrder},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := site{t, url, open(t, url)}
			defer s.empty()
			c.test(s)
		})
	}
}

func (s site) empty() {
	s.do("ROLLBACK", "DROP SCHEMA IF EXISTS public, zoneproof_load CASCADE; CREATE SCHEMA public")
}

func (s site) do(statements ...string) { must(s.T, s.conn, statements...) }

func (s site) value(sql string) string { return strings.Join(texts(s.T, s.conn, sql), " ") }

func (s site) shard(name, columns string) {
	s.do(fmt.Sprintf("CREATE TABLE %s (%s); SELECT zoneproof.shard_table('%[1]s', 'k')", name, columns))
}

func (s site) load(dump string, keys ...move.Key) error {
	return move.Load{URL: s.url, Dump: strings.NewReader(dump), Keys: keys, Progress: io.Discard}.Run(s.Context())
}

// dump calls during with each line of progress. A dump that hangs fails.
func (s site) dump(live bool, during func(line string)) (string, error) {
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	defer cancel()
	var text strings.Builder
	err := move.Dump{URL: s.url, Live: live, NoRoles: true, Progress: writerFunc(during)}.Run(ctx, &text)
	return text.String(), err
}

// restore replaces all with a dump of it.
func (s site) restore(live bool, during func(line string)) {
	dump, err := s.dump(live, during)
	require.NoError(s, err)
	s.replaceWith(dump)
}

func (s site) replaceWith(dump string) {
	s.do("DROP SCHEMA public CASCADE")
	if !strings.Contains(dump, "CREATE SCHEMA public") {
		s.do("CREATE SCHEMA public")
	}
	require.NoError(s, s.load(dump))
}

func idle(string) {}

func (s site) earlierDumps() {
	for release, keys := range map[string][]move.Key{
		"0.1.0":   {move.NewKey("hashed", "k"), move.NewKey("sales", "k"), move.NewKey("taxed", "k")},
		"0167ef1": nil,
	} {
		require.NoError(s, s.load(testdata(s.T, "written-by-"+release+".sql"), keys...), release)
		require.Equal(s, "a b c d e f", s.value("SELECT kind::text FROM hashed"))
		require.Equal(s, "four one three two;\n", s.value("SELECT note FROM sales"))
		require.Equal(s, "20 5", s.value("SELECT tax::text FROM taxed"))
		require.Equal(s, "k k k", s.value(`SELECT r ->> 'key' FROM jsonb_array_elements(zoneproof.layout()::jsonb -> 'relations') r
			WHERE r ->> 'name' IN ('hashed_2', 'sales_2026', 'taxed_sales')`))
		s.empty()
	}
	require.NoError(s, s.load("ALTER EVENT TRIGGER zoneproof_after_index ENABLE REPLICA;"+endOfDump), "0.2.0 after a rollback")
}

func (s site) cutSecondPart() {
	const first = "CREATE TABLE public.a (k int);\n-- PostgreSQL database dump complete\n"
	require.ErrorContains(s, s.load(first+"--\n-- PostgreSQL database dump\n--\n"), "is it cut short?")
	require.ErrorContains(s, s.load(first+"COPY public.a FROM stdin;\n1\n\\.\n"), "is it cut short?")
}

func (s site) commentedNotNull() {
	s.do(`CREATE TABLE parent (k int, v int); CREATE TABLE "Child" (PRIMARY KEY (k, v)) INHERITS (parent); ALTER TABLE "Child" RENAME TO child;
		COMMENT ON CONSTRAINT "Child_v_not_null" ON child IS 'also kept'; COMMENT ON CONSTRAINT "Child_pkey" ON child IS 'kept'`)
	s.do("SELECT zoneproof.shard_table('parent', 'k'); COMMENT ON CONSTRAINT zoneproof_guard ON parent IS 'lost'")
	dump, err := s.dump(true, idle)
	require.NoError(s, err)
	require.Contains(s, dump, `CONSTRAINT "Child_k_not_null" NOT NULL k`)
	require.NotContains(s, dump, "zoneproof_guard")
	s.restore(false, idle)
	require.Equal(s, "Child_pkey: kept Child_v_not_null: also kept", s.value(commentsSQL))
}

const commentsSQL = `SELECT conname || ': ' || description FROM pg_description JOIN pg_catalog.pg_constraint c ON c.oid = objoid
	WHERE classoid = 'pg_catalog.pg_constraint'::regclass`

func (s site) namedIndex() {
	s.shard("jobs", "k int PRIMARY KEY, targets regclass[]")
	s.do("CREATE INDEX by_k ON jobs (k)", "INSERT INTO jobs VALUES (1, '{jobs_pkey,by_k}')")
	s.restore(false, idle)
	require.Equal(s, "{jobs_pkey,by_k}", s.value("SELECT targets::text FROM jobs"))
}

func (s site) numberedTable() {
	s.do("CREATE TABLE trail (relid oid)", "INSERT INTO trail VALUES ('trail'::regclass)")
	s.restore(false, idle)
	var err error
	if named := s.value("SELECT relid::regclass::text FROM trail"); named != "trail" {
		err = fmt.Errorf("the old number %s is no table's", named)
	}
	knownbug.Limit(s, "limits-of-the-stream", err, "the old number")
}

func (s site) lateDDL() {
	s.do("CREATE TYPE state AS ENUM ('free', 'taken'); CREATE TABLE earlier ()")
	s.shard("sold", "k int, state state")
	s.do("INSERT INTO sold SELECT generate_series(1, 4), 'taken'")
	beside := func(live bool, ddl ...string) (string, error) {
		return s.dump(live, func(line string) {
			if strings.HasPrefix(line, "public.earlier") {
				s.do(ddl[0])
			} else if strings.HasPrefix(line, "public.sold") {
				s.do(ddl[1:]...)
			}
		})
	}
	for _, live := range []bool{true, false} {
		dump, err := beside(live, "CREATE TABLE unrelated (k serial PRIMARY KEY); SELECT zoneproof.shard_table('unrelated', 'k')")
		require.NoError(s, err)
		require.NotContains(s, dump, "unrelated")
		require.Equal(s, 4, strings.Count(dump, "\ttaken\n"))
		s.do("DROP TABLE unrelated")

		_, err = beside(live, "SELECT", "ALTER TYPE state RENAME VALUE 'taken' TO 'gone'", "ALTER TYPE state RENAME VALUE 'gone' TO 'taken'")
		require.ErrorContains(s, err, "the schema changed")
	}
	_, err := beside(true, "CREATE FUNCTION fee() RETURNS int RETURN 2")
	s.Run("a new function", func(t *testing.T) { knownbug.Expect(t, "frequent-ddl-starves-a-dump", err, "the schema changed") })
}

func (s site) lateTruncation() {
	s.do(`CREATE TABLE archive (k int); CREATE TABLE queue (k int); INSERT INTO queue VALUES (1);
		CREATE FUNCTION put_away() RETURNS void LANGUAGE sql AS 'INSERT INTO archive TABLE queue; TRUNCATE queue'`)
	_, err := s.dump(true, func(line string) {
		if strings.HasPrefix(line, "public.archive") {
			s.do("SELECT put_away()")
		}
	})
	require.ErrorContains(s, err, "public.queue was truncated", "the row is in neither table of the dump")

	// One that comes after the table was read waits, and does no harm.
	var truncated <-chan error
	_, err = s.dump(true, func(line string) {
		if strings.HasPrefix(line, "public.queue") {
			truncated = s.later("SELECT put_away()")
		}
	})
	require.NoError(s, err)
	require.NoError(s, <-truncated)
}

func (s site) largeReferenceTable() {
	// Each quote takes four bytes in the record of a write.
	s.do("CREATE TABLE venues (id int PRIMARY KEY, plan text); SELECT zoneproof.reference_table('venues')")
	for part := range 2 {
		s.do(fmt.Sprintf(`INSERT INTO venues SELECT %d + g, repeat('"', 100000) FROM generate_series(1, 50) g`, 50*part))
	}
	s.restore(false, idle)
	require.Equal(s, "100 100", s.value("SELECT count(*)::text FROM venues, zoneproof.shards() GROUP BY shards"))
}

func (s site) largeRow() {
	s.shard("files", "k int PRIMARY KEY, body text")
	s.do(`INSERT INTO files VALUES (1, repeat(E'\n', 41 << 20))`, "INSERT INTO files VALUES (2, 'small')") // 82 MiB in a dump
	const digests = "SELECT md5(body) FROM files"
	before := s.value(digests)
	s.restore(false, idle)
	require.Equal(s, before, s.value(digests))
}

func (s site) forcedRowSecurity() {
	s.shard("orders", "k int")
	s.do("INSERT INTO orders VALUES (1), (2), (3), (4)", "CREATE POLICY one ON orders USING (k = 1)",
		"ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
	stillForced := func(string) { require.Equal(s, "1", s.value("SELECT k::text FROM orders")) }
	s.restore(true, stillForced)
	s.restore(false, stillForced)

	// The function gives a client nothing that lasts, and no other statement its cut.
	exec := func(sql string) string { return pgsql.State(s.conn.PgConn().Exec(s.Context(), sql).Close()) }
	require.Equal(s, "0A000", exec("BEGIN; SELECT zoneproof.begin_dump(); COMMIT"))
	s.do("ROLLBACK")
	require.Equal(s, "0A000", exec("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT zoneproof.begin_dump(); SELECT FROM orders"))
	s.do("ROLLBACK")
	stillForced("")
	s.do("ALTER TABLE orders NO FORCE ROW LEVEL SECURITY")
	require.Equal(s, "1 2 3 4", s.value("SELECT k::text FROM orders"))
}

func (s site) farPolicies() {
	s.shard("offers", "k int")
	s.shard("carts", "k int")
	s.do("CREATE TABLE members (k int)", "CREATE TABLE venues (k int); SELECT zoneproof.reference_table('venues')",
		"CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$BEGIN EXECUTE current_setting('app.check'); RETURN true; END$$")
	policies := map[string]string{
		"offers":  "CURRENT_TIMESTAMP < '2000-01-01'",
		"carts":   "k IN (SELECT k FROM members) AND allowed()",
		"members": "k NOT IN (SELECT k FROM offers)",
		"venues":  "k IN (SELECT k FROM offers)",
	}
	for name := range policies {
		s.do("INSERT INTO " + name + " VALUES (1), (2), (3), (4)")
	}
	for name, condition := range policies {
		s.do(fmt.Sprintf("CREATE POLICY p ON %s USING (%s); ALTER TABLE %[1]s ENABLE ROW LEVEL SECURITY", name, condition))
	}
	s.restore(false, idle)
	s.do("ALTER TABLE offers FORCE ROW LEVEL SECURITY", "ALTER TABLE members FORCE ROW LEVEL SECURITY")
	s.restore(true, idle)

	// No policy runs on one shard's rows, whichever setting the text was first planned under.
	conn := s.conn.PgConn()
	for _, sql := range []string{"COPY offers TO STDOUT", "COPY members TO STDOUT"} {
		for _, c := range [][2]string{{"off", "42501"}, {"on", "0A000"}} {
			s.do("SET row_security = " + c[0])
			_, err := conn.CopyTo(s.Context(), io.Discard, sql)
			require.Equal(s, c[1], pgsql.State(err), sql)
		}
		s.do("BEGIN; SET LOCAL row_security = off")
		conn.Frontend().SendParse(&pgproto3.Parse{Query: sql})
		conn.Frontend().SendBind(&pgproto3.Bind{DestinationPortal: "early"})
		require.NoError(s, conn.ExecParams(s.Context(), "SET LOCAL row_security = on", nil, nil, nil, nil).Read().Err)
		conn.Frontend().SendExecute(&pgproto3.Execute{Portal: "early"})
		require.Equal(s, "0A000", pgsql.State(conn.ExecParams(s.Context(), "SELECT", nil, nil, nil, nil).Read().Err), sql)
		s.do("ROLLBACK")
	}
	for name := range policies {
		s.do("ALTER TABLE " + name + " DISABLE ROW LEVEL SECURITY")
		require.Equal(s, "1 2 3 4", s.value("SELECT k::text FROM "+name))
	}
}

func (s site) lateReferenceRow() {
	s.do("CREATE TABLE a_venues (id int PRIMARY KEY); SELECT zoneproof.reference_table('a_venues')")
	s.shard("events", "k int, venue int")
	s.do("ALTER TABLE events ADD FOREIGN KEY (venue) REFERENCES a_venues")
	s.restore(true, func(line string) {
		if strings.HasPrefix(line, "public.a_venues") {
			s.do("INSERT INTO a_venues VALUES (1)", "INSERT INTO events VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1)")
		}
	})
	require.Equal(s, "0", s.value("SELECT count(*)::text FROM events"))
}

// later runs a statement in a session of its own, and returns once it has ended or waits for a lock.
func (s site) later(sql string) <-chan error {
	conn, done := open(s.T, s.url), make(chan error, 1)
	go func() { done <- conn.PgConn().Exec(s.Context(), sql).Close() }()
	s.awaitWaiter(func() bool { return len(done) > 0 })
	return done
}

func (s site) awaitWaiter(needless func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !needless() && s.value("SELECT mode FROM pg_locks WHERE NOT granted") == ""; {
		require.True(s, time.Now().Before(deadline), "nothing waits for a lock")
		time.Sleep(10 * time.Millisecond)
	}
}

func (s site) lateIndex() {
	s.shard("codes", "k int, note text")
	s.do("INSERT INTO codes VALUES (1, 'first'), (1, 'duplicate')")
	var built <-chan error
	dump, err := s.dump(true, func(string) {
		if built == nil {
			s.do("DELETE FROM codes WHERE note = 'duplicate'")
			built = s.later("CREATE UNIQUE INDEX CONCURRENTLY ON codes (k)")
		}
	})
	require.NotNil(s, built, err)
	require.NoError(s, <-built)
	if err != nil { // the build waits for the dump's snapshot, and may end before the dump's last look
		require.ErrorContains(s, err, "the schema changed")
		return
	}
	require.Contains(s, dump, "duplicate")
	require.NotContains(s, dump, "UNIQUE")
}

func (s site) waitingDDL() {
	s.shard("orders", "k int PRIMARY KEY")
	s.shard("seats", "k int PRIMARY KEY, id serial")
	var altered <-chan error
	dump, err := s.dump(false, func(string) {
		if altered == nil {
			altered = s.later("ALTER TABLE seats ADD note text")
		}
	})
	require.NoError(s, err)
	require.NoError(s, <-altered)
	require.NotContains(s, dump, "note")
}

// The commit ends pg_dump's transaction, before anything is written.
func (s site) awaitedDDL() {
	s.shard("seats", "k int PRIMARY KEY")
	migration := open(s.T, s.url)
	must(s.T, migration, "SET zoneproof.idle_lock_timeout = 0", "BEGIN", "ALTER TABLE seats ADD note text")
	var dump string
	dumped := make(chan error, 1)
	go func() {
		var err error
		dump, err = s.dump(false, func(string) {})
		dumped <- err
	}()
	const waiting = "SELECT count(*)::text FROM pg_stat_activity WHERE application_name = 'pg_dump' AND wait_event_type = 'Lock'"
	for s.value(waiting) == "0" {
		require.Empty(s, dumped)
		time.Sleep(20 * time.Millisecond)
	}
	must(s.T, migration, "COMMIT")
	require.NoError(s, <-dumped)
	require.Contains(s, dump, "note text")
}

// buy keeps writers at work, each of which holds one table while it asks for the other.
func (s site) buy(orders ...[2]string) (stop func()) {
	s.shard("orders", "k int")
	s.shard("seats", "k int")
	ctx, cancel := context.WithCancel(s.Context())
	var buyers, begun sync.WaitGroup
	if len(orders) > 1 {
		buyers.Go(s.relay(ctx))
	}
	for k := range 8 {
		conn, tables := open(s.T, s.url), orders[k%len(orders)]
		begun.Add(1)
		buyers.Go(func() {
			for began := sync.OnceFunc(begun.Done); ctx.Err() == nil; began() {
				for _, sql := range []string{"BEGIN", "INSERT INTO " + tables[0] + " VALUES (1)", "SELECT pg_sleep(0.02)", "INSERT INTO " + tables[1] + " VALUES (1)", "COMMIT"} {
					_, _ = conn.Exec(s.Context(), sql) // a failed checkout leaves nothing
				}
			}
		})
	}
	begun.Wait()
	return sync.OnceFunc(func() { cancel(); buyers.Wait() })
}

// relay makes sure of what such buyers nearly always do: one table is let go only once the other is held.
func (s site) relay(ctx context.Context) (run func()) {
	conns, tables := [2]*pgx.Conn{open(s.T, s.url), open(s.T, s.url)}, [2]string{"orders", "seats"}
	take := func(i int) string {
		return "BEGIN; SET LOCAL zoneproof.idle_lock_timeout = 0; INSERT INTO " + tables[i] + " VALUES (1)"
	}
	must(s.T, conns[0], take(0))
	return func() {
		held := 0
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if conns[1-held].PgConn().Exec(s.Context(), take(1-held)).Close() == nil {
				held = 1 - held
			}
			assert.NoError(s, conns[1-held].PgConn().Exec(s.Context(), "ROLLBACK").Close())
		}
		assert.NoError(s, conns[held].PgConn().Exec(s.Context(), "ROLLBACK").Close())
	}
}

// sellDuringDump returns what the dump said.
func (s site) sellDuringDump(orders ...[2]string) (said string) {
	stop := s.buy(orders...)
	defer stop()
	dump, err := s.dump(false, func(line string) { said += line })
	require.NoError(s, err)
	stop()
	require.Equal(s, "t\n", psql(s, single(s, dump), "SELECT count(*) = (SELECT count(*) FROM seats) AND count(*) > 0 FROM orders"))
	return said
}

func (s site) writersInOneOrder() {
	require.NotContains(s, s.sellDuringDump([2]string{"seats", "orders"}), "snapshot")
}

func (s site) writersInNoOrder() {
	require.Contains(s, s.sellDuringDump([2]string{"seats", "orders"}, [2]string{"orders", "seats"}), "snapshot")
}
