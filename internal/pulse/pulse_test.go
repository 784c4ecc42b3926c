package pulse

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestTicksAreNeverEarly(t *testing.T) {
	const interval, wait, ticks = 2 * time.Millisecond, 30 * time.Millisecond, 5
	ticker := NewTicker(t.Context(), 1000*time.Hour)
	start := Clock(unix.CLOCK_MONOTONIC)
	ticker.Postpone(wait, interval)
	for range ticks {
		<-ticker.C
	}
	require.GreaterOrEqual(t, Clock(unix.CLOCK_MONOTONIC)-start, wait+(ticks-1)*interval)
}

func TestResetEndsAPostponement(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ticker := NewTicker(ctx, time.Hour)
	ticker.Postpone(time.Hour, time.Hour)
	ticker.Reset(time.Millisecond)
	<-ticker.C
	cancel()
	require.NotPanics(t, func() { ticker.Reset(time.Millisecond) })
}
