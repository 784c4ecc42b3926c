package seat

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPromotionThatIsWellAdvancedGetsMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lasts := func(advanced func() bool) time.Duration {
			began := time.Now()
			ctx, cancel := withPatience(t.Context(), promotePatience, advanced)
			defer cancel()
			<-ctx.Done()
			require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
			return time.Since(began)
		}
		require.Equal(t, promotePatience, lasts(func() bool { return false }))
		require.Equal(t, 2*promotePatience, lasts(func() bool { return true }))
		stalled := make(chan bool)
		defer close(stalled)
		require.Equal(t, promotePatience, lasts(func() bool { return <-stalled }))
	})
}
