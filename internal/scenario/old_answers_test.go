package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func TestAnswersThatAnotherNodeContradicts(t *testing.T) {
	s := newStage(t, dev.Options{})
	s.must("CREATE TABLE arrivals (name text)")

	t.Run("two concurrent commits", func(t *testing.T) {
		beneath := func(delay string) *client {
			conn, err := devtest.ConnectBeneath(t.Context(), s.p)
			require.NoError(t, err)
			t.Cleanup(func() { hangUp(conn) })
			c := &client{t, conn}
			c.must("SET search_path = public; SET commit_delay = 100000; SET commit_siblings = 0; SET synchronous_commit = " + delay)
			return c
		}
		// A commit that waits for another's flush has its record, which replicas replay before any later one.
		flusher, first, second := beneath("on"), beneath("on"), beneath("off")
		follow := fmt.Sprintf("INSERT INTO arrivals SELECT 'second' FROM pg_catalog.pg_stat_activity WHERE pid = %d AND wait_event = 'WALWrite'", first.conn.PID())
		var err error
		for deadline := time.Now().Add(patience); err == nil && time.Now().Before(deadline); {
			second.must("DELETE FROM arrivals")
			first.must("BEGIN; INSERT INTO arrivals VALUES ('first')")
			flushed := flusher.send("INSERT INTO arrivals VALUES (NULL)")
			time.Sleep(tick)
			committed := first.send("COMMIT")
			for len(committed) == 0 && second.do(follow).tag != "INSERT 0 1" {
				time.Sleep(time.Millisecond)
			}
			if second.must("SELECT string_agg(name, ' ') FROM arrivals") == "second" {
				err = errors.New("the primary shows the later record alone")
			}
			require.NoError(t, errors.Join((<-flushed).err, (<-committed).err))
		}
		knownbug.Limit(t, "concurrent-commits-in-two-orders", err, "later record alone")
	})
	t.Run("a block on a replica", func(t *testing.T) {
		var before, after answer
		s.await("a block outlasts the bound", func() bool {
			block := s.readOn(s.a, "SET default_transaction_isolation = 'repeatable read'")
			before = block.do("SELECT count(*) FROM arrivals")
			s.must("INSERT INTO arrivals VALUES ('late')")
			time.Sleep(5 * time.Second)
			after = block.do("SELECT count(*) FROM arrivals")
			return after.err == nil
		})
		knownbug.Limit(t, "replicas-block-grows-stale", terse.Choose(after.value == before.value, errors.New("it is over 5 s stale"), nil), "over 5 s")
	})
}
