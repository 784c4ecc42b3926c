package fleet_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

func silent(wire.Call) *wire.Answer { return nil }

func TestAnyPrimaryConfirmsTheCatalog(t *testing.T) {
	simulate(t, 3, func(t *testing.T, cl *cluster) {
		cl.nodes[0][a].become(primary(3)) // the nearest is asked first
		cl.nodes[0][a].answerWith(silent)
		cl.nodes[1][b].answerWith(silent)
		cl.nodes[2][b].answerWith(serveCatalog(2))
		began := time.Now()
		require.NoError(t, cl.ConfirmCatalog(t.Context(), *ticket()))
		require.EqualValues(t, 2, cl.Catalog().Version)
		require.Less(t, time.Since(began), 100*time.Millisecond)

		cl.nodes[2][b].answerWith(silent)
		began = time.Now()
		require.ErrorIs(t, cl.ConfirmCatalog(t.Context(), *ticket()), fleet.ErrNoPrimary)
		require.LessOrEqual(t, time.Since(began), fleet.MaxWait)
	})
}

func TestASlowPrimaryIsSeldomAskedToConfirm(t *testing.T) {
	simulate(t, 2, func(t *testing.T, cl *cluster) {
		var asked atomic.Int64
		cl.nodes[0][a].become(primary(3)) // the nearest
		cl.nodes[0][a].answerWith(func(wire.Call) *wire.Answer { asked.Add(1); return nil })
		cl.nodes[1][b].answerWith(serveCatalog(2))
		confirm := func() { require.NoError(t, cl.ConfirmCatalog(t.Context(), *ticket())) }
		for range 20 {
			confirm()
		}
		require.Less(t, asked.Load(), int64(5))
		time.Sleep(2 * time.Second)
		before := asked.Load()
		confirm()
		require.Greater(t, asked.Load(), before, "it may have recovered")
	})
}

func TestAnEarlierQuestionConfirmsNothing(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		n, calls := cl.nodes[0][b], make(chan wire.Call, 8)
		n.answerWith(func(call wire.Call) *wire.Answer { calls <- call; return nil })
		confirm := func() error { return cl.ConfirmCatalog(t.Context(), *ticket()) }
		first, second, third := later(confirm), later(confirm), later(confirm)
		require.Len(t, calls, 1)
		n.answerWith(serveCatalog(2))
		n.change(func() { n.conn.Send(wire.KindAnswer, wire.Answer{ID: (<-calls).ID}) })
		for _, done := range []<-chan error{first, second, third} {
			require.NoError(t, <-done)
		}
		require.EqualValues(t, 2, cl.Catalog().Version)
	})
}
