package chans_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/chans"
)

func TestWaitsEndWithWhatComesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		wake := make(chan struct{}, 1)

		chans.Signal(wake)
		chans.Signal(wake)
		require.True(t, chans.SleepUnless(ctx, time.Minute, wake))
		require.Zero(t, time.Since(began))
		require.True(t, chans.SleepUnless(ctx, time.Minute, wake))
		require.Equal(t, time.Minute, time.Since(began), "two signals wake once")

		require.False(t, chans.Closed(ctx.Done()))
		require.False(t, chans.Sleep(ctx, 2*time.Hour))
		require.Equal(t, time.Hour, time.Since(began))
		require.True(t, chans.Closed(ctx.Done()))

		chans.Signal(wake)
		require.False(t, chans.Await(ctx, wake), "an ended context outranks an event")
	})
}
