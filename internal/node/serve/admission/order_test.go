package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countedSupply counts the scheduler's tries for a backend.
type countedSupply struct {
	Supply
	tries *int
}

func (s countedSupply) Lend(spare int) bool {
	*s.tries++
	return s.Supply.Lend(spare)
}

func TestAWaitersCostDoesNotGrowWithTheQueue(t *testing.T) {
	for name, differ := range map[string]func(*load, int){
		"statements": func(l *load, i int) { l.Statement = uint64(i) },
		"roles":      func(l *load, i int) { l.Role = strconv.Itoa(i) },
	} {
		t.Run("of distinct "+name, func(t *testing.T) {
			triesForEach := func(waiters int) (tries int) {
				w, all := newFullWorld(t), make([]*load, waiters)
				for i := range all {
					all[i] = checkouts(1, 1e6, ms)
					differ(all[i], i)
					st := w.begin(all[i])
					st.Supply = countedSupply{st.Supply, &tries}
				}
				w.runUntil(time.Minute)
				w.requireEmpty()
				for _, l := range all {
					require.Equal(t, 1, l.done)
				}
				return tries / waiters
			}
			require.Less(t, triesForEach(800), 2*triesForEach(100))
		})
	}
}

func TestARoleWithBackendsPassesACrowdOfRolesWithNone(t *testing.T) {
	w, regulars := newFullWorld(t), checkouts(1, 1000, ms)
	w.openDelay = 20 * ms
	for _, l := range tenants(200) {
		w.burst(l, 1)
	}
	w.offer(regulars, 500, time.Second)
	w.runUntil(time.Minute)
	require.Less(t, regulars.longestWait(), 2*slowAfter)
	w.requireEmpty()
}

func BenchmarkAQueueOfDistinctStatements(b *testing.B) {
	for _, waiters := range []int{10, 1000, 30_000} {
		b.Run(strconv.Itoa(waiters), func(b *testing.B) {
			s, now := newScheduler(machine, func(*stream) {}, func() float64 { return 1 }), time.Now()
			arrive := func(statement int) *stream {
				st := &stream{Ticket: Ticket{Statement: uint64(statement), Kind: KeyBlock, Patience: time.Hour, Supply: endless{ErrHeld}}, decide: func(error) {}}
				now = now.Add(time.Nanosecond)
				s.arrive(now, st)
				return st
			}
			for i := range waiters {
				arrive(i)
			}
			for b.Loop() {
				s.interrupt(now, arrive(waiters))
			}
		})
	}
}
