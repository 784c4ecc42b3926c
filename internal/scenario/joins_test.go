package scenario

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/dev"
)

// A ticket keeps moving to another seat, which gets the ticket's number in the same transaction.
// The join must find that number, though it learns the seat's shard only from the ticket.
func TestAJoinByKeySeesAllOfACommit(t *testing.T) {
	const joinSQL = "SELECT t.n - tickets.n FROM tickets LEFT JOIN t ON t.k = tickets.seat WHERE tickets.k = %d"
	s := newStage(t, dev.Options{Shards: 4})
	buyer := s.keyOn(0)
	s.must("CREATE TABLE IF NOT EXISTS tickets (k bigint, seat bigint, n bigint)")
	s.must("SELECT zoneproof.shard_table('tickets', 'k')")
	s.must(fmt.Sprintf("INSERT INTO tickets SELECT k, k, n FROM t WHERE k = %d", buyer))
	s.lag()
	for _, phase := range []struct {
		name  string
		seats []int
	}{
		// With no commit across shards, the join takes no cut.
		{"on the ticket's shard", []int{buyer}},
		{"on any shard", []int{s.keyOn(1), s.keyOn(2), s.keyOn(3)}},
	} {
		var done atomic.Bool
		var readers sync.WaitGroup
		for i, sql := range []string{joinSQL, joinSQL, "BEGIN;" + joinSQL} {
			c := &client{t, s.Connect(1 + i%2).PgConn()}
			readers.Go(func() {
				for ok := true; ok && !done.Load(); {
					got := c.do(fmt.Sprintf(sql, buyer))
					ok = assert.NoError(t, got.err) && assert.Equal(t, "0", got.value, "%s: %s", phase.name, sql)
					c.do("ROLLBACK")
				}
			})
		}
		for router := range 2 { // the first is slow to reach shard 1
			writer := &client{t, s.Connect(router).PgConn()}
			for n := range 60 {
				assert.NoError(t, writer.do(fmt.Sprintf(`UPDATE tickets SET seat = %d, n = %d WHERE k = %d; UPDATE t SET n = -1 WHERE k = %d;
					UPDATE t SET n = %[2]d WHERE k = %[1]d`, phase.seats[n%len(phase.seats)], n, buyer, phase.seats[(n+2)%len(phase.seats)])).err)
			}
		}
		done.Store(true)
		readers.Wait()
	}
}
