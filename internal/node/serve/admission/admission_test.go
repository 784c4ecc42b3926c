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

func TestOldestGoesFirst(t *testing.T) {
	d := New(1)
	require.NoError(t, d.Enter(Ticket{}))
	order := make(chan int)
	for _, age := range rand.Perm(10) {
		go func() {
			assert.NoError(t, d.Enter(Ticket{Waited: time.Duration(age) * time.Hour, Patience: time.Hour}))
			order <- age
		}()
	}
	d.awaitWaiting(t, 10)
	for age := 9; age >= 0; age-- {
		d.Leave(Class{})
		require.Equal(t, age, <-order)
	}
}

func TestWaitsEnd(t *testing.T) {
	d := New(1)
	require.NoError(t, d.Enter(Ticket{}))
	require.ErrorIs(t, d.Enter(Ticket{Patience: time.Millisecond}), ErrOverloaded)
	require.ErrorIs(t, d.Enter(Ticket{Patience: time.Hour, Bytes: maxWaitingBytes + 1}), ErrOverloaded)

	verdicts := make(chan error)
	for range 3 { // two wait among all, and one in its class
		go func() { verdicts <- d.Enter(Ticket{Class: Class{Kind: ManyShards}, Patience: time.Hour}) }()
	}
	d.awaitWaiting(t, 3)
	resume := d.Hold()
	for range 3 {
		require.ErrorIs(t, <-verdicts, ErrHeld)
	}
	d.Leave(Class{})
	require.ErrorIs(t, d.Enter(Ticket{}), ErrHeld)
	resume()
	require.NoError(t, d.Enter(Ticket{}))
	require.Empty(t, d.classes)
}

func TestCapsHoldAndNoPlaceIsLost(t *testing.T) {
	const backends = 8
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
				if d.Enter(Ticket{Class: class, Patience: rand.N(time.Millisecond)}) != nil {
					continue
				}
				assert.LessOrEqual(t, all.Add(1), int32(backends))
				assert.LessOrEqual(t, keys[class.Key].Add(1), int32(backends/shareDivisor))
				time.Sleep(rand.N(100 * time.Microsecond))
				all.Add(-1)
				keys[class.Key].Add(-1)
				d.Leave(class)
			}
		})
	}
	streams.Wait()
	require.Zero(t, d.Admitted())
	require.Empty(t, d.classes)
}
