package cpu

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAThreadThatWaitsForACoreGetsOneMore(t *testing.T) {
	var waited time.Duration
	reads := 0
	fit := threadFit{most: 8, threads: 1}
	waits := coreWaits{read: func() time.Duration { reads++; return waited }}
	lasts := func(samples int, running, waiting float64) (threads int) {
		for range samples {
			waited += time.Duration(waiting * float64(fitInterval))
			threads = fit.next(running, waits.restless(running, fitInterval))
		}
		return threads
	}
	require.Equal(t, 1, lasts(50, 0.1, 0.9), "a small process on a crowded machine")
	require.Zero(t, reads)
	require.Equal(t, 1, lasts(50, 0.55, 0.2), "it rests, whatever it has waited before")
	require.Equal(t, 2, lasts(1, 0.55, 0.42))
	require.Equal(t, 2, lasts(50, 0.7, 1.3), "waits alone earn no third")
	require.Equal(t, 4, lasts(1, 1.9, 0.1))
	require.Equal(t, 1, lasts(calmSamples, 0.5, 0.1))
}

func TestThreadsThatShareACoreAreSeenToWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	var allowed, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	before := waitedForCores()
	var spinning sync.WaitGroup
	defer spinning.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 2 {
		spinning.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			assert.NoError(t, unix.SchedSetaffinity(0, &one))
			for ctx.Err() == nil {
				_ = usedTime()
			}
			assert.NoError(t, unix.SchedSetaffinity(0, &allowed))
		})
	}
	require.Eventually(t, func() bool { return waitedForCores()-before > fitInterval }, time.Minute, fitInterval/4)
}
