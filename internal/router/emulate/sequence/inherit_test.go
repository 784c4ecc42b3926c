package sequence

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/wire"
)

func TestMovedSessionsShareOnlyAQuestionThatFollowsTheirMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var levels Levels
		var calls atomic.Int64
		var failure error
		inherit := func(moved time.Time) []wire.Level {
			levels.Inherit(t.Context(), func(context.Context, int, wire.Call) (answer wire.Answer, _ error) {
				if position := calls.Add(1); failure == nil {
					answer.Levels = at(position)
				}
				time.Sleep(time.Second)
				return answer, failure
			}, 0, []string{"s"}, moved)
			return new(Transaction).Owed(&levels, 1, draw)
		}
		moved := time.Now()
		time.Sleep(time.Millisecond)
		var sessions sync.WaitGroup
		for range 100 {
			sessions.Go(func() { assert.Equal(t, at(1), inherit(moved)) })
		}
		time.Sleep(time.Millisecond)
		require.Equal(t, at(2), inherit(time.Now()), "the question under way was asked too early for it")
		sessions.Wait()
		require.Equal(t, at(2), inherit(moved))

		moved, failure = time.Now(), context.DeadlineExceeded
		time.Sleep(time.Millisecond)
		require.Equal(t, at(2), inherit(moved))
		failure = nil
		require.Equal(t, at(4), inherit(moved), "a question with no answer serves nobody later")
	})
}
