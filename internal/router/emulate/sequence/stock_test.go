package sequence

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// home is a sequence on shard 0, two milliseconds away.
type home struct{ last, draws atomic.Int64 }

func (h *home) draw(count int) (keys [][]byte, _ error) {
	h.draws.Add(1)
	time.Sleep(time.Millisecond)
	for range count {
		keys = append(keys, strconv.AppendInt(nil, h.last.Add(1), 10))
	}
	time.Sleep(time.Millisecond)
	return keys, nil
}

func (h *home) take(t *testing.T, s *Stock, since time.Time) int64 {
	keys, _, err := s.Take(t.Context(), Order{Sequence: "s", Count: 1, Since: since, Draw: h.draw})
	assert.NoError(t, err)
	key, _ := strconv.ParseInt(string(keys[0]), 10, 64) // zero fails every check
	return key
}

// crowd has eight clients take so many keys each. Each key must lie beyond all that were known when it was asked for.
func (h *home) crowd(t *testing.T, s *Stock, each int, pause time.Duration) (wait func()) {
	var mu sync.Mutex
	var known int64
	learn := func(key int64) int64 {
		mu.Lock()
		defer mu.Unlock()
		known = max(known, key)
		return known
	}
	var clients sync.WaitGroup
	for i := range 8 {
		clients.Go(func() {
			for range each {
				before := learn(0)
				key := h.take(t, s, time.Time{})
				assert.Greater(t, key, before)
				learn(key)
				time.Sleep(pause + time.Duration(i)*pause/10)
			}
		})
	}
	return clients.Wait
}

func TestOnlyABusyRouterDrawsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h home
		var s Stock
		for key := range int64(500) {
			require.Equal(t, key+1, h.take(t, &s, time.Time{}), "a lone client sees no gap")
		}
		time.Sleep(time.Second)
		h.crowd(t, &s, 20, stockLife)()
		require.EqualValues(t, 500+8*20, h.last.Load(), "nor do slow ones")

		h = home{}
		h.crowd(t, &s, 2000, time.Millisecond)()
		require.Less(t, h.draws.Load(), int64(8*2000/50))
		require.Less(t, h.last.Load(), int64(8*2000*11/10), "it wastes few")
	})
}

func TestAStockYieldsToWhatElseUsesItsSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h home
		var s, elsewhere Stock
		defer h.crowd(t, &s, 2000, time.Millisecond)()
		var rival Rivalry

		time.Sleep(5 * stockLife)
		other := h.take(t, &elsewhere, time.Time{})
		assert.Greater(t, h.take(t, &s, time.Now()), other, "a session that has come from another router")

		time.Sleep(3 * stockLife)
		rival.Begin(&s, false)
		drawn := h.last.Add(1)
		assert.Greater(t, h.take(t, &s, time.Time{}), drawn, "beside a nextval")
		rival.End()

		time.Sleep(3 * stockLife)
		rival.Begin(&s, false)
		drawn = h.last.Add(1)
		rival.End()
		assert.Greater(t, h.take(t, &s, time.Time{}), drawn, "after one")

		time.Sleep(3 * stockLife)
		rival.Begin(&elsewhere, true)
		set := h.last.Add(1e6)
		rival.End()
		assert.Greater(t, h.take(t, &s, time.Time{}), set, "after a setval through another router")

		denied := errors.New("permission denied")
		_, _, err := s.Take(t.Context(), Order{Sequence: "s", Count: 1, Right: Right{Role: "guest"}, Draw: func(int) ([][]byte, error) { return nil, denied }})
		assert.ErrorIs(t, err, denied)
	})
}

func TestNobodyWaitsLongForAnothersDraw(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Stock
		go func() {
			_, _, _ = s.Take(t.Context(), Order{Count: 1, Draw: func(int) ([][]byte, error) {
				<-t.Context().Done()
				return nil, t.Context().Err()
			}})
		}()
		synctest.Wait()
		keys, _, err := s.Take(t.Context(), Order{Count: 1})
		require.NoError(t, err)
		require.Nil(t, keys)
	})
}
