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
