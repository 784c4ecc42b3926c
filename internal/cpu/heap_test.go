package cpu

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapIsTightOnlyWhileIdle(t *testing.T) {
	const usual = 150
	defer debug.SetGCPercent(debug.SetGCPercent(usual))
	heap := newHeapFit()
	after := func(samples int, cores float64) (percent int) {
		for range samples {
			heap.fit(cores)
		}
		percent = debug.SetGCPercent(usual)
		debug.SetGCPercent(percent)
		return percent
	}
	require.Equal(t, usual, after(idleSamples-1, 0.002))
	require.Equal(t, idleGCPercent, after(1, 0.002))
	require.Equal(t, idleGCPercent, after(1, 0.1), "a collection is not load")
	require.Equal(t, idleGCPercent, after(idleSamples-1, 0.002))
	require.Equal(t, 8*usual, after(1, 0.5), "a busy process with a small heap collects less")
	require.Equal(t, idleGCPercent, after(idleSamples, 0.002))
	require.Equal(t, usual, after(idleSamples, 0.05))

	live := make([]byte, mostGarbage)
	runtime.GC()
	require.Equal(t, usual, after(1, 3), "a large heap has room enough")
	runtime.KeepAlive(live)
}
