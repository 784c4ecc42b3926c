package scenario

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestASetvalRunsOnlyOnce(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2, FrontDoor: true})
	s.must("CREATE SEQUENCE invoices; CREATE TABLE gate AS SELECT 1 AS one")
	const set, wait = "PERFORM setval('invoices', 1000)", "PERFORM FROM gate FOR UPDATE"
	// A block sets the sequence and waits on a shard. Another client draws, and then something keeps the block from committing.
	requireOnce := func(c *client, block string, shard int, lock string, upset func()) {
		t.Helper()
		s.must("SELECT setval('invoices', 1)")
		waiting := s.Primary(shard)
		holder := s.beneath(waiting)
		holder.must("BEGIN; " + lock)
		answer := c.send("DO $$ BEGIN " + block + "; END $$")
		s.awaitBeneath(waiting, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event IN ('relation', 'transactionid')", "t")
		require.Equal(t, "1001", s.must("SELECT nextval('invoices')"))
		upset()
		hangUp(holder.conn)
		got := <-answer
		require.Equal(t, "t", s.must("SELECT nextval('invoices') > 1001"), "%s gave %v", block, got.err)
		require.Equal(t, "40001", got.code(), "%s gave %v", block, got.err)
	}
	const lockGate = "SELECT one FROM gate FOR UPDATE"
	tables := 0
	define := func() {
		tables++
		s.must(fmt.Sprintf("CREATE TABLE unrelated_%d ()", tables))
	}
	failOver := func(shard int) func() {
		return func() {
			lost := s.Primary(shard)
			s.Kill(lost.Name)
			s.PrimaryAfter(shard, lost.Epoch)
			s.Start(lost.Name)
		}
	}

	t.Log("beside DDL")
	requireOnce(s.near(s.a), set+"; "+wait, 0, lockGate, define)
	requireOnce(s.near(s.a), "EXECUTE lower($x$SELECT setval('invoices', 1000)$x$); "+wait, 0, lockGate, define)

	t.Log("one that has not run yet waits for its router's catalog")
	for router := range 3 {
		c := &client{t, s.Connect(router).PgConn()}
		define()
		c.must("SELECT setval('invoices', 1)")
	}

	t.Log("in a failover")
	requireOnce(s.near(s.a), set+"; "+wait, 0, lockGate, failOver(0))
	s.WaitWhole()

	t.Log("in DDL that is all of its transaction, and loses a part")
	requireOnce(s.near(s.a), set+"; ALTER TABLE t ADD later int", 1, "LOCK t IN ACCESS SHARE MODE", failOver(0))
	s.WaitWhole()

	t.Log("in a door's move")
	s.Kill("router:1", "router:2")
	var conn *pgconn.PgConn
	s.await("the door finds the last router", func() bool {
		conn, _ = pgconn.Connect(t.Context(), s.FrontDoorURL())
		return conn != nil
	})
	defer hangUp(conn)
	s.Start("router:1", "router:2")
	requireOnce(&client{t, conn}, set+"; "+wait, 0, lockGate, func() { s.Kill("router:0") })
}
