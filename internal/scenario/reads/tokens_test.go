package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

// lag stops replay on some replicas until the scene ends. They go on serving for a second or so, and
// a read that must see more then goes to the primary.
func (s *stage) lag(replicas ...dev.Process) {
	for _, replica := range replicas {
		seat := s.beneath(replica, "SELECT pg_wal_replay_pause()")
		seat.awaitAnswer("SELECT pg_get_wal_replay_pause_state()", "paused")
		s.t.Cleanup(func() { seat.ask("SELECT pg_wal_replay_resume()") })
	}
}

// fresh returns a session that reads a shard from the replica beside its router, once that is current.
func (s *stage) fresh(replica dev.Process, shard int) *client {
	c := s.onReplica(routerBeside(replica), "tickets", shard, "")
	position := s.beneath(s.Primary(shard)).do("SELECT pg_current_wal_flush_lsn()")
	s.beneath(replica).awaitAnswer("SELECT pg_last_wal_replay_lsn() >= '"+position+"'", "t")
	return c
}

func TestAReplicaShowsAllThatASessionKnows(t *testing.T) {
	s := newStage(t)
	s.table("orders", "tickets")

	for name, retry := range devtest.InOrder(map[string][]string{
		"23505":             {"INSERT INTO orders VALUES (K0)"},
		"a count of zero":   {"BEGIN", "INSERT INTO orders VALUES (K0) ON CONFLICT DO NOTHING", "UPDATE tickets SET v = 0 WHERE k = K0", "COMMIT"},
		"a look at its row": {"BEGIN", "SELECT FROM orders WHERE k = K0", "COMMIT"},
	}) {
		s.scene("a retry that ends with "+name, func(s *stage) {
			s.must("DELETE FROM orders WHERE k = K0", "UPDATE tickets SET v = 0")
			replicas := s.Replicas(1)
			first, second, reader := s.connect(0), s.connect(1), s.fresh(replicas[0], 1)
			s.lag(replicas...)
			first.do("INSERT INTO orders VALUES (K0); UPDATE tickets SET v = 1 WHERE k = K1")
			for _, sql := range retry {
				second.ask(sql)
			}
			reader.do("SET zoneproof.token = '" + second.do("SHOW zoneproof.token") + "'")
			require.Equal(s.t, "1", reader.do("SELECT v FROM tickets WHERE k = K1"))
		})
	}

	for _, write := range []string{
		"INSERT INTO orders SELECT K1, v FROM tickets WHERE k = K2 ON CONFLICT (k) DO UPDATE SET v = excluded.v",
		"UPDATE orders SET v = (SELECT v FROM tickets WHERE k = K2) WHERE k = K1",
		"SELECT v FROM tickets WHERE k = K2; UPDATE orders SET v = 1 WHERE k = K1",
	} {
		s.scene("what was read for "+write, func(s *stage) {
			s.must("UPDATE tickets SET v = 0")
			replicas := s.Replicas(2)
			writer, reader := s.connect(0), s.fresh(replicas[0], 2)
			s.lag(replicas...)
			s.must("UPDATE tickets SET v = 1 WHERE k = K2")
			reader.do("SET zoneproof.token = '" + writer.do(write, "SHOW zoneproof.token") + "'")
			require.Equal(s.t, "1", reader.do("SELECT v FROM tickets WHERE k = K2"))
		})
	}

	for _, undone := range []string{
		"SAVEPOINT a; RESET zoneproof.token; ROLLBACK TO a", "SAVEPOINT a; RESET ALL; ROLLBACK TO a",
		"SET LOCAL zoneproof.token TO DEFAULT", "SELECT set_config('zoneproof.token', NULL, true)",
	} {
		s.scene("its write after "+undone, func(s *stage) {
			s.must("UPDATE tickets SET v = 0")
			replicas := s.Replicas(1)
			writer, reader := s.connect(0), s.fresh(replicas[0], 1)
			s.lag(replicas...)
			reader.do("SET zoneproof.token = '" + writer.do("UPDATE tickets SET v = 1 WHERE k = K1", "BEGIN", undone, "COMMIT", "SHOW zoneproof.token") + "'")
			require.Equal(s.t, "1", reader.do("SELECT v FROM tickets WHERE k = K1"))
			require.Equal(s.t, s.connect(0).do("SHOW zoneproof.token"), writer.do("BEGIN; RESET zoneproof.token; SAVEPOINT a; ROLLBACK TO a; COMMIT", "SHOW zoneproof.token"))
		})
	}

	s.scene("an index that it has dropped", func(s *stage) {
		s.must("CREATE INDEX by_v ON tickets (v)")
		replicas := s.Replicas(0)
		c := s.fresh(replicas[0], 0)
		s.lag(replicas...)
		c.do("DROP INDEX CONCURRENTLY by_v")
		token := c.do("SHOW zoneproof.token")
		other := s.connect(routerBeside(replicas[0]), fromReplica, "SET zoneproof.token = '"+token+"'")
		require.Equal(s.t, "0", other.do("SELECT count(*) FROM pg_indexes WHERE indexname = 'by_v'"))
	})

	s.scene("what it has read from the primary", func(s *stage) {
		replicas := s.Replicas(2)
		c := s.fresh(replicas[0], 2)
		s.lag(replicas...)
		s.must("UPDATE tickets SET v = 2 WHERE k = K2")
		require.Equal(s.t, "2", c.do("SET zoneproof.read_from = 'primary'", "SELECT v FROM tickets WHERE k = K2"))
		require.Equal(s.t, "2", c.do(fromReplica, "SELECT v FROM tickets WHERE k = K2"))
	})

	s.faultyScene("what it has read from the other replica", func(s *stage) {
		replicas := s.Replicas(2)
		s.fresh(replicas[1], 2)
		c := s.fresh(replicas[0], 2)
		s.lag(replicas[1])
		s.must("UPDATE tickets SET v = 3 WHERE k = K2")
		c.awaitAnswer("SELECT v FROM tickets WHERE k = K2", "3")
		s.faults.Kill(replicas[0].Name)
		defer s.faults.Start(replicas[0].Name)
		s.await("an answer", func() bool {
			got := c.ask("SELECT v FROM tickets WHERE k = K2")
			require.Contains(s.t, []string{"3", notApplied}, got)
			return got == "3"
		})
	})
}
