package cpu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThreadsRiseAtOnceAndFallSlowly(t *testing.T) {
	fit := threadFit{most: 4, threads: 1}
	require.Equal(t, 1, fit.next(0.8, false))
	require.Equal(t, 2, fit.next(0.9, false))
	require.Equal(t, 4, fit.next(3.9, false))
	for range calmSamples - 1 {
		require.Equal(t, 4, fit.next(0, false))
	}
	require.Equal(t, 1, fit.next(0, false))
}

func TestAProcessThatKeepsWaitingForItsDiskGetsThreadsForThat(t *testing.T) {
	var fit diskFit
	lasts := func(share float64, samples int) (threads int) {
		for range samples {
			threads = fit.next(share)
		}
		return threads
	}
	require.Zero(t, lasts(0.5, 1), "one burst")
	require.Zero(t, lasts(diskShare/2, 100))
	require.Equal(t, diskThreads, lasts(0.5, 3))
	require.Equal(t, diskThreads, lasts(0, diskSamples-1))
	require.Zero(t, lasts(0, diskSamples))
}

func TestAThiefCountsAsAHypervisorWould(t *testing.T) {
	half := Usage{Cores: 4, Busy: 3, Own: 0.5}.besideThief(0.5)
	require.Equal(t, Usage{Cores: 4, Busy: 2, Own: 0.5, Stolen: 1}, half)
	require.Equal(t, half, half.besideThief(0))
}

func TestAThreadIsFullWithWhatIsStolenFromIt(t *testing.T) {
	fit := threadFit{most: 4, threads: 1}
	require.Equal(t, 1, fit.next(Usage{Busy: 2}.withStolen(0.7), false))
	require.Equal(t, 2, fit.next(Usage{Busy: 2, Stolen: 0.6}.withStolen(0.7), false))
	require.InDelta(t, 0.7, Usage{}.withStolen(0.7), 0.01)
}

func TestOnlyABusyMachineWaitsForBatches(t *testing.T) {
	for busy, want := range map[float64]float64{0: 0, 0.25: 0, 0.45: 0.5, 0.96: 1, 1: 1} {
		m := meter{busy: busy, sampled: time.Now().Add(time.Hour)}
		require.InDelta(t, want, m.pressure(), 0.01)
	}
	idle, total, _, _ := sample()
	require.Positive(t, idle)
	require.Greater(t, total, idle)
}

func TestOnlyTheAllowedCoresAreCounted(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(10)
	idle, total, stolen, cores := sumCores(`cpu  9 9 9 9 9 9 9 9 9 9
cpu0 9 9 9 9 9 9 9 9 9 9
cpu1 100 0 100 300 100 0 0 200 50 0
cpu10 0 0 0 100 0 0 0 0 0 0
intr 1 10
`, &allowed)
	require.Equal(t, []float64{5, 9, 2, 2}, []float64{idle, total, stolen, cores})
}

func TestBulkWALKeepsItsThreadsThroughAPause(t *testing.T) {
	var fit bulkFit
	require.Zero(t, fit.next(bulkRate))
	require.Equal(t, bulkThreads, fit.next(2*bulkRate))
	for range bulkSamples - 1 {
		require.Equal(t, bulkThreads, fit.next(0))
	}
	require.Zero(t, fit.next(0))
}
