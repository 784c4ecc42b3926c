package scenario

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

const (
	decisionsSQL = "SELECT count(*) FROM zoneproof.decisions"
	preparedSQL  = "SELECT count(*) FROM pg_prepared_xacts"
	// deciders are the backends that wait to record a decision.
	deciders = " FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE '%INSERT INTO zoneproof.decisions%'"
)

// heldCommit adds to a counter on each of two shards. Both are prepared, and the
// decision waits for a lock on shard 0.
type heldCommit struct {
	*stage
	keys   [2]int
	router string
	lock   *client
	answer <-chan answer
}

func holdCommit(t *testing.T) *heldCommit { return newStage(t, dev.Options{Shards: 2}).holdCommit() }

func (s *stage) holdCommit() *heldCommit {
	h := &heldCommit{stage: s, keys: [2]int{s.keyOn(0), s.keyOn(1)}, router: routerName(s.a.Zone), lock: s.beneath(s.p)}
	writer := s.near(s.a, "BEGIN", addSQL(h.keys[0]), addSQL(h.keys[1]))
	h.lock.must("BEGIN; LOCK zoneproof.decisions IN SHARE MODE")
	h.answer = writer.send("COMMIT")
	s.awaitBeneath(s.p, "SELECT count(*) > 0"+deciders, "t")
	return h
}

// requireSettled checks that both counters agree with the answer, and that nothing is left.
func (h *heldCommit) requireSettled(got answer) {
	for shard := range h.keys {
		h.awaitBeneath(h.Primary(shard), preparedSQL, "0")
	}
	h.awaitBeneath(h.Primary(0), decisionsSQL, "0")
	require.Equal(h.t, h.must(readSQL(h.keys[0])), h.must(readSQL(h.keys[1])))
	if got.code() != broken {
		h.requireTrue(h.keys[0], got)
	}
}

// The coordinator sleeps through its transaction's recovery, and through the dropping of the decision.
func TestCommitPausedBeforeItsDecision(t *testing.T) {
	h := holdCommit(t)
	h.Pause(h.router)
	h.beneath(h.p).must("SELECT pg_cancel_backend(pid)" + deciders)
	h.lock.must("ROLLBACK")
	for shard := range h.keys {
		h.awaitBeneath(h.Primary(shard), preparedSQL, "0")
	}
	h.awaitBeneath(h.p, decisionsSQL, "0")
	h.Resume(h.router)
	got := <-h.answer
	h.requireFailure(got)
	h.requireSettled(got)
	require.Equal(t, "0", h.must(readSQL(h.keys[0])))
}

// decide lets the decision through, and returns shard 1's primary, which is kept from finishing.
func (h *heldCommit) decide() (participant string) {
	participant = h.Primary(1).Name
	h.PausePostgres(participant)
	h.lock.must("ROLLBACK")
	h.awaitBeneath(h.p, decisionsSQL+" WHERE commit", "1")
	return participant
}

func TestParticipantFailsOverAfterTheDecision(t *testing.T) {
	h := holdCommit(t)
	h.Kill(h.decide())
	got := <-h.answer
	require.NoError(t, got.err)
	for _, key := range h.keys {
		require.Equal(t, "1", h.near(h.b).must(readSQL(key)), fmt.Sprint("key ", key))
	}
	h.requireSettled(got)
}

func TestRouterDiesAfterTheDecision(t *testing.T) {
	h := holdCommit(t)
	h.Kill(h.router, h.decide())
	h.requireSettled(<-h.answer)
	require.Equal(t, "1", h.must(readSQL(h.keys[1])))
}
