package cpu

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapIsTightOnlyWhileIdle(t *testing.T) {
	const usual = 150
	defer debug.SetGCPercent(debug.SetGCPercent(usual))
	var heap heapFit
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
	require.Equal(t, usual, after(1, 0.5))
	require.Equal(t, idleGCPercent, after(idleSamples, 0.002))
	require.Equal(t, usual, after(idleSamples, 0.05))
}
