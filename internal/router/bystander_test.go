package router_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
)

// repeat runs a transaction's statements one by one, again and again, on each
// router. Stop returns how often they all succeeded, and the first error.
func (f fixture) repeat(t *testing.T, statements ...string) (stop func() (int64, error)) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients errgroup.Group
	var done atomic.Int64
	for router := range 3 {
		conn := f.session(t, router, "zoneproof.idle_lock_timeout=0").conn
		clients.Go(func() error {
			defer func() { _ = conn.Close(t.Context()) }() // a failed transaction would keep its locks
			for ; ctx.Err() == nil; done.Add(1) {
				for _, sql := range statements {
					if _, err := conn.Exec(t.Context(), f.Replace(sql)).ReadAll(); err != nil {
						return fmt.Errorf("%s: %w", sql, err)
					}
				}
			}
			return nil
		})
	}
	return func() (int64, error) {
		cancel()
		err := clients.Wait()
		return done.Load(), err
	}
}

// After the swap, a statement that was routed to shard 0 would find the table empty.
const (
	swappable = "CREATE TABLE swapped (k bigint); CREATE TABLE fresh (k bigint); SELECT zoneproof.shard_table('fresh', 'k'); INSERT INTO fresh VALUES (KB);"
	swap      = "ALTER TABLE swapped RENAME TO old; ALTER TABLE fresh RENAME TO swapped"
)

