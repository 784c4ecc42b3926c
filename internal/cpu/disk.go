package cpu

import (
	"sync/atomic"
	"time"
)

// A goroutine keeps its thread through a run of short waits for a disk, and the runtime then looks at the network only every 10 ms.
// Those waits take no CPU, so FitThreads must be told of them (journal/decisions/six-gigabytes.md).
const (
	// A process that waits for more than diskShare of its time gets diskThreads more, since several chores may wait at once.
	diskShare, diskThreads = 0.04, 2
	// diskSmoothing keeps a small shard's bursts, which find their pages cached, under that share.
	diskSmoothing = float64(5 * time.Second / fitInterval)
	// diskSamples outlasts the pauses of those chores.
	diskSamples = int(30 * time.Second / fitInterval)
)

var (
	diskWaits atomic.Int64
	diskBound atomic.Bool
)

// DiskBound says that this process has lately waited for its disk, as a node does whose data outgrows its memory, and that the cores have room.
func DiskBound() bool { return diskBound.Load() }

// NoteDiskWait follows a brief piece of work that may have read a disk.
func NoteDiskWait(began time.Time) { diskWaits.Add(int64(time.Since(began))) }

type diskFit struct {
	share float64
	loan  loan
}

// next takes the share of the time that was spent in such work, and returns how many threads to add.
func (f *diskFit) next(share float64) int {
	f.share += (share - f.share) / diskSmoothing
	return f.loan.next(f.share > diskShare, diskThreads, diskSamples)
}
