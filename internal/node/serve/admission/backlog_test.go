package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingQueueThatMovesTooSlowlyIsOverloaded(t *testing.T) {
	for name, c := range map[string]struct {
		length     int
		gap, stood time.Duration
		overloaded bool
	}{
		"overload":                  {2000, time.Millisecond, 3 * time.Second, true},
		"a failover's backlog":      {20000, time.Millisecond, time.Second, false},
		"a long queue that is fast": {500, time.Millisecond, time.Minute, false},
		"a few slow transactions":   {60, time.Second, time.Minute, false},
		"a lock that is held":       {500, 5 * time.Second, 5 * time.Second, false},
	} {
		q, start := &queue{size: 16}, time.Now()
		join := func(now time.Time) { q.push(&waiter{born: now, verdict: make(chan error, 1)}, now) }
		for range c.length {
			join(start)
		}
		for at := c.gap; at <= c.stood; at += c.gap {
			q.serve(start.Add(at))
			join(start.Add(at))
		}
		require.Equal(t, c.overloaded, q.overloaded(start.Add(c.stood)), name)
	}
}

// queueUp fills a row's group, and queues statements behind it that never time out.
func queueUp(t *testing.T, turns *Turns, count int, interrupt <-chan struct{}) <-chan int {
	started := make(chan int, count)
	for range laneWidth {
		turns.Take(1, nil)
	}
	r := turns.rows[1]
	r.waiting, r.moved = append(r.waiting, make(chan struct{})), time.Now().Add(time.Hour)
	for i := range count {
		go func() {
			turns.Take(1, interrupt)
			started <- i
		}()
		require.Eventually(t, func() bool {
			turns.mu.Lock()
			defer turns.mu.Unlock()
			return len(r.waiting) == i+2
		}, time.Minute, time.Millisecond)
	}
	return started
}

func TestAGroupStartsInOrderOnceTheLastHasRun(t *testing.T) {
	var turns Turns
	started := queueUp(t, &turns, 2*laneWidth, nil)
	turns.Take(2, nil) // another row is not held up
	for range laneWidth {
		require.Empty(t, started)
		turns.Leave(1)
	}
	for range laneWidth - 1 {
		require.Less(t, <-started, laneWidth-1)
	}
	require.Empty(t, started)
	for range laneWidth {
		turns.Leave(1)
	}
	for range laneWidth {
		require.Less(t, <-started, 2*laneWidth-1)
	}
	for range laneWidth {
		turns.Leave(1)
	}
	require.Equal(t, 2*laneWidth-1, <-started)
	turns.Leave(1)
	turns.Leave(2)
	require.Empty(t, turns.rows)
}

func TestNoStatementWaitsForATurnThatMayNeverCome(t *testing.T) {
	var turns Turns
	for range 3 * laneWidth {
		turns.Take(2, nil)
	}
	require.Equal(t, 3*laneWidth, turns.rows[2].running)

	interrupt := make(chan struct{})
	started := queueUp(t, &turns, 1, interrupt)
	close(interrupt)
	require.Zero(t, <-started)
}

func TestAnOverloadedQueueRefusesNewcomersAndKeepsItsBacklog(t *testing.T) {
	d := New(1)
	first := d.mustEnter(t, Ticket{})
	const backlog = 20
	served := make(chan *Place)
	for range backlog {
		go func() { served <- d.mustEnter(t, Ticket{Patience: time.Hour}) }()
	}
	d.awaitWaiting(t, backlog)
	d.mu.Lock()
	d.all.formed, d.all.pace = time.Now().Add(-time.Minute), maxGap
	d.mu.Unlock()
	require.ErrorIs(t, d.refusal(Ticket{Patience: time.Hour}), ErrOverloaded)
	first.Leave()
	for range backlog {
		(<-served).Leave()
	}
}
