package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

// The trigger first does all that it can to end the wait early, or to cancel it.
func TestACommitWaitsForItsDeferredTriggersEntries(t *testing.T) {
	n := startNode(t, 2)
	key := n.value("SELECT min(k) FROM generate_series(1, 99) k WHERE zoneproof.shard_of(k) = 0")
	n.ddl("CREATE TABLE sold (k int, buyer int)", "SELECT zoneproof.shard_table('sold', 'k')", "SELECT zoneproof.global_index('sold', 'buyer')",
		`CREATE FUNCTION sell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RAISE INFO SQLSTATE 'ZP023';
			PERFORM set_config('zoneproof.awaits_entries', '', true);
			INSERT INTO sold VALUES (`+key+`, 7);
			RETURN NULL; END $$`,
		"CREATE CONSTRAINT TRIGGER sell AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION sell()")
	n.awaitJudge()
	asked := func() *txn {
		x := n.begin().send(wire.Commit, increment(1))
		for reply := within(t, x.inbox); len(reply.Entries) == 0; reply = within(t, x.inbox) {
			require.Equal(t, wire.More, reply.Outcome, reply.Reason)
		}
		n.awaitValue("1", "SELECT count(*) FROM pg_stat_activity WHERE query = 'COMMIT' AND wait_event = 'advisory'")
		return x
	}

	x := asked()
	x.conn.Send(wire.KindResume, wire.Resume{Stream: x.id, Skip: true})
	x.expect(wire.Aborted)
	asked().cancel(false).expectError("57014")
	require.Equal(t, "0", n.value("SELECT count(*) FROM public.sold"))

	x = asked()
	x.conn.Send(wire.KindResume, wire.Resume{Stream: x.id})
	x.expect(wire.Done)
	require.Equal(t, "1", n.value("SELECT count(*) FROM public.sold"))
}
