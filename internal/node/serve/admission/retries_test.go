package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnExpectedRetryGoesBeforeTheBacklog(t *testing.T) {
	w := newWorld(t, Limits{Backends: 1, Cores: 1}, 1)
	var order []string
	begin := func(name string, opening uint64, waited time.Duration) {
		l := checkouts(1, 1, ms)
		l.Opening, l.Waited = opening, waited
		st := w.begin(l)
		decide := st.decide
		st.decide = func(err error) { order = append(order, name); decide(err) }
	}
	w.retries.expect(w.now, 7, time.Second)
	begin("began too early", 7, 2*retryLead)
	begin("backlog", 8, ms)
	for range retryTakers {
		begin("retry", 7, 0)
	}
	begin("one too many", 7, 0)
	w.runUntil(time.Minute)
	require.Equal(t, []string{"retry", "retry", "retry", "began too early", "backlog", "one too many"}, order)
}

func TestAHeldRetryKeepsItsPlaceThoughYoungerStrangersComeFirst(t *testing.T) {
	var r retries
	failed := time.Unix(1000, 0)
	r.expect(failed, 7, time.Second)
	now := failed.Add(200 * ms) // the new primary serves
	getsPlace := func(began time.Duration) bool {
		st := &stream{Ticket: Ticket{Opening: 7, MayWrite: true, Waited: now.Sub(failed.Add(began))}}
		return r.birth(now, st).Equal(failed.Add(-time.Second))
	}
	for _, began := range []time.Duration{60 * ms, 40 * ms, 50 * ms} {
		require.True(t, getsPlace(began))
	}
	require.False(t, getsPlace(70*ms))
	require.True(t, getsPlace(2*ms), "the retry")
	require.False(t, getsPlace(55*ms), "three began before it")
}
