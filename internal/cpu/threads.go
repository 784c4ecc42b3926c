package cpu

import (
	"context"
	"math"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// threadLoad is the share of a core at which a thread counts as full.
	threadLoad = 0.6
	// calmSamples is how long fewer threads must have been enough.
	calmSamples = 8
)

// FitThreads keeps GOMAXPROCS at what the process needs, up to its value now,
// until ctx ends. With a thread to spare, each hand-off between goroutines wakes
// one to look for work, which costs a lightly loaded process a third of its CPU.
func FitThreads(ctx context.Context) {
	fit := threadFit{most: runtime.GOMAXPROCS(1), threads: 1}
	defer runtime.GOMAXPROCS(fit.most)
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for used, at := usedTime(), time.Now(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		usedNow, now := usedTime(), time.Now()
		runtime.GOMAXPROCS(fit.next(float64(usedNow-used) / float64(now.Sub(at))))
		used, at = usedNow, now
	}
}

func usedTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // every Linux has this clock
	return time.Duration(used.Nano())
}

type threadFit struct{ most, threads, calm int }

// next takes the number of cores in use. It rises at once and falls slowly.
func (f *threadFit) next(cores float64) int {
	needed := min(max(int(math.Ceil(cores/threadLoad)), 1), f.most)
	if f.calm++; needed >= f.threads || f.calm >= calmSamples {
		f.threads, f.calm = needed, 0
	}
	return f.threads
}
