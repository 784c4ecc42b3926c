package reads

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/knownbug"
)

// A holder locks a row on one shard, and lowers a limit on another. An UPDATE of both shards waits for that lock, and its trigger checks the limit.
func TestATriggerSeesTheCommitThatItsStatementWaitedFor(t *testing.T) {
	const (
		patient = "SET zoneproof.idle_lock_timeout = 0"
		update  = "UPDATE orders SET v = 5 WHERE k IN (K0, K1)"
		over    = "P0001"
	)
	s := newStage(t)
	s.table("orders", "limits")
	s.must(`CREATE FUNCTION within_limit() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN IF NEW.v > (SELECT v FROM limits WHERE k = NEW.k) THEN RAISE 'over the limit'; END IF; RETURN NULL; END $$`,
		"CREATE TRIGGER within_limit AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION within_limit()")
	hold := func(s *stage, router, locked, lowered int) (holder *client, updated <-chan string) {
		s.must("UPDATE limits SET v = 10", "UPDATE orders SET v = 0")
		holder = s.connect(router, patient, "BEGIN", fmt.Sprintf("SELECT FROM orders WHERE k = K%d FOR UPDATE", locked), fmt.Sprintf("UPDATE limits SET v = 1 WHERE k = K%d", lowered))
		updated = s.connect(0, patient).send(update)
		s.beneath(s.Primary(locked)).awaitAnswer("SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'", "1")
		return holder, updated
	}

	s.scene("the limit is on a later shard", func(s *stage) {
		// The holder's router decides on shard 0, and can't tell shard 1.
		primary, decider := s.Primary(1), s.beneath(s.Primary(0))
		router := routerBeside(primary)%2 + 1
		holder, updated := hold(s, router, 0, 1)
		decider.do("BEGIN", "LOCK zoneproof.decisions IN SHARE MODE")
		committed := holder.send("COMMIT")
		s.beneath(primary).awaitAnswer("SELECT count(*) FROM pg_prepared_xacts", "1")
		decider.awaitBlocked("zoneproof.decisions")
		s.CutLink("router:"+strconv.Itoa(router), primary.Name)
		decider.do("COMMIT")
		assert.Contains(s.t, []string{over, notApplied}, <-updated)
		s.Heal("router:"+strconv.Itoa(router), primary.Name)
		<-committed
	})

	s.scene("the limit is on an earlier shard", func(s *stage) {
		holder, updated := hold(s, 0, 1, 0)
		holder.do("COMMIT")
		var err error
		if got := <-updated; got != over {
			err = fmt.Errorf("the UPDATE gave %s", got)
		}
		knownbug.Expect(s.t, "after-triggers-fire-shard-by-shard", err)
	})
}
