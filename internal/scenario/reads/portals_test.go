package reads

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// endReplicasBlocks ends the transactions that clients have open on a shard's replicas, as a conflict with replay does.
func (s *stage) endReplicasBlocks(shard int) {
	for _, replica := range s.Replicas(shard) {
		s.beneath(replica, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid WHERE xact_start IS NOT NULL AND NOT rolsuper")
	}
}

func TestAPortalGivesAllItsRowsOrFails(t *testing.T) {
	s := newStage(t)
	s.table("seats")
	s.must(`CREATE TABLE buyers (k bigint, name text COLLATE "und-x-icu", notes text)`, "SELECT zoneproof.shard_table('buyers', 'k')",
		"INSERT INTO buyers SELECT K1, 'z' || g, repeat('x', 500) FROM generate_series(1, 6000) g",
		"INSERT INTO buyers SELECT K0, 'a' || g, repeat('x', 500) FROM generate_series(1, 6000) g",
		"CREATE TABLE venues (id int PRIMARY KEY)", "SELECT zoneproof.reference_table('venues')",
		`CREATE FUNCTION rows_of(key bigint, c refcursor) RETURNS refcursor LANGUAGE plpgsql AS
			'BEGIN OPEN c FOR SELECT k FROM seats WHERE k = key; RETURN c; END'`,
		`CREATE FUNCTION next_of(key bigint, c refcursor) RETURNS bigint LANGUAGE plpgsql AS
			'DECLARE found_key bigint; BEGIN PERFORM FROM seats WHERE k = key; FETCH c INTO found_key; RETURN found_key; END'`)

	s.scene("the router's statements spare the unnamed portal", func(s *stage) {
		for _, between := range []string{"INSERT INTO venues VALUES (1)", "SET LOCAL search_path = public", "SAVEPOINT step"} {
			for query, rest := range map[string]string{"SELECT k FROM buyers": "11990", "SELECT k FROM buyers WHERE k = K0": "5990", "SELECT k FROM buyers ORDER BY k": "11990"} {
				c := s.connect(0, "BEGIN")
				require.Equal(s.t, "10", c.rows(s.bind("", query), execute("", 10)))
				require.Equal(s.t, "0", c.rows(s.bind("other", between), execute("other", 0)))
				require.Equal(s.t, rest, c.rows(execute("", 0)), "%s, and %s", query, between)
				c.do("ROLLBACK")
			}
		}
	})

	s.scene("a rollback to a savepoint beside the unnamed portal", func(s *stage) {
		c := s.connect(0, "BEGIN")
		require.Equal(s.t, "10", c.rows(s.bind("", "SELECT k FROM buyers WHERE k = K0"), execute("", 10)))
		require.Equal(s.t, "0", c.rows(s.bind("a", "SAVEPOINT step"), execute("a", 0)))
		require.Equal(s.t, "22012", c.rows(s.bind("b", "SELECT 1 / v FROM seats WHERE k = K0"), execute("b", 0)))
		require.Equal(s.t, "0", c.rows(s.bind("c", "ROLLBACK TO step"), execute("c", 0)))
		require.Equal(s.t, "5990", c.rows(execute("", 0)))
	})

	s.scene("a COPY replaces the unnamed portal", func(s *stage) {
		c := s.connect(0, "BEGIN")
		require.Equal(s.t, "10", c.rows(s.bind("", "SELECT k FROM buyers"), execute("", 10)))
		require.Equal(s.t, "0", c.rows(s.bind("other", "COPY buyers FROM STDIN"), execute("other", 0), []pgproto3.FrontendMessage{&pgproto3.CopyDone{}}))
		require.Equal(s.t, refused, c.rows(execute("", 0)))
	})

	s.scene("a function's cursor", func(s *stage) {
		c := s.connect(0, "BEGIN", "SELECT rows_of(K1, 'first')", "SELECT rows_of(K2, 'second')")
		require.Equal(s.t, s.keys.Replace("K1"), c.ask("FETCH ALL FROM first"))
		require.Equal(s.t, s.keys.Replace("K2"), c.ask("FETCH ALL FROM second"))
		other := s.connect(0, "BEGIN")
		name := other.do("SELECT rows_of(K1, NULL)")
		require.Equal(s.t, refused, other.ask("SELECT next_of(K2, '"+name+"')"))
		c.do("CLOSE first", "SELECT rows_of(K0, 'second')")
		require.Equal(s.t, refused, c.ask("FETCH ALL FROM second"), "each shard numbers its unnamed cursors alike")
	})

	s.scene("a Bind that meets DDL is answered once", func(s *stage) {
		c := s.connect(1)
		require.Equal(s.t, "0", c.rows([]pgproto3.FrontendMessage{&pgproto3.Parse{Name: "sorted", Query: "SELECT k FROM seats ORDER BY k"}}))
		c.do("BEGIN")
		migration := s.connect(2, "BEGIN", "SET LOCAL zoneproof.idle_lock_timeout = 0", "ALTER TABLE seats ADD COLUMN row_number int")
		watcher, done := s.beneath(s.Primary(0)), make(chan string)
		go func() {
			for watcher.ask("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted") == "f" { //nolint:revive // it polls
			}
			done <- migration.ask("COMMIT")
		}()
		answer, binds := c.sync([]pgproto3.FrontendMessage{&pgproto3.Bind{DestinationPortal: "p", PreparedStatement: "sorted"}})
		require.Equal(s.t, "COMMIT", <-done)
		require.Equal(s.t, "0", answer)
		require.Equal(s.t, 1, binds)
		require.Equal(s.t, "3", c.rows(execute("p", 0)))
	})

	// Each has a router of its own, since one that has lost a block avoids that shard's replicas for a while.
	for router, portal := range []string{"", "report"} {
		s.scene("a replica is lost under the portal named "+portal, func(s *stage) {
			var c *client
			s.await("the portal to open", func() bool { // replay may end the block by itself
				c = s.onReplica(router, "seats", 1, "BEGIN READ ONLY; SET LOCAL search_path = public")
				return c.rows(s.bind(portal, "SELECT name, notes FROM buyers ORDER BY name"), execute(portal, 10)) == "10"
			})
			s.endReplicasBlocks(1)
			if answer := c.rows(s.bind("lookup", "SELECT v FROM seats WHERE k = K1"), execute("lookup", 0)); answer != notApplied {
				require.Equal(s.t, "1", answer)
				require.Contains(s.t, []string{notApplied, "11990"}, c.rows(execute(portal, 0)))
			}
		})
	}

	s.scene("a replica is lost under a cursor", func(s *stage) {
		var c *client
		s.await("the cursor to open on a replica", func() bool {
			c = s.onReplica(2, "seats", 1, "BEGIN READ ONLY")
			return c.ask("DECLARE c CURSOR FOR SELECT pg_is_in_recovery() FROM seats WHERE k = K1; FETCH ALL FROM c") == "t"
		})
		s.endReplicasBlocks(1)
		require.Equal(s.t, notApplied, c.ask("CLOSE c"))
	})
}

func TestACursorHidesNoError(t *testing.T) {
	s := newStage(t)
	s.table("seats")
	declare := func(c *client, column string) string {
		return c.rows([]pgproto3.FrontendMessage{
			&pgproto3.Parse{Query: "DECLARE c CURSOR FOR SELECT " + column + " FROM seats WHERE k = $1"},
			&pgproto3.Bind{Parameters: [][]byte{[]byte(s.keys.Replace("K1"))}},
		}, execute("", 0))
	}
	const write = "UPDATE seats SET v = v + 1 WHERE k = K1"

	s.scene("of its own", func(s *stage) {
		require.Equal(s.t, "42703", declare(s.connect(0, "BEGIN", write), "absent"))
	})
	s.scene("of a part that was rolled back as idle", func(s *stage) {
		c := s.connect(0, "SET zoneproof.idle_lock_timeout = 50", "BEGIN", write)
		s.must(write)
		require.Equal(s.t, notApplied, declare(c, "v"))
		require.Equal(s.t, "ROLLBACK", c.ask("COMMIT"))
	})
}
