package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zoneproof/internal/lab/dev"
)

// nodeBackends is how many transactions a node runs at once, with max_connections at 96.
const nodeBackends = 64

// crowd opens transactions that each keep one of shard 0's backends.
func (f fixture) crowd(t *testing.T, clients int) {
	for range clients {
		f.session(t, 2).must("BEGIN; SELECT FROM plain")
	}
}

// TestClientsOfABusyPool has the faults that users of other poolers have reported.
// internal/drivers has them again with the real drivers.
func TestClientsOfABusyPool(t *testing.T) {
	f := newFixture(t, dev.Options{Settings: map[string]string{"max_connections": "96"}})
	f.crowd(t, nodeBackends-2)

	t.Run("a read-only session on a pool of one", func(t *testing.T) {
		f.crowd(t, 1)
		reader, writer := f.session(t, 0), f.session(t, 0)
		reader.must("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY")
		backend := reader.must("SELECT zoneproof.backend_pid() FROM t WHERE k = KA")
		assert.Equal(t, backend, writer.must("INSERT INTO t (k) VALUES (KC) RETURNING zoneproof.backend_pid()"))
		reader.expect("DELETE FROM t WHERE k = KC", "error 25006", "ready I")
	})

	t.Run("twenty statement caches, and one name for other texts", func(t *testing.T) { testStatementCaches(t, f) })

	t.Run("statements are released for one client", func(t *testing.T) {
		a, b := f.session(t, 0), f.session(t, 0)
		use := synced(bind("", "s"), execute("", 0))
		b.do(synced(parse("s", "SELECT n FROM t WHERE k = KA")))
		for _, release := range []round{synced(closeName('S', "s")), query("DEALLOCATE s"), query("DEALLOCATE ALL")} {
			assert.Contains(t, a.do(append(parse("s", "SELECT n FROM t WHERE k = KA"), use...)), `["10"]`)
			a.do(release)
			assert.Contains(t, a.do(use), "error 26000")
			assert.Contains(t, b.do(use), `["10"]`)
		}
	})

	t.Run("a statement is prepared on one backend and run on another", func(t *testing.T) {
		c, rival := f.session(t, 0), f.session(t, 1)
		backends := map[string]bool{}
		c.do(synced(parse("s", "SELECT zoneproof.backend_pid() FROM t WHERE k = $1"), describe('S', "s")))
		for _, sql := range []string{"", "BEGIN; SELECT FROM plain"} {
			rival.do(query(sql))
			got := c.do(synced(bind("", "s", "KA"), execute("", 0)))
			require.Contains(t, got, "SELECT 1")
			backends[got[1]] = true
		}
		assert.Len(t, backends, 2)
	})

	t.Run("a held cursor outlasts other work", func(t *testing.T) {
		c, rival := f.session(t, 0), f.session(t, 1)
		c.must("DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT generate_series(0, 9999) FROM t WHERE k = KA")
		for page := range 5 {
			assert.Equal(t, fmt.Sprint(page*2000), c.must("FETCH FORWARD 2000 FROM c"))
			c.must("BEGIN;" + addToA + "; COMMIT")
			rival.must("DISCARD ALL")
			rival.must("CLOSE ALL;" + addToA)
		}
		c.expect("FETCH c", "FETCH 0", "ready I")
	})

	t.Run("a migration runs under its lock", func(t *testing.T) {
		c, rival := f.session(t, 0), f.session(t, 1)
		assert.Equal(t, "t", c.must("SELECT pg_try_advisory_lock(7)"))
		for range 3 {
			c.must("BEGIN;" + addToA + "; COMMIT")
			assert.Equal(t, "f", rival.must("SELECT pg_try_advisory_lock(7)"))
		}
		assert.Equal(t, "t", c.must("SELECT pg_advisory_unlock(7)"))
		assert.Equal(t, "t", rival.must("SELECT pg_try_advisory_lock(7)"))
	})
}

func testStatementCaches(t *testing.T, f fixture) {
	var clients errgroup.Group
	for i := range 20 {
		conn := f.Connect(i % 3)
		_, err := conn.Prepare(t.Context(), "mine", f.Replace(fmt.Sprintf("SELECT %d FROM t WHERE k = KA", i)))
		require.NoError(t, err)
		clients.Go(func() error {
			for n := range 20 {
				for sql, want := range map[string]int{"mine": i, fmt.Sprintf("SELECT count(*) + %d FROM plain", n%5): n % 5} {
					got := -1
					if err := conn.QueryRow(t.Context(), sql).Scan(&got); err != nil || got != want {
						return fmt.Errorf("%s gave client %d a %d: %w", sql, i, got, err)
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}

func TestSpellingsOfAKey(t *testing.T) {
	f := newFixture(t, dev.Options{Routers: 1})
	c := f.session(t, 0)

	t.Run("uuid", func(t *testing.T) {
		c.must("CREATE TABLE ids (k uuid PRIMARY KEY); SELECT zoneproof.shard_table('ids', 'k')")
		shards := map[string]bool{}
		for n := range byte(16) {
			id := pgtype.UUID{Bytes: [16]byte{0xab, 15: n}, Valid: true}
			c.must("INSERT INTO ids VALUES ('" + id.String() + "')")
			binary := c.conn.ExecParams(t.Context(), "SELECT FROM ids WHERE k = $1", [][]byte{id.Bytes[:]}, nil, []int16{1}, nil).Read()
			require.NoError(t, binary.Err)
			assert.Len(t, binary.Rows, 1)
			assert.Contains(t, c.do(synced(run("SELECT FROM ids WHERE k = $1", strings.ToUpper(id.String())))), "SELECT 1")
			shards[c.must("SELECT zoneproof.shard_of(k) FROM ids WHERE k = '"+strings.ToUpper(id.String())+"'")] = true
		}
		assert.Equal(t, map[string]bool{"0": true, "1": true}, shards)
	})

	t.Run("a type that alters its input is refused", func(t *testing.T) {
		for _, keyType := range []string{"numeric(6, 1)", "char(4)", "real", "timestamp(0)"} {
			assert.Contains(t, c.do(query("CREATE TABLE altered (k "+keyType+" PRIMARY KEY); SELECT zoneproof.shard_table('altered', 'k')")), "error 0A000", keyType)
		}
	})
}
