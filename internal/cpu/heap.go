package cpu

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A process is idle once it has used under idleCores for idleSamples, and
	// until it has used more for as long, or busyCores in one sample.
	idleCores, busyCores = 0.03, 0.25
	idleSamples          = int(5 * time.Second / fitInterval)
	idleGCPercent        = 25
	// A process that uses half a core may make this much garbage between collections.
	mostGarbage = 32 << 20
	// Go counts a smaller heap as this large.
	leastHeap = 4 << 20
	// quicklyFreed takes the kernel about 10 ms.
	quicklyFreed = 2 * mostGarbage
)

// heapFit keeps an idle process's heap close to what it holds. Left alone, Go would
// keep twice that, which is gigabytes on a machine with hundreds of nodes. A busy one
// gets room instead: rows in transit would fill its few megabytes hundreds of times a second.
type heapFit struct {
	idle    bool
	samples int
	sum     float64
	// usual is the collector's setting as the process started, and percent is what it is now.
	usual, percent int
}

func newHeapFit() *heapFit {
	usual := int(int64(readMetric("/gc/gogc:percent"))) // -1 is off
	return &heapFit{usual: usual, percent: usual}
}

func (h *heapFit) fit(cores float64) {
	wasIdle, percent := h.idle, h.usual
	if h.idle = h.judge(cores); h.idle {
		percent = idleGCPercent
	} else if garbage := uint64(min(2*cores, 1) * mostGarbage); garbage >= 2*leastHeap {
		percent *= int(max(garbage/max(readMetric("/gc/heap/live:bytes"), leastHeap), 1))
	}
	if percent != h.percent {
		h.percent = percent
		debug.SetGCPercent(percent)
	}
	if h.idle && !wasIdle {
		shrink()
	}
}

// shrink leaves it to the runtime to give a large heap back, bit by bit. Nothing can interrupt
// FreeOSMemory, and an idle node has no other thread for its heartbeats.
func shrink() {
	if readMetric("/memory/classes/heap/objects:bytes")+readMetric("/memory/classes/heap/free:bytes") > quicklyFreed {
		runtime.GC()
	} else {
		debug.FreeOSMemory()
	}
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func (h *heapFit) judge(cores float64) (idle bool) {
	if h.samples, h.sum = h.samples+1, h.sum+cores; h.samples < idleSamples && cores < busyCores {
		return h.idle
	}
	idle = h.sum/float64(h.samples) < idleCores && cores < busyCores
	h.samples, h.sum = 0, 0
	return idle
}
