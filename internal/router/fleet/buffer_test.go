package fleet_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/wire"
)

func TestEachShardWaitsForItsOwnPrimary(t *testing.T) {
	simulate(t, 3, func(t *testing.T, cl *cluster) {
		cl.nodes[0][b].kill()
		cl.nodes[1][b].kill()
		first, second := cl.await(t.Context(), 0, ticket()), cl.await(t.Context(), 1, ticket())
		require.NoError(t, <-cl.await(t.Context(), 2, ticket()))

		cl.nodes[0][c].become(primary(3))
		require.NoError(t, <-first)
		time.Sleep(5 * time.Second)
		require.Empty(t, second)
		require.Equal(t, 1, cl.Shard(1).Buffered)
		cl.nodes[1][a].become(primary(3))
		require.NoError(t, <-second)
		require.Zero(t, cl.Shard(1).Buffered)
	})
}

func TestDeadPrimaryIsAnOutage(t *testing.T) { testOutage(t, (*node).kill) }

func TestStalledPrimaryIsAnOutage(t *testing.T) {
	testOutage(t, func(n *node) { n.become(wire.Status{Role: wire.Primary, Epoch: 2}) })
}

// testOutage checks that new requests soon fail at once, and old ones in time.
func testOutage(t *testing.T, fault func(*node)) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		fault(cl.nodes[0][b])
		old := ticket()
		waiting := cl.await(t.Context(), 0, old)

		time.Sleep(2100 * time.Millisecond)
		refused := ticket()
		require.ErrorIs(t, <-cl.await(t.Context(), 0, refused), fleet.ErrNoPrimary)
		require.Zero(t, time.Since(refused.Arrived))

		require.ErrorIs(t, <-waiting, fleet.ErrNoPrimary)
		require.Equal(t, fleet.MaxWait, time.Since(old.Arrived))
	})
}

func TestPlannedHoldIsNotAnOutage(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		cl.nodes[0][b].become(holding(2))
		time.Sleep(4 * time.Second)
		held := ticket()
		waiting := cl.await(t.Context(), 0, held)
		cl.nodes[0][b].become(wire.Status{Role: wire.Joining})
		time.Sleep(time.Second)
		cl.nodes[0][c].become(primary(3))
		require.NoError(t, <-waiting)

		s, err := cl.Primary(t.Context(), 0, held)
		require.NoError(t, err)
		require.NoError(t, s.Send(&wire.Request{Open: &wire.Open{}}))
		open := (<-cl.nodes[0][c].requests).Open
		require.GreaterOrEqual(t, open.Waited, time.Second)
		require.Equal(t, fleet.MaxWait, open.Waited+open.Patience)
	})
}

func TestBufferHoldsThirtyThousandAndThenRefusesTheNewest(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		const requests, size = 30_000, 7 << 10
		cl.nodes[0][b].kill()
		results := make(chan error, requests)
		for range requests {
			go func() {
				_, err := cl.Primary(context.Background(), 0, &fleet.Ticket{Arrived: time.Now(), Bytes: size})
				results <- err
			}()
		}
		synctest.Wait()
		require.Equal(t, requests, cl.Shard(0).Buffered)
		large := &fleet.Ticket{Arrived: time.Now(), Bytes: 32 << 20}
		require.ErrorIs(t, <-cl.await(t.Context(), 0, large), fleet.ErrBufferFull)

		cl.nodes[0][c].become(primary(3))
		for range requests {
			require.NoError(t, <-results)
		}
		cl.nodes[0][c].become(holding(3))
		ctx, cancel := context.WithCancelCause(t.Context())
		waiting, canceled := cl.await(ctx, 0, large), errors.New("canceled by the client")
		cancel(canceled)
		require.ErrorIs(t, <-waiting, canceled, "the room was given back")
	})
}

func TestRepeatedAttemptsBackOffUntilTheDeadline(t *testing.T) {
	simulate(t, 1, func(t *testing.T, cl *cluster) {
		held, attempts := ticket(), 0
		for <-cl.await(t.Context(), 0, held) == nil {
			attempts++
			require.Less(t, attempts, 100)
		}
		require.Equal(t, fleet.MaxWait, time.Since(held.Arrived))
	})
}
