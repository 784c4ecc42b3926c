package moves

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
)

func TestAStepHidesNoRows(t *testing.T) {
	t.Parallel()
	c := devtest.Share(t, dev.Options{Shards: 2, Routers: 2})
	s := stageOn(t, c, 0)
	s.exec(sale + ";\nCREATE INDEX ON visits (event)")

	t.Run("from a cursor that code opens or reads", func(t *testing.T) {
		s, key := stageOn(t, c, 0), s.keysOn(0)[0]
		s.exec(`CREATE FUNCTION visited(key int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM visits WHERE event = key); END';
			CREATE FUNCTION open_c(key int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT visited(event) FROM orders WHERE event = key; END $$;
			CREATE FUNCTION read_c(OUT n bigint) LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c'; BEGIN FETCH c INTO n; END $$`)
		stageOn(t, c, 0).exec("BEGIN ISOLATION LEVEL REPEATABLE READ;\nSELECT FROM orders WHERE event = %s", key) // or a pruning would end the readers
		var readers []*stage
		for _, open := range []string{"SELECT open_c(%s)", "DECLARE c CURSOR FOR SELECT visited(event) FROM orders WHERE event = %s"} {
			reader := stageOn(t, c, 1)
			reader.exec("SET zoneproof.read_from = 'replica';\nSET zoneproof.token = '%s'", s.value("SHOW zoneproof.token"))
			for try, onReplica := 0, false; !onReplica; try++ {
				require.Less(t, try, 1000)
				reader.exec("ROLLBACK;\nBEGIN READ ONLY")
				onReplica = reader.value("SELECT bool_and(pg_is_in_recovery()) FROM orders WHERE event = %s", key) == "t"
			}
			reader.exec(open, key)
			readers = append(readers, reader)
		}
		s.moveOver(key)
		for _, replica := range c.Replicas(0) {
			require.Eventually(t, func() bool {
				conn, err := devtest.ConnectBeneath(t.Context(), replica)
				if err != nil {
					return false
				}
				left := conn.ExecParams(t.Context(), "SELECT FROM public.orders WHERE event = "+key, nil, nil, nil, nil).Read()
				return conn.Close(t.Context()) == nil && left.Err == nil && len(left.Rows) == 0
			}, time.Minute, 20*time.Millisecond)
		}
		readers[0].requireState("40001", "FETCH c")
		readers[0].requireState("25P02", "FETCH c")
		readers[1].requireState("40001", "SELECT read_c()")
	})

	t.Run("whose key has the same hash", func(t *testing.T) {
		const isolated, twin = "5309732038194190084", "-1469572347858147416"
		s := stageOn(t, c, 0)
		s.exec("CREATE TABLE twins (k bigint PRIMARY KEY);\nSELECT zoneproof.shard_table('twins', 'k');\nINSERT INTO twins VALUES (%s), (%s)", isolated, twin)
		for _, others := range []int{0, 10000} { // a step reads a small table whole, and goes through a larger one's keys
			s.exec("INSERT INTO twins SELECT generate_series(1, %d)", others)
			s.finish(s.start("isolate('twins', %s, %s, %s)", isolated, s.value("SELECT 1 - zoneproof.shard_of(%s)", isolated), patient))
			require.Equal(t, "1", s.value("SELECT count(*) FROM twins WHERE k = %s", twin))
			s.rows()
		}
	})

	t.Run("if its indexes are built beside an old snapshot", func(t *testing.T) {
		s, reader := stageOn(t, c, 0), stageOn(t, c, 1)
		for _, name := range []string{"crowd", "throng"} {
			s.exec("CREATE TABLE %s (k int);\nSELECT zoneproof.shard_table('%[1]s', 'k');\nINSERT INTO %[1]s SELECT generate_series(1, 10000)", name)
		}
		before := s.rows()
		reader.exec("BEGIN ISOLATION LEVEL REPEATABLE READ;\nSELECT FROM orders WHERE event = 1")
		s.moveOver("1")
		require.Equal(t, before, s.rows())
		s.requireTidy()
	})

	t.Run("from an old snapshot that searches by hash", func(t *testing.T) {
		s, reader := stageOn(t, c, 0), stageOn(t, c, 1)
		keys := s.keysOn(0)
		reader.exec("BEGIN ISOLATION LEVEL REPEATABLE READ;\nSELECT FROM crowd WHERE k = %s", keys[0]) // its lock keeps the index
		s.exec("DELETE FROM crowd WHERE k = %s", keys[0])
		moving := s.start("isolate('orders', %s, 1, %s)", keys[1], patient)
		s.awaitValue("1", "SELECT zoneproof.shard_of("+keys[1]+")")
		found := reader.value("SELECT count(*) FROM crowd WHERE k = %s AND substr(zoneproof.hash(k), 1, 8) = substr(zoneproof.hash(%[1]s), 1, 8)", keys[0])
		reader.exec("COMMIT")
		s.finish(moving)
		require.Equal(t, "1", found)
	})

	movesBesideWriters(t, c)
}

// movesBesideWriters follows the making of a table that needs an index.
func movesBesideWriters(t *testing.T, c *devtest.Shared) {
	for name, table := range map[string]string{"beside another table's writer": "orders", "beside another key's writer": "throng"} {
		t.Run(name, func(t *testing.T) {
			s, writer := stageOn(t, c, 0), stageOn(t, c, 1)
			keys := s.keysOn(0)
			writer.exec("BEGIN;\nINSERT INTO %s VALUES (%s)", table, keys[0])
			moving := s.start("isolate('orders', %s, 1, %s)", keys[1], patient)
			if table == "orders" {
				s.awaitValue("1", "SELECT zoneproof.shard_of("+keys[1]+")")
				s.finish(moving)
				return
			}
			var waits error
			for waits == nil && s.value("SELECT zoneproof.shard_of(%s)", keys[1]) == "0" {
				if s.beneath("SELECT pid FROM pg_locks WHERE locktype = 'virtualxid' AND waitstart < now() - interval '1 s'") != nil {
					waits = errors.New("the build waits")
				}
				time.Sleep(50 * time.Millisecond)
			}
			writer.exec("COMMIT")
			s.finish(moving)
			knownbug.Expect(t, "isolate-strands-a-twin-key", waits, "the build waits")
		})
	}
}
