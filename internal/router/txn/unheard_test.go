package txn

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/resume"
	"zoneproof/internal/wire"
)

// silentShard is a cluster whose shard 1 answers no call until it is back.
type silentShard struct {
	*fakeDoor
	back atomic.Bool
}

func (c *silentShard) AskPrimary(ctx context.Context, _ int, call wire.Call) (wire.Answer, error) {
	if !c.back.Load() {
		<-ctx.Done()
		return wire.Answer{}, ctx.Err()
	}
	return wire.Answer{Levels: call.CatchUp.Levels}, nil
}

func TestAMovedSessionDrawsOnlyOnceItsLastLevelIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for timers
		cluster := &silentShard{fakeDoor: new(fakeDoor)}
		co, carried := behindFakeDoor(t, cluster.fakeDoor)
		defer co.Interrupt.Unwatch()
		co.fleet = cluster
		require.NoError(t, carried.Adopt(resume.KeptDraw, []byte("ids"), []byte{1}))
		draw := func(sequence string) (*exchange, error) {
			defer co.endTransaction(false)
			co.ResetWait()
			co.Tx.mayWrite = true
			step := wire.QuietStep(sequence)
			step.Sequences = []string{sequence}
			x := co.newExchange(co.join(&Place{Shard: 0}, false), []wire.Step{step}, wire.Stay, nil)
			return x, x.run()
		}

		began := time.Now()
		_, err := draw("ids")
		require.ErrorIs(t, err, errLevelUnheard)
		require.LessOrEqual(t, time.Since(began), fleet.MaxWait)
		require.Empty(t, cluster.log)
		_, err = draw("others")
		require.NoError(t, err)

		time.Sleep(time.Minute)
		cluster.back.Store(true)
		x, err := draw("ids")
		require.NoError(t, err)
		require.Equal(t, []wire.Level{wire.NoLevel("ids")}, x.request.Levels)
	})
}
