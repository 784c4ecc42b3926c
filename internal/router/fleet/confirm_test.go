package fleet_test

import (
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