func TestBystanders(t *testing.T) {
	f := newFixture(t, dev.Options{RTT: time.Millisecond})

	t.Run("a migration fails no transaction on other tables", func(t *testing.T) {
		const read = "SELECT n FROM t WHERE k = KB"
		stops := []func() (int64, error){
			f.repeat(t, "BEGIN", addToA, addToB, read, addToA, "COMMIT"),
			f.repeat(t, "BEGIN ISOLATION LEVEL REPEATABLE READ", read, read, read+"; COMMIT"),
			f.repeat(t, "BEGIN", read, "SELECT n FROM t", "SELECT count(*) FROM plain", "COMMIT"),
		}
		migrator := f.session(t, 0)
		for range 5 {
			for _, sql := range []string{
				"CREATE TABLE other (k bigint PRIMARY KEY, id serial)", "SELECT zoneproof.shard_table('other', 'k')",
				"BEGIN; ALTER TABLE other ADD note text; CREATE INDEX ON other (note); COMMIT", "ALTER TABLE other RENAME TO gone", "DROP TABLE gone",
			} {
				migrator.must(sql)
			}
		}
		for _, stop := range stops {
			done, err := stop()
			require.NoError(t, err)
			assert.Positive(t, done)
		}
	})

	t.Run("a statement whose table or code changes under it is not let through", func(t *testing.T) {
		migrator, blocker, c := f.session(t, 0), f.session(t, 0, "zoneproof.idle_lock_timeout=0"), f.session(t, 1)
		migrator.must("CREATE TABLE late_sharded (k bigint); CREATE FUNCTION one() RETURNS bigint LANGUAGE sql AS 'SELECT 1'")
		for ddl, sql := range map[string]string{
			"SELECT zoneproof.shard_table('late_sharded', 'k'); INSERT INTO late_sharded VALUES (KB)":     "INSERT INTO plain SELECT count(*) FROM late_sharded",
			"CREATE OR REPLACE FUNCTION one() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM late'": "INSERT INTO plain SELECT one()",
		} {
			c.must("BEGIN; SELECT 1 FROM t WHERE k = KA")
			blocker.must("BEGIN; LOCK plain IN SHARE MODE")
			c.send(query(sql))
			f.awaitBlocked(c, blocker)
			migrator.must(ddl)
			blocker.must("ROLLBACK")
			assert.Contains(t, c.receive(), "error 40001", sql)
			c.must("ROLLBACK")
		}
	})

	t.Run("a statement that has given up its locks is not let through either", func(t *testing.T) {
		const count = "(SELECT count(*) FROM swapped)"
		const caught = "DECLARE n bigint; BEGIN n := 1 / " + count + "; EXCEPTION WHEN division_by_zero THEN INSERT INTO plain VALUES (-1); END"
		for _, kind := range []struct{ setup, sql string }{
			{"", "SAVEPOINT a; SELECT " + count + "; ROLLBACK TO a"},
			{"", "DO $$" + caught + "$$"},
			{"CREATE FUNCTION catching() RETURNS void LANGUAGE plpgsql AS $$" + caught + "$$", "SELECT catching()"},
		} {
			migrator, c := f.session(t, 0, "zoneproof.idle_lock_timeout=0"), f.session(t, 1)
			migrator.must(swappable + kind.setup)
			c.must("BEGIN; SELECT count(*) FROM plain")
			migrator.must("BEGIN;" + swap)
			c.send(query(kind.sql))
			f.awaitBlocked(c, migrator)
			migrator.must("COMMIT")
			assert.Contains(t, c.receive(), "error 40001", kind.sql)
			c.must("ROLLBACK; DROP TABLE swapped, old; DROP FUNCTION IF EXISTS catching")
		}
	})

	t.Run("nor is a cursor whose function reads a table that has changed since", func(t *testing.T) {
		migrator, c := f.session(t, 0), f.session(t, 0)
		migrator.must(swappable + "CREATE FUNCTION lazy() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM swapped; END'")
		c.must("BEGIN; DECLARE c CURSOR FOR SELECT lazy()")
		migrator.must(swap)
		assert.Contains(t, c.do(query("FETCH 1 FROM c")), "error 40001")
		c.must("ROLLBACK; DROP TABLE swapped, old")
	})

	t.Run("a deferred trigger doesn't run under another catalog", func(t *testing.T) {
		migrator, c := f.session(t, 0), f.session(t, 1)
		migrator.must(swappable + `CREATE TABLE checked (k bigint);
			CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS $$
				BEGIN IF EXISTS (SELECT FROM swapped) THEN RAISE 'forbidden'; END IF; RETURN NULL; END $$;
			CREATE CONSTRAINT TRIGGER forbid AFTER INSERT ON checked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION forbid()`)
		c.must("INSERT INTO checked VALUES (1)")
		c.must("BEGIN; INSERT INTO checked VALUES (2)")
		migrator.must(swap)
		assert.Contains(t, c.do(query("COMMIT")), "error 40001")
		assert.Equal(t, "1", c.must("SELECT count(*) FROM checked"))
	})

	t.Run("a busy table fails no READ COMMITTED block on a replica", func(t *testing.T) {
		stop := f.repeat(t, addToB)
		reader := f.session(t, 1, "zoneproof.read_from=replica", "app.who=me")
		const read = "SELECT pg_is_in_recovery(), current_setting('app.who'), pg_sleep(%f) FROM t WHERE k = KB"
		// moved runs a block until its replica ends it, which has to come in the end.
		moved := func(begin string) []string {
			deadline := time.Now().Add(patience)
			// A first statement that the replica cancels rightly starts the block on the primary.
			for reader.must(begin + "; SET LOCAL app.who = 'you'; SAVEPOINT a"); reader.must(fmt.Sprintf(read, 0.0)) != "t"; {
				require.True(t, time.Now().Before(deadline), "the block never began on a replica")
				reader.must("ROLLBACK;" + begin + "; SET LOCAL app.who = 'you'; SAVEPOINT a")
			}
			for {
				require.True(t, time.Now().Before(deadline), "the replica never ended the block")
				if got := reader.do(query(fmt.Sprintf(read, 0.1))); got[1] != `["t" "you" ""]` {
					return got
				}
			}
		}
		assert.Contains(t, moved("BEGIN READ ONLY"), `["f" "you" ""]`)
		reader.expect("ROLLBACK TO a; COMMIT", "ROLLBACK", "COMMIT", "ready I")

		// One that needs its snapshot fails once, and its retry runs on the primary.
		const begin = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"
		assert.Contains(t, moved(begin), "error 40001")
		assert.Equal(t, "f", reader.must("ROLLBACK;"+begin+";"+fmt.Sprintf(read, 0.0)))
		// So does that of a merged query, which is lost in the same way.
		reader.must("COMMIT")
		assert.Equal(t, "f", reader.must("SELECT bool_and(pg_is_in_recovery()) FROM t"))
		_, err := stop()
		require.NoError(t, err)
	})
}
