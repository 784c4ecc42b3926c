package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (d *Door) awaitWaiting(t *testing.T, count int) {
	t.Helper()
	require.Eventually(t, func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.waiting == count
	}, time.Minute, time.Millisecond)
}

func (d *Door) mustEnter(t *testing.T, ticket Ticket) *Place {
	t.Helper()
	place, err := d.Enter(ticket)
	assert.NoError(t, err)
	return place
}

func (d *Door) refusal(ticket Ticket) error {
	_, err := d.Enter(ticket)
	return err
}

func TestOldestGoesFirst(t *testing.T) {
	d := New(1)
	first := d.mustEnter(t, Ticket{})
	order := make(chan int)
	for _, age := range rand.Perm(10) {
		go func() {
			defer d.mustEnter(t, Ticket{Waited: time.Duration(age) * time.Hour, Patience: time.Hour}).Leave()
			order <- age
		}()
	}
	d.awaitWaiting(t, 10)
	first.Leave()
	for age := 9; age >= 0; age-- {
		require.Equal(t, age, <-order)
	}
}

func TestWaitsEnd(t *testing.T) {
	d := New(1)
	first := d.mustEnter(t, Ticket{})
	require.ErrorIs(t, d.refusal(Ticket{Patience: time.Millisecond}), ErrOverloaded)
	require.ErrorIs(t, d.refusal(Ticket{Patience: time.Hour, Bytes: maxWaitingBytes + 1}), ErrOverloaded)

	verdicts := make(chan error)
	for range 3 { // two wait among all, and one in its class
		go func() { verdicts <- d.refusal(Ticket{Class: Class{Kind: ManyShards}, Patience: time.Hour}) }()
	}
	d.awaitWaiting(t, 3)
	resume := d.Hold()
	for range 3 {
		require.ErrorIs(t, <-verdicts, ErrHeld)
	}
	first.Leave()
	require.ErrorIs(t, d.refusal(Ticket{}), ErrHeld)
	resume()
	d.mustEnter(t, Ticket{})
	require.Empty(t, d.classes)
}

func TestSlowWritesLeaveTheLaneButNotTheCap(t *testing.T) {
	const share = 2 * laneWidth
	d := New(share * shareDivisor)
	ticket := Ticket{Class: Class{Kind: KeyWrites, Key: 1}, Brief: true, Patience: time.Hour}
	start := time.Now()
	for range share {
		d.mustEnter(t, ticket)
	}
	require.GreaterOrEqual(t, time.Since(start), laneTime)
	ticket.Patience = 2 * laneTime
	require.ErrorIs(t, d.refusal(ticket), ErrOverloaded)
}

func TestCapsHoldAndNoPlaceIsLost(t *testing.T) {
	const backends = 24
	d := New(backends)
	var all atomic.Int32
	var keys [6]atomic.Int32
	var streams sync.WaitGroup
	for range 64 {
		streams.Go(func() {
			for range 200 {
				class := Class{Kind: KeyWrites, Key: rand.Uint64N(uint64(len(keys)))}
				if rand.N(100) == 0 {
					d.Hold()()
				}
				place, err := d.Enter(Ticket{Class: class, Brief: rand.N(4) > 0, Patience: rand.N(time.Millisecond)})
				if err != nil {
					continue
				}
				assert.LessOrEqual(t, all.Add(1), int32(backends))
				assert.LessOrEqual(t, keys[class.Key].Add(1), int32(backends/shareDivisor))
				time.Sleep(rand.N(100 * time.Microsecond))
				all.Add(-1)
				keys[class.Key].Add(-1)
				place.Leave()
			}
		})
	}
	streams.Wait()
	require.Zero(t, d.Admitted())
	require.Empty(t, d.classes)
}
