package admission

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// endless always has a backend, unless it has an error.
type endless struct{ err error }

func (e endless) Lend(int) bool { return e.err == nil }
func (e endless) Open() error   { return e.err }

func noPause() time.Duration { return 0 }

func TestWaitsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(Limits{Backends: 1}, noPause)
		refusal := func(ticket Ticket, interrupt chan struct{}) error {
			ticket.Supply = endless{}
			_, err := d.Enter(ticket, interrupt)
			return err
		}
		noLogin := errors.New("the role may not log in")
		_, err := d.Enter(Ticket{Patience: time.Hour, Supply: endless{noLogin}}, nil)
		require.ErrorIs(t, err, noLogin)

		first, err := d.Enter(Ticket{Supply: endless{}}, nil)
		require.NoError(t, err)
		require.ErrorIs(t, refusal(Ticket{Patience: time.Second}, nil), ErrOverloaded)
		require.ErrorIs(t, refusal(Ticket{Patience: 1 << 60, Bytes: maxQueuedBytes + 1}, nil), ErrOverloaded)
		interrupt := make(chan struct{})
		close(interrupt)
		require.ErrorIs(t, refusal(Ticket{Patience: time.Hour}, interrupt), ErrInterrupted)

		verdict := make(chan error)
		go func() { verdict <- refusal(Ticket{Patience: time.Hour}, nil) }()
		synctest.Wait()
		resume := d.Hold()
		require.ErrorIs(t, <-verdict, ErrHeld)
		first.Leave()
		require.ErrorIs(t, refusal(Ticket{}, nil), ErrHeld)
		resume()
		require.NoError(t, refusal(Ticket{}, nil))
	})
}

func TestAHoldLetsTransactionsJoinUntilItIsSealed(t *testing.T) {
	d := New(Limits{Backends: 8}, noPause)
	enter := func(joins bool) error {
		place, err := d.Enter(Ticket{Joins: joins, Patience: time.Hour, Supply: endless{}}, nil)
		if err == nil {
			place.Leave()
		}
		return err
	}
	for range 2 {
		resume := d.Hold()
		require.ErrorIs(t, enter(false), ErrHeld)
		require.NoError(t, enter(true))
		d.Seal()
		require.ErrorIs(t, enter(true), ErrHeld)
		resume()
		require.NoError(t, enter(true))
	}
}

func TestTheLimitHoldsAmongGoroutines(t *testing.T) {
	const backends = 24
	d := New(Limits{Backends: backends}, noPause)
	var inside atomic.Int32
	var streams sync.WaitGroup
	for range 64 {
		streams.Go(func() {
			for range 200 {
				if rand.N(100) == 0 {
					d.Hold()()
				}
				ticket := Ticket{Kind: KeyBlock, Key: rand.Uint64N(6), Patience: rand.N(time.Millisecond), Supply: endless{}}
				place, err := d.Enter(ticket, nil)
				if err != nil {
					continue
				}
				assert.LessOrEqual(t, inside.Add(1), int32(backends))
				place.Rest()
				time.Sleep(rand.N(100 * time.Microsecond))
				_ = place.Run(ticket.Key, nil) // it holds its backend either way
				inside.Add(-1)
				place.Leave()
			}
		})
	}
	streams.Wait()
	require.Zero(t, d.Admitted())
	require.Empty(t, d.core.classes)
}

func TestBlocksLeaveSomeBackendsToBriefStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := Limits{Backends: 64}
		d, held := New(limits, noPause), 0
		fill := func(ticket Ticket) (entered int) {
			for ticket.Patience, ticket.Supply = time.Second, (endless{}); ; entered++ {
				place, err := d.Enter(ticket, nil)
				if err != nil {
					held += entered
					return entered
				}
				place.Rest()
			}
		}
		require.Equal(t, limits.Backends, fill(Ticket{}))
		require.Positive(t, fill(Ticket{Joins: true}))
		require.Equal(t, 2, fill(Ticket{Brief: true}))
		require.Equal(t, limits.Most(), held)
	})
}
